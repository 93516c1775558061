# K670: a test copies a disk before its first signing key is stored

Status: fixed

**Found** by a run of the CI. `TestDeviceProvesALossAndRecoversOnceItIsAccepted` failed once: after the rollback, the status showed no proven loss.

**Cause.** The test copied the disk as soon as the new node had elected its leaders. A partition draws its key in its first term, after a disk read, so the copy could lack it. The node then drew another key, and rightly took the device's signature for unknown, as `docs/guarantees.md` says of copies that are older than the key. My first guess, that the device had closed before its signed heartbeat, was wrong: the heartbeat shares the welcome's envelope.

**Fix.** The fixture waits until every partition has stored its key. No assertion changed.

**Test.** With 700 ms of delay in the read of a partition's history, the test failed with the same symptom before the change, and passed three times after it. Without the delay, 40 runs had passed.
