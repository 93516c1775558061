# K493: a LiveStore state lacks an event for good after an app version returns to earlier tables

Status: fixed

**Found** by an independent tester of the clients and connectors, in 0.4.0.

**Symptom.** Version 1 of a Node.js app pulls a `jobCancelled` event, whose type it lacks. Version 2 adds that type and a column. Version 3 removes the column again, and keeps the type. Each starts once, and shuts down cleanly. Version 2 shows it as cancelled, and version 3 as open, without an error and also after a restart.

**Script.** `connectors/livestore-reverted-tables-lack-event`, which the test has replaced. Its control: without version 2, version 3 rebuilds the state and shows the job as cancelled.

**Cause,** at commit 2bc2600b. The Node.js adapter keeps one state file for each hash of the tables, but one event log. The only record that a state lacks an event is `UNKNOWN_EVENT_SCHEMA_HASH` in that log, which version 2 overwrites (`sdk/livestore/src/rebuild.ts:124`). Version 3 then trusts the flag `complete` of the file that version 1 has left (line 52).

**Fix.** The event log records the hash of the last leader's tables, and an existing state file with another hash is rebuilt. So the log's record of missing events always describes the state that is used. That also covers a deferred event that the version in between has accepted.

The same mistake was in a state that is built while a type is removed: the log kept the hashes of its events, so a version that restored the type trusted the state. Building a state now records those events as unknown.

**Cost.** A return to earlier tables replays the log. So does the first start after 0.4.0, which recorded no hash, except in browsers, whose adapter deletes old state files, and on a log whose `{}` may stand for `null` ([K658](k658-livestore-upgrade-corrupts-null-args.md)). With asynchronous migration hooks, that takes a second attempt to open the store.

**Test.** Both cases of "a version that … has every event" in `sdk/livestore/test/conflicts.test.ts` failed without the fix.
