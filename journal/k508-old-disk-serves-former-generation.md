# K508: an old disk served a revived store's former events

Status: fixed

**Found** by an independent tester of the archive.

**Symptom.** A node that restarted on a copy from before the deletion served and signed a removed event. Script: `archive/old-disk-serves-events-before-revival`.

**Cause.** A read took its head from the leader and its blocks from any replica. The replica checked only for resets.

**Fix.** A replica answers only in [the generation](store-generation.md) that the leader has named. A subscription that has missed a change of generation ends.

**Test.** `TestNodeThatMissedARevivalServesNothingOfTheFormerGeneration` in `internal/server/node`, and the planted bug `read_any_generation`.
