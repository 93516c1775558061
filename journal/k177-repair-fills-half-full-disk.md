# K177: the repair of a disk that is more than half full fills it
Status: partly fixed

**Found by** an independent tester of disks. After one damaged file on a volume that was two thirds full, the node exited with `no space left on device`, also at each later start. Release 0.2.0 does the same. No event was lost.

**Cause.** `db.damaged` keeps its space while the new database is filled. The copy of [K153](k153-repair-of-two-nodes.md) fails for the same reason, so the node gives up all its replicas.

**Fix.** The error names `db.damaged`, and says when it may be deleted. `TestFullDiskErrorNamesTheDamagedCopy` fails without that.

**Open.** The repair still needs an operator. The node could delete the damaged copy itself, but it is the last copy of a store whose other replicas have damage that nobody has read yet. A repair in place, with Pebble's excision of a key range, would need no second database. It was not tried. `repro/replication/repair-fills-half-full-disk` shows the bug.
