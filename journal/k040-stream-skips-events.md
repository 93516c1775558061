# K40: a live stream and `lineal tail` silently skipped batches

Status: fixed

**Found** by an independent tester of the HTTP interface under load. While 500 slow page readers filled the store's share of `response_bodies`, both live readers got 2,902 of 3,002 events, and no error.

**Cause.** `prepareBody` repeats its closure after a shortage of memory. The stream's closure had already advanced the follower, so the second call took the next batch.

**Fix.** The follower has `Peek`, which changes nothing, and `Advance`, which the stream calls after the last step that can be repeated. `prepareText` returns its cursors instead of storing them. The other repeated closures (pages, blocks, snapshot parts) move no position. The client's `fetchJSON` could keep members of a rejected response in the next attempt, and now clears its result.

As a second defence, `Block.ResumeAt` checks the cursor and its hash wherever the node or the client continues with a block. The HTTP client, and so `lineal tail`, checks the start of each response and each step of a stream or page, and repeats the request after a gap. With a filter, a client can check only the order.

**Test.** `TestLiveStreamSkipsNothingWhileItWaitsForMemory`, `TestStreamReconnectsAtAGap` and `TestPageWithAGapIsRequestedAgain`. All failed before the fix.

**Rerun.** The script held with and without its control: 3,002 of 3,002 events.

**Cost.** A stream that had to wait for memory prepares its batch again.
