# K12: an old disk beside a wiped former voter revived a stale history
Status: fixed

**Found by** the simulator, during the work on [exclusion](exclusion.md). A partition with two voters moved away. One of them was wiped, and the other returned to a copy from before the move. They elected a leader. The first fix needed the wiped node to have received the map, and covered neither a sole voter nor a wiped node that starts with the initial map.

**Cause.** The wiped voter had lost the tombstone that names the newer members, and its empty answer counted as proof that none exist.

**Fix.** The replica with the old disk no longer relies on the wiped one ([K46](k046-grown-node-old-disk.md)). It awaits the partition's nodes in a map that the controller has confirmed, or else all nodes of its own map and those that they name. If its [peer file](k010-second-history-after-empty-start.md) is newer than its disk, it first waits for a map that is as new. [K427](k427-old-disk-revives-moved-partition.md) extends this to three or more voters.

**Open.** It needs all of: two voters without a learner, as with `--replica-count 2`, or further voters that have missed their removal; a partition that has moved only to nodes that joined after the copy; no peer file; and silence of all those nodes. The two nodes then see exactly what a two-node cluster sees after one lost disk, in which it must continue (R5). No rule on those inputs can tell the two apart. `TestKnownBugOldDiskWithoutAPeerFileBesideAWipedFormerVoter` shows it.

**Tests.** `TestOldDiskBesideAWipedFormerVoterRevivesNothing` and `TestOldDiskThatIsKnownToLackNodesRevivesNothing` reproduce it, and fail without the fix. There is no script.

**Cost.** One of two voters that restarts while the other has neither data nor [watermarks](k133-restart-waits-for-unrelated-node.md) waits for the metadata group or for all nodes. `assert-disk-current` ends the wait.

**In 0.4.0.** Closed by [the rule for lost disks](lost-disks-are-no-evidence.md): one of two disks is no majority. `TestOldDiskWithoutAPeerFileBesideAWipedFormerVoterRevivesNothing` was the expected failure.
