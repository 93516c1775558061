# K612: a voter's stalled disk lets any snapshot of the other voter pass as current

Status: open

**Found** by an independent tester of replication, from reading the changes since 0.4.0.

**How it showed.** Node 3 is excluded, and node 2's syncs stall, for which the script needs `strace`. Node 1's volume is copied, and node 2 fails 20 s later. Node 3 returns, and after a true `assert-disk-current` an event commits. Node 3 fails. Node 1 returns on the copy, and node 2 on its own disk. They acknowledge that event's sequence number again. The fault model excludes only a copy from within about a second of the last contact.

**Script.** `old-disks/stalled-voter-hides-old-disk`.

**Cause.** Since commit 29216412, a node's tick stops while the other voter is in contact and stores none (`internal/core/replication/disktick.go:79`). So the remaining window of K45 lasts as long as the stall. Release 0.4.0 has the bug without a stall.
