# K600: a refused deletion takes effect later

Status: fixed

**Found** by an independent tester of deletions and revivals.

**Symptom.** The bucket stops answering. Run `delete-store --yes` with two or three URLs, for six stores. The bucket answers again once a command has ended. Expected: a store stays open if its command has said that it "is not deleted". Actual: the command exits 1 after 30 to 35 s, and the store is deleted seconds later. The archive has its events. 5 of 5 runs.

**Cause** (commit b2886774). Each `upload_pending` moves the command to the next URL, and each node runs its own deletion (`internal/server/node/adminapi/deletion.go:87`). One node's refusal does not end the others: `internal/server/node/archiving/deletion.go:170` takes its cancellation for an outdated ticket, and begins again. That code is from bcf36358.

**Script.** `deletions/refused-deletion-takes-effect`, which the test has replaced.

**Fix.** A node closes the store only once for a request. Afterwards it asks with `STEP_RESUME`, which fails once any node has cancelled that store's deletion. A cancellation that needed a valid ticket was rejected: a node could then report a refusal while a later request of the same command still ran.

The node also asks after its upload. Otherwise it took the upload of a store that another node had just deleted `--without-copy` for a complete one, and omitted the warning. The tester saw that once, and it has no test.

**Cost.** A waiting deletion sends the leader up to five more requests a second. A refusal also ends a concurrent `--without-copy` of the same store, which says so.

**Test.** `TestCancellationEndsTheDeletionOnEveryNode` and `TestDeletionResumesUnlessItsStoreWasOpened`
