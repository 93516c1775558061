# K60: a reader's bounded stream passes its initial head after a failure

Status: fixed

An independent tester of the SDKs found it. A stream of 3,000 events ended at seq 3,050 after an outage.

**Cause.** Each attempt read up to the current head.

**Fix.** Both SDKs read the head once, and give every attempt that `until_seq`.

TypeScript's pages and event streams now also fail their attempt on a gap or a repeat, as Go's do since K40. Its blocks and both WebSocket clients already checked the cursor's hash.

**Tests.** `TestBoundedStreamKeepsItsEndAfterAnOutage` in `client`, "a reader's bounded stream keeps its end after a failure" in `stream.test.ts`, and the gaps in `truncation.test.ts`; all failed without the fix. The original script: 4 of 4 streams end at seq 3,000; the control holds.

**Cost.** One more request at the start of a reader's bounded stream.
