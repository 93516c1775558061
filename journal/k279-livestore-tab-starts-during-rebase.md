# K279: a LiveStore tab that starts during the leader's rebase stops

Status: open

Found by the author of [K278](k278-livestore-tab-repeats-batch.md)'s fix, with the same load: three committing Chromium tabs with `disableFastPath`, of which one is closed, reloaded or shut down and replaced, five times. In 3 of 35 loads with that fix and 1 of 10 without it, a new tab stopped with `UNIQUE constraint failed`. Its first one to three commits were lost. The other tabs stayed correct.

## Cause
One failure was traced. The snapshot ended at e243.1 of a rebase that went on to e248, and its last changeset had no event. So the leader had exported it during a transaction, which [K264](k264-livestore-starting-tab-misses-rebase.md)'s fix does not cover. The leader then replayed the whole rebase to a session that already had most of it.

The export must wait for the end of the transaction, but LiveStore's `GetRecreateSnapshot` calls it synchronously. No fix has been tried.

## Test
`repro/sdk/livestore-tab-starts-during-rebase` is expected to fail. It forces the timing with a slow materializer and a rebase of 2 pending events on 90 remote ones. A rebase of 1,000 pending events on one remote event did not show the bug.
