# K564: a dialog or a suspension stalls subscriptions for twice as long

Status: fixed

**Found** by an independent tester of the TypeScript SDK. After an `alert` of 30 s in an effect, React hooks showed an old state for 59 s. A SIGSTOP during a query did the same to every `watch`.

**Cause.** Subscriptions pause for twice the wall-clock time that they have taken, without a bound. Go's `Watch` did so too. Scripts: `typescript/dialog-stalls-react-hooks` and `typescript/pause-stalls-subscriptions`.

**Fix.** A run counts with at most 0.5 s, and that bound doubles only while long runs follow each other. So a suspension costs 1 s, and a query that is really slow soon leaves two thirds to the sync again.

**Rejected.** With a fixed bound, a query of 5 s would take five sixths of the time. Browsers do not expose CPU time.

**Test.** The tests of a suspension in `queries.test.ts` and `client/watch_test.go`, and that of a dialog in `browser.test.ts`.
