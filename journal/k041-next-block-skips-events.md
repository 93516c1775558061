# K41: `next-block` skipped events, and a permanent URL had different contents

Status: fixed

**Found** by an independent tester of the HTTP interface under load. In 5 and 6 of 8 stores, the block after seq 0 started at event 46 or later, and redirects led to 404.

**Cause.** The node took every compressed block for a sealed one. Parts of a tail are compressed too, and are merged later. Nodes also cached those parts.

**Fix.** A read reports `Block.IsSealed`, also from a peer. Only a sealed block is cached, is the target of a redirect, and has a permanent URL. Replicas seal a block at different times, so a node that has not sealed the requested one asks the other replicas before it answers 404.

**Rejected.** The size cannot tell the two apart: an imported block is sealed at any size, and a part of a tail can exceed 256 KiB.

**Test.** `TestCompressedTailHasNoPermanentURL` failed before the fix. `TestEveryNodeServesABlockThatOneReplicaHasSealed` covers the second part. It passes at 0.2.0, which served any compressed range.

**Rerun.** The script held with and without its control.

**Cost.** The peers' `Reply` has the new field `is_sealed`. Compressed parts of a tail are no longer cached. Nodes of 0.2.0 omit the field, so during an upgrade their blocks are sent directly and not cached.
