# Replay that follows what changed

## Problem

Any confirmed event made the app's view stale, and the next query replayed all pending events. In `burst.json` that was 26% of the generator's CPU time, and a device's commits waited behind it.

## Options

1. **Decide by conflict keys.** Not built. Keys cover what the rebase function reads, but a reducer may read more, and whole-store events would gain nothing.
2. **Record each replay's reads, and check all of them at each query.** Not built: it saves the app's code, but still costs time in proportion to the pending events.
3. **Keep each key's accesses in order** (chosen). An access holds the value before and after its event. A change marks only the key's next access, which passes it on if its own result differs. When an own event is confirmed, its successor reads an equal value from the confirmed view, so nothing is replayed. A scan depends on its prefix.

Replays for the server do not use this view. They are bounded by the chain and the queue, and P6 then does not rest on the tracking.

## Measurements

`BenchmarkQueryAfterFrame`, with a reducer that copies one key, on a shared machine, one run:

| Pending events | The confirmed event changes | Before | After |
|---|---|---|---|
| 10 | No read | 9.6 µs | 1.2 µs |
| 10,000 | No read | 9.2 ms | 1.5 µs |
| 10 | A read of every event | 6.2 µs | 13 µs |
| 10,000 | A read of every event | 8.7 ms | 17 ms |

So the worst case costs 0.9 µs more for each event.

`burst.json` in key scope, one run each: p99 fell from 9.0 to 6.8 s, and the generator from 1.87 to 1.36 cores. The rest of that latency was in the rebase queue.

## The harness's app had to change

Its witness writes one digest for every event, so every event depended on every other, and its devices keep the confirmed view outside the client, where no tracking sees it. The witness now runs only in replays for the server. That makes the checker stricter, since a replay for the app no longer counts as evidence. A device also copies the confirmed revisions of its own jobs into the client's view. The figures of `burst.json` include this change.
