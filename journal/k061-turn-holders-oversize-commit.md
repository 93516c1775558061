# K61: valid pushes of turn holders made the leader discard its intact replica as damaged

Status: fixed

**Found by** an independent tester of serving, with twelve turn holders that each pushed almost 4 MiB while the leader was paused.

**Cause.** A turn holder does not wait for room in the proposed log, so several in one flush formed a commit of over 16 MiB. Storage refused it, and the leader reported every refused entry as damage.

**Fix.**

- A turn holder's push starts a new commit if the proposed log is full. Making it wait instead could cost it its turn.
- A refused entry makes the leader start a new term, and the replica keeps its data. On a single node, it used to stop the partition until a restart. A replica that really differs is found by the comparison of digests.
- An error such as a lack of file descriptors, in a read for a follower or for a digest, no longer counts as damage either.

**Tests.** `TestTurnHoldersTogetherStayWithinTheSizeOfACommit` and `TestEntryThatStorageRefusesIsNoDamage` fail without the fix. The original script is a race; it held in 10 of 10 runs, and with its control.

**Cost.** None.
