# K490: after an interrupted revival, `--until` opens the store with later events

Status: open

**Found** by an independent tester of the operator's tools.

**Symptom.** `restore --store` is interrupted, and repeated with `--until` at event 100 of 5,100. It exits 0, and the store opens with the 1,200 to 1,700 events that the first run had written.

**Cause.** The request that ends a revival names no position, so `serveRevivalEnd` opens the store at any head. The events of an unfinished revival count as content that a restore must keep, although no client has seen them there.

**Script.** [`repro/restore/resumed-revival-ignores-until`](../repro/restore/resumed-revival-ignores-until/README.md)
