# K99: `GET marks` answered 200 for a deleted store

Status: fixed

**Found** by an independent tester of the tools.

**Cause.** The endpoint did not read the store's head.

**Fix.** It reads the head first.

**Test.** `TestEveryReadOfADeletedStoreFails`, which failed before the fix.

**Rerun.** The script held with and without its control.

**Cost.** One read of the head for each request.
