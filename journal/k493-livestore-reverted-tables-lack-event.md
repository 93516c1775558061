# K493: a LiveStore state lacks an event for good after an app version returns to earlier tables

Status: open

**Found** by an independent tester of the clients and connectors, in 0.4.0.

**Symptom.** Version 1 of a Node.js app pulls a `jobCancelled` event, whose type it lacks. Version 2 adds that type and a column. Version 3 removes the column again, and keeps the type. Each starts once, and shuts down cleanly. Version 2 shows it as cancelled, and version 3 as open, without an error and also after a restart.

**Script.** `repro/connectors/livestore-reverted-tables-lack-event`. Without version 2, version 3 rebuilds the state and shows the job as cancelled.

**Cause.** The Node.js adapter keeps one state file for each hash of the tables, but one event log. The only record that a state lacks an event is `UNKNOWN_EVENT_SCHEMA_HASH` in that log, which version 2 overwrites (`sdk/livestore/src/rebuild.ts:124`). Version 3 then trusts the flag `complete` of the file that version 1 has left (line 52).
