# K276: a Go atomic commit with keys and a slow reducer starves beside another writer

Status: open

An independent tester of the fix of [K256](k256-timing-starves-contended-backlog.md) found this gap in it. Commit 5cb4fc9 has it too, and no release does. A device went online with pending events with keys, while another committed a whole-store event every 300 ms (G8).

| Pending events, reducer | Go 0.2.0 | Go | TypeScript |
|---|---|---|---|
| An atomic commit of 200, 5 ms | 3 to 4 s | No commit in 50 s | 7 s |
| A backlog of 100, 20 ms (one run) | 10 s | No commit in 35 s | 17 s |

**Suspected cause**, from the code alone. `answerOffer` sets `lastUntimed` only if one answer spends 1 s on timing. A push that reaches the limit does not set it, and `totalDuration` omits the up to four runs of `probeSeq` for each event. So the first answers are still late, and the device may never catch up with the offers.

**Test.** [`slow-atomic-commit-starves`](../repro/sdk/slow-atomic-commit-starves/README.md) is expected to fail.
