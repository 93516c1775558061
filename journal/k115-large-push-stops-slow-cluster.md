# K115: one large push over a slow link stopped the other stores

Status: fixed

**Found** by an independent tester of histories. With one of three nodes down and 5 Mbit/s between the others, small pushes to another partition still got 503 from 40 to 55 s after one push of 4 MB.

**Cause.** Only a complete frame showed that a peer was alive. After 1 s the nodes counted each other as silent, after 3 s the ping behind the frame closed the connection, and the next leader sent the entry again.

**Fix.** The receiver reports its progress on the connection, which renews the ping's deadline. Both ends pass a partly received message on to the timeouts that wait behind it. A large probe of a follower's log goes without entries, because Raft repeats it for each heartbeat. An evicted node still discards its backlog after 3 s, so that the others take over.

| Timeout between nodes | Now |
|---|---|
| Ping (3 s, bulk 10 s) | Renewed by 4 KiB of progress |
| Peer silence (1 s), health silence (0.6 s), relay link (2 s), leader session (4 s) | Renewed by a partial message |
| Push and import (5 s), request to a leader (15 s) | 1 s longer for each 128 KiB. A retry through a follower could otherwise never be answered. |
| Snapshot chunks | See [K69](k069-refill-livelock-on-slow-link.md) |
| Handover (1 s) | Unchanged. A healthy node starts none behind a queue of 0.5 s. |
| Calls and block reads (2 s) | Unchanged. They already outlast the timeout while reply bytes arrive, and the bulk queue is now short. |

**Failed attempt.** The first fix held in the script, but the large push itself got 503 in 3 of 4 runs. The last round trip before the frame, about 130 ms, was scored on every tick, so the sender became `slow`, and its handovers timed out behind the frame. A round trip is now echoed once, and not scored again behind a large message. Then 6 of 6 pushes got 200.

**Limits.** Other pushes wait while the entry crosses the link. This fix caused [K170](k170-large-message-hides-slow-node.md), and did not cover a detour ([K171](k171-large-push-fails-on-slow-detour.md)).

**Test.** `TestLargeEntryCrossesASlowLinkOnceWithoutAnElection`, `TestLargePushOverASlowLinkIsAcknowledged` and `TestOneLargeMessageMakesNeitherEndSlowOrCutOff` failed without the fix. `TestMessageThatOutlastsThePingTimeoutArrives` covers the transport with and without the renewal.

**Rerun.** The script held with and without its control: 10 of 10 small pushes a second.

**Cost.** Up to ten one-byte writes a second on a busy connection. A push of 4 MiB waits up to 37 s for a leader that is reachable but makes no progress.
