# The generation of a store

**Problem.** Most code assumed that a log never shrinks and that a deletion is final. Revivals and accepted losses break both. Each cache was emptied by a broadcast, which a slow read or an old disk outlived: [K507](k507-stale-cache-after-revival.md) to [K513](k513-old-disk-stops-after-revival.md).

**Options.** They were compared by reading, and only the last was built.

| Option | Result |
|---|---|
| The partition's epoch key, which every revival already replaces | It needs no new state. But one revival would end the reads, subscriptions and view snapshots of all neighbors, and the feed would report them all. |
| A counter in the head | The deletion of a damaged store cannot read it, so replicas would differ. After a rollback of all disks, a number would return. |
| A random value for each store, beside its cut | Values reach the engine after heads change in memory, so a reader could pair the new log with the old value. It also orders nothing, which K513 needs. |
| A hash of the partition's history ID and the Raft index of the store's last revival | Chosen. |

The history ID is a hash of the key with which an epoch starts, and outlasts the keys that revivals draw. A key thus changes whenever a generation does, so signatures needed no change. An epoch of 0.4.0 gets the hash of its key, and its revivals have the index 0 on every replica, whenever that applies them.

**Rules.**

- The leader names the generation with every head and subscription. Reads and cache keys take an `eventlog.LogID`.
- A replica compares its generation before and after a read. If none has the requested one, the reader asks the leader, and so only that reports a deletion.
- A push whose base cursor or duplicates were checked names the generation of that check, and so does every write of an import or a revival.
- A subscription continues across a change of generation that it sees happen, because such a change removes no event. It ends if it has missed one.

**Cost.** Node data has version 6, and the peer protocol version 3. A block that is not cached takes up to six more point reads, and a cursor mismatch one more round trip. Neither was measured. After a restore or an accepted loss, the partition's caches start cold, its view snapshots must be published again, and a read in flight may get 503.

**A wrong guess.** Asking the leader only after all replicas had failed let a download continue from a follower that had yet to apply the deletion. A reader whose own replica is deleted now asks first.
