# K206: a LiveStore database with a gap in its pending events silently stops pulling

Status: open

Found by an independent tester of K180's fix. Two apps with the provider of 0.2.0 wrote to one store until K180 stopped them, and then opened their databases with the new provider. In 3 of 4 runs, one app received no further event and pushed none of its new commits. The commits stayed in its local log. The script fails in the same way with 0.2.0.

## Cause
K180 leaves gaps among the numbers of the pending events. A rebase numbers them consecutively, so the local head decreases if the page has fewer events than the gaps lack. LiveStore's `validateMergeResult` then throws a defect. That ends the pull, and LiveStore's default `onSyncError: "ignore"` hides it. The provider does not get the defect, so `onError` may get nothing.

## What stays open
The app recovers at a start whose first page has at least as many events of other clients as the gaps lack. With a single writer, that does not happen.

A repair must renumber the rows of both of LiveStore's databases before the leader reads them. The provider gets those databases only after that, so no fix was tried.

## Test
`repro/sdk/livestore-gap-stops-pull` is the expected failure.
