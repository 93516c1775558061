# K612: a voter's stalled disk lets any snapshot of the other voter pass as current

Status: fixed

**Found** by an independent tester of replication, from reading the changes since 0.4.0.

**How it showed.** Node 3 is excluded, and node 2's syncs stall, for which the script needs `strace`. Node 1's volume is copied, and node 2 fails 20 s later. Node 3 returns, and after a true `assert-disk-current` an event commits. Node 3 fails. Node 1 returns on the copy, and node 2 on its own disk. They acknowledge that event's sequence number again. The fault model excludes only a copy from within about a second of the last contact.

**Script.** `old-disks/stalled-voter-hides-old-disk`.

**Cause.** Since commit 29216412, a node's tick stopped while the other voter was in contact and stored none. So the remaining window of [K45](k045-assert-revives-old-history.md) lasted as long as the stall. Release 0.4.0 has the bug without a stall.

**Fix.** The ticks follow the clock again (`replication/disktick.go`), and the confirmation has left the envelope. The pause was meant to let both voters resume after a power loss during a stall. But that leaves the same two disks as this bug's steps, so no rule can resume one and stop the other. A bound on the pause would only set the width of the window.

**Cost.** If one node is down, and the other two lose power while one's disk has been stalled for over a second, the partition waits for the third node or an assertion.

**Limit.** While both disks are stalled, neither changes, so a copy from that time equals the one from the other voter's failure. That is K45's open case.

**Tests.** `TestStalledDiskDoesNotHideAnOldCopy` fails without the fix, for a stall of either voter. `TestTwoVotersResumeWithoutTheLearnerAfterAPowerLoss` required the resumption after a stall, which is this bug's state. Those rounds now assert the disks, and as many rounds without a stall as before the pause need no assertion. The script holds with and without its control.
