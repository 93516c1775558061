# K326: a kill during LiveStore's rebuild leaves a wrong view for good

Status: open

Found by an independent tester of the LiveStore fixes. An app with 200 confirmed notes changes its tables, so LiveStore rebuilds the state. The app is killed during the rebuild and starts again, in up to 12 rounds. The control kills it after the rebuild.

Instead of 200 notes in the view, there were 13 to 16, in 3 of 3 runs. The control held in 2 of 2.

## Cause
LiveStore 0.4.0 rebuilds without a transaction, and takes any file with its system tables for a complete state. [K218](k218-livestore-killed-leader-loses-commits.md)'s repair reverts the changesets and applies the log again. After a kill between an event's writes and its changeset, those writes stay. The event then applies twice, or fails on a constraint and ends the repair. That happened after 6 of 12 kills. Release 0.2.0 keeps the partial state after every such kill.

## Test
`repro/sdk/livestore-kill-during-rebuild` is expected to fail.
