# K50: a TypeScript device that catches up shows part of an atomic commit

Status: fixed

An independent tester of the SDKs found it: views of 108, 308 and 508 events, for commits of 200.

**Cause.** On a slow link a node splits a large block over several messages of one envelope. The SDK flushed between two messages once its time slice of 8 ms had ended.

**Fix.** The time slice ends only between envelopes, as Go's mutex is released only there.

**Test.** "a slow device never shows a part of a commit that spans the messages of one envelope" in `atomic.test.ts` failed without the fix. The original script: 0 of 5 devices; the control holds.

**Devices of release 0.2.0.** An independent tester saw 167 partial views on six TypeScript devices of that release, beside the present nodes. A node now sends a large block in one message to a device that has not announced partial blocks, without the structured encoding. `TestStructuredStreamKeepsACommitInOneMessageForAnOldDevice` failed before that.

**Cost.** One envelope is applied in one task, however long that takes, as an unsplit block already was.
