# K598: a revival evicts nothing until it ends

Status: fixed

**Found** by an independent tester of deletions and revivals.

**Symptom.** With `--local-history-size 4MiB`, fill a store with 40 MB, delete it, and run `restore --store`. A proxy delays the last request by 12 s, which stands for the rest of a large store. Expected: the node stays near 4 MiB. Actual: it holds all 40 MB until the command ends. So a store that is larger than the disks cannot be revived, and the attempt fills them. 4 of 4 runs. 0.4.0 holds 4 MB. In one more run, a store of 1 GB on a volume of 600 MiB ended with `disk_full` three times, and another store got it too; 0.4.0 revived it.

**Cause** (commit b2886774). Since bcf36358, the archive keeps the deletion during a revival (`internal/server/archive/upload.go:129`), and `evictor.go:174` evicts nothing of a deleted store.

**Script.** `deletions/revival-evicts-nothing`, which the test has replaced.

**Fix.** Nothing is purged while the cluster has a log of the store, so nodes evict whether or not the archive has it as deleted. An evicting cluster uploads what an unfinished revival has beyond the archive. See [the archive's deletions](archived-deletion.md).

**Cost.** With eviction, a revival from a backup that has more than the archive, or after the purge, can start a timeline that `verify` lists.

**Test.** `TestRevivalEvictsAndOutlastsTheGracePeriod`
