# K558: a misspelled field gets the answer that no event is in the log

Status: fixed

**Found** by an independent tester of the HTTP API. `POST outcomes` with `event_ids` for `ids` returned no outcomes. Script: `serving/outcomes-accepts-unknown-field`.

**Cause.** The decoder of outcomes, drops and manifests ignored unknown members.

**Fix.** It refuses them, as those of pushes, batch reads and admin requests do.

**Test.** `TestViewSnapshotsAreServedByEveryNode`.
