# K454: an isolated node serves a deleted store to a batched read

Status: open

**Found** by an independent tester. With `until_seq`, a replica answers `store-events` without its leader, so one that is cut off returns the events of a store that was deleted meanwhile. They are correct events, and the token may read them.

**Not fixed.** A read barrier for each partition in each request would remove it, at the cost that [the design](fleet-export.md) avoids.

**Test.** `repro/replication/batch-read-serves-deleted-store`.
