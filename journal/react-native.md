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

## Why the targets are missed

The targets allow 40 µs for each event of a catch-up, and 75 µs for a live one. A second look profiled both phases of that
benchmark with `hermes -sample-profiling=tracery -sample-profiling-freq=1000`, on a busier machine, where a catch-up ran at
10,300 events/s. The figures are the medians of three runs, in µs for each event. Each stage includes its garbage collections,
which take 7 and 17 µs in all.

| Stage | Catch-up | Live | Catch-up without the structured encoding | Live without it |
|---|---|---|---|---|
| React Native's base64 decoder | 6 | 4 | 12 | 7 |
| zstd | 5 | 11 | 43 | 49 |
| Structure decoding | 20 | 22 | | |
| Two CRCs | 14 | 15 | 13 | 17 |
| Records and their text | 7 | 6 | 6 | 7 |
| `JSON.parse` and freezing | 6 | 7 | 6 | 8 |
| The reducer | 8 | 9 | 7 | 13 |
| Checkpoints | 3 | 12 | 2 | 12 |
| The rest, mostly for each message | 7 | 27 | 6 | 28 |
| Simulation of native calls, which a phone lacks | 4 | 24 | 3 | 24 |
| All, with the range | 78 (78 to 80) | 139 (133 to 140) | 96 (74 to 110) | 167 (163 to 174) |

**The interpreter's limit.** On that machine, a loop that only reads each byte of a record takes 5.6 µs, and one that copies
it 9.7 µs. The seven array reads for each word of the CRCs take 6.6 µs without their arithmetic. A record must be written
once, hashed, parsed and reduced, so the least cost is about 10 + 7 + 6 + 8 = 31 µs, and 37 µs with the base64 decoder, which
is not ours. That leaves 3 µs of the 40 for all decoding logic and for storage. The SDK is at twice that limit, and so is each
of its two large stages.

**Live,** the same stages cost 74 µs, which is already the whole target. Small frames add the rest: zstd's tables and the
SDK's status are computed for each message, and a checkpoint every 200 ms merges few changes of one key.

**The longest task** of a catch-up is one block: 256 KiB are 680 events, or 53 ms at 78 µs. Tasks took 86 to 108 ms of
wall time here. In a restart, two fifths of the time are the simulation's decoding of rows.

| Option | Result |
|---|---|
| No structured encoding on Hermes | Slower, as the table shows: zstd has far more to decode than the structure stage saves. |
| Trusting the block's end hash | It would save 14 µs, which is not enough, and nothing would verify the two decoders. Not built. |
| A yield between decompressing a block and applying it | By the table, the longest task would be a third shorter, and nothing else would change. It needs a pause inside the machine's input for one engine. Not built. |
| Native decoding and hashing | It would remove most of 39 µs, and could about meet the catch-up's target. Expo's stock modules have neither. |
| [Topics](topics.md) | A technician's phone gets 1% of these events. This is the remedy for apps. |
