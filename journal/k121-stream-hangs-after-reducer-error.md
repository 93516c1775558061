# K121: a Go stream of a store that a reducer error has stopped never ends

Status: fixed

An independent tester of the clients found it. Bounded and live streams that needed events beyond the retained ones were still retrying after 15 s.

**Cause.** A stopped store refuses the read with its `ReducerError`. That does not end the store's context, and the stream took it for a temporary failure.

**Fix.** The error is permanent for a read, as in TypeScript.

**Test.** `TestStreamThatNeedsTheServerEndsAfterAReducerError` in `client` failed without the fix. The original script: both streams end with the error; the control holds. There is no cost.
