# K557: a future `since` returns earlier events

Status: fixed

**Found** by an independent tester of the HTTP API. A stream whose `since` was 4 s ahead had an event from before that time. Script: `serving/since-returns-earlier-events`.

**Cause.** `since` only chose the start position, which was the head if no event was late enough.

**Fix.** A node waits for a time up to 2 s ahead, for readers whose clock leads, and refuses a later one.

**Rejected.** Filtering by time fails at the first resumption: the reader has the head's cursor, which cannot exclude the early events.

**Test.** `TestReadsStartAtATime`.
