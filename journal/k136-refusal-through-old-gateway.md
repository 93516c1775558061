# K136: during an upgrade, a refusal was reported as a drop

Status: fixed

An independent tester of the fixes found it. The fix of K56 caused it, and no release had it. A new device on a 0.2.0 node got `dropped` for 16 of 16 refusals in stores with a new leader.

**Cause.** A 0.2.0 gateway removes `Version.is_failure`. The leader took its absence for false, and the device trusted that over its own tombstone.

**Fix.** The field is optional, and the SDKs set it on every tombstone. For a tombstone without it, `Dropped` has none, so the device reports its last tombstone.

**Test.** `testdata/failure_flag` in `internal/core/sequencer`. The tester's script holds, with and without its trigger.

**Cost.** Two bytes for each drop. Through such a gateway the kind is not stored, so K14 remains until that node is upgraded.
