# K271: a snapshot never finishes on an unstable link after large pushes

Status: fixed

**Found** by an independent tester of the fix for [K251](k251-snapshot-events-never-finish.md). A log had 12 pushes of 1.3 MB. At 100 KB/s, with the connections closed every 5 s, neither SDK synced within 60 s (C20). Before [K225](k225-snapshot-discards-offline-events.md) they took under 1 s, and without the interruptions 12 s.

**Cause.** A block holds whole pushes, and so up to 4 MiB. A connection sends such a block in parts, but `GET blocks` sent it whole, and the device keeps only complete blocks.

**Fix.** If a range with `until_seq` lies in one block of over 256 KiB, a node sends only the range, and earlier events up to a total of 256 KiB. The same run takes 12 to 15 s. Devices need no change.

**Test.** `TestSnapshotTailResumesInsideALargeBlock`.

**Cost.** Each such request decompresses the block and compresses the part, within the capacity for catch-up. A node of 0.2.0 still sends the whole block, and one event of up to 1 MiB must still arrive in one response.
