# K206: a LiveStore database with a gap in its pending events silently stops pulling

Status: fixed

Found by an independent tester of K180's fix. Two apps with the provider of 0.2.0 wrote to one store until K180 stopped them, and then opened their databases with the new provider. In 3 of 4 runs, one app received no further event and pushed none of its new commits. The commits stayed in its local log. The script fails in the same way with 0.2.0.

## Cause
K180 leaves gaps among the numbers of the pending events. A rebase numbers them consecutively, so the local head decreases if the page has fewer events than the gaps lack. LiveStore's `validateMergeResult` then throws a defect. That ends the pull, and LiveStore's default `onSyncError: "ignore"` hides it. The provider did not report the defect.

## Fix
When the leader starts, `recoverDatabases` renumbers the pending events in the event log and in the leader's memory, applies them to the state again, and reports the gap once as `invalid`. Commits that K180 lost stay lost. `onError` now also gets any other failure of LiveStore to apply a page.

By the source, the web adapter reads the state database before the leader starts, and a session cannot lower its head. The leader shuts a session that is ahead of it down with `open the store again`. No run had a gap in a browser.

## Failed attempt
A repair at the first pull was too late: the session had already copied the state. It now runs in the getter of `isConnected`, which LiveStore reads while the leader starts.

## Test
In `sdk/livestore/test/recovery.test.ts`, "pending events with a gap sync after …" and "a page that LiveStore cannot apply is reported, and the pending events stay" fail without the fix. The script that showed the bug now has all 5 remote notes, with and without `--control`.

## Cost
The repair duplicates the rows of the repeated events in a table without a primary key, as a rebase does.
