# K519: a restore deleted stores whose first push was just acknowledged

Status: fixed

**Found** by an independent tester who followed leads from a reading of the code. 33 to 40 of 40 such stores answered 410 after the restore of their deletion markers.

**Script.** `leads/restore-deletes-concurrent-first-push`

**Cause.** The restore read an empty head, and deleted the store in a second, unconditional request.

**Fix.** The leader deletes the store only if its head is still 0 and it has no unconfirmed event. Otherwise the restore lists a conflict. See [conditional deletions](conditional-deletion.md).

**Cost.** A push that is queued and later rejected also causes a conflict.

**Test.** `TestDeletionOfAnEmptyStoreLosesNoConcurrentPush`
