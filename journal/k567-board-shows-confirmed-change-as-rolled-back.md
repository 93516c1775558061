# K567: the board shows a confirmed change as rolled back

Status: fixed

**Found** by an independent tester of the dispatch board. Fifty events after a rebased claim was confirmed, its only row said "Rolled back".

**Cause.** The timeline keeps 50 confirmed rows, but 1,000 retracted ones.

**Fix.** An event's rolled-back row leaves with its confirmed one.

**Test.** `examples/dispatch-board/test/timeline.test.ts`.
