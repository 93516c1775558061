# K273: a pending stream takes another client's event for its own

Status: fixed

**Found** by an independent tester of the fix for K224, which caused it. Two clients each had an event `legacy-event.1` in `Start.Pending`. In both SDKs, the second one's stream gave no `dropped` for its event (S18), and delivered the first one's although the filter excluded it. With the ID `legacy.1` it was correct.

**Cause.** A stream matched any ID of the generated form, 12 characters and a counter, under every client ID.

**Fix.** It does so only in a storage that has or had a random client ID, like the sync. `Start.Pending` requires a client ID, so a storage with app-chosen event IDs has none.

**Test.** `TestAnotherClientsEventWithAChosenIDDoesNotHideADrop`, and "the same app-chosen ID" in `sdk/client/test/stream-drops.test.ts`.
