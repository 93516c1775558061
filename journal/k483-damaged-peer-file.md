# K483: one flipped bit in the peer file keeps a node from ever voting again

Status: fixed

**Found** by an independent tester of replication, from reading the start of a node.

**How it showed.** After `map_version` in node 3's peer file changed from 1 to 9, that node marked its replicas as lost and waited for a map of version 9. The other two nodes were intact, and their controller confirmed version 1. A restart of all nodes did not end the wait. With one more node stopped, all stores refused pushes. `lineal status` blamed an old copy of the disk and named no remedy.

**Script.** `membership/damaged-peer-file-stops-recovery`, which now holds with and without its control, and is deleted.

**Cause.** `readPeerFile` trusts any valid JSON, because the file has no checksum. `Manager.HasOutdatedMap` then makes `findPossibleHolders` report unknown holders, which keeps every lost replica in its comparison. `UpdatePeerRecord` never lowers the version. By reading, a flipped bit in `cluster_id` or `node_id` makes every start fail with "wrong data directory".

**Fix.** The file has a checksum; [K544](k544-flipped-watermark-stops-partition.md) has the cost. `TestNoFlippedBitChangesThePeerRecord` flips every bit of it.
