# K490: after an interrupted revival, `--until` opens the store with later events

Status: fixed

**Found** by an independent tester of the operator's tools.

**Symptom.** `restore --store` is interrupted, and repeated with `--until` at event 100 of 5,100. It exits 0, and the store opens with the 1,200 to 1,700 events that the first run had written.

**Cause.** The request that ends a revival names no position, so `serveRevivalEnd` opens the store at any head. The events of an unfinished revival count as content that a restore must keep, although no client has seen them there.

**Fix.** Every request of a revival names its [generation](store-generation.md), and the last one also the head that the source ends at. The leader opens the store only if both match. Otherwise the command fails, and asks for `delete-store` first. The `lineal restore --store` of 0.4.0 names neither, so it cannot revive a store on newer nodes. Script: `restore/resumed-revival-ignores-until`.

**Test.** `TestRevivalOpensOnlyWithTheEventsOfItsSource` in `cmd/lineal`.
