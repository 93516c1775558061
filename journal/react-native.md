# React Native and Hermes

## Problem

The SDK needed polyfills there, lost its errors with signals that have no `reason`, ignored snapshots silently, and never
yielded, because `setImmediate` is a microtask.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Missing functions | The entry point replaces four functions of `platform.ts` with `expo-crypto` and `fflate` | Global polyfills, which affect the rest of the app |
| Yield | The first of `requestIdleCallback` and `setTimeout` | A timer alone waits for the next frame, and on Android for the foreground. An idle callback alone can starve. |
| Tests | A Metro bundle with the real JavaScript of React Native and Expo, above simulated native modules | Mocks of the packages, which would not check our use of their APIs |
| Input for the Hermes CLI | A blocking read of a named pipe, through `hermescli.loadFile` | Its REPL cannot load bytecode. |
| Expo version | 58 | `expo-network` was not available for 59. |

## Tuning for an interpreter

The VM was a release build of Hermes 260318099 without JIT, on a shared server. An empty loop takes 5 ns for each iteration
there, a typed array's read 11 and its write 25, its `length` 80, `copyWithin` 130, `subarray` 400, a call of `TextDecoder`
1,300 plus 1 for each byte, and a step of a Map's iterator 400. A depot's record has 385 bytes, so each loop over its bytes
costs at least 6 µs, of the 40 µs that 25,000 events/s allow.

Each stage's time in a replay of a recorded catch-up, in µs for each event, from a sampling profile:

| Stage | Before | After | Change |
|---|---|---|---|
| Structure decoding | 78 | 17 | Tables, message and output in one array, for `copyWithin`; templates parsed once; UUIDs in words |
| Two CRCs | 30 | 13 | Wider tables and an `Int32Array` |
| Records and their text | 19 | 6 | One call of `TextDecoder` for a block, with its lengths masked |
| JSON, freezing and the reducer | 17 | 13 | `forEach` for Maps |
| zstd | 8 | 6 | None; the difference is noise |
| All | 157 | 57 to 64 | V8: 23 to 30 before, 22 to 28 after |

CRC tables of 16 bits need the fewest instructions, but their 1 MiB is cold when a frame arrives: a live event took 70 to
77 µs, against 63 to 71 µs with 11 bits. A catch-up was equal.

`npm run bench` in `examples/expo-crew`, with 100,000 events, 20,000 jobs and no TLS, in the order after, before, after. "Before"
already has the entry point and its yield. The figures include the simulation's encoding of native calls, about a tenth when live.

| | Before | After | Target |
|---|---|---|---|
| Catch-up, events/s | 6,400 | 13,100; 12,200 | 25,000 |
| Following 2,000 events/s, share of a core | 43% | 31%; 30% | 15% |
| Longest task: catch-up | 118 ms | 52; 59 | 50 |
| Live | 31 ms | 33; 39 | 50 |
| Snapshot | 406 ms | 51; 55 | 50 |
| Restart | 135 ms | 91; 92 | 50 |

With `--reducer recent` and 150,000 events, on cores that other work shared, tasks took up to 308 ms. A restart applies all
rows of the view in one task.

**The targets are missed by a factor of two.** No stage dominates any more. React Native decodes each WebSocket message from
base64 in JavaScript (6 µs), and with zstd, the CRCs, `JSON.parse` and the reducer, that is over 35 µs before any structure
decoding. Reaching 40 µs needs native decoding and hashing, which Expo's stock modules lack, or fewer events on the device.
