# K279: a LiveStore tab that starts during the leader's rebase stops

Status: fixed

Found by the author of [K278](k278-livestore-tab-repeats-batch.md)'s fix, with the same load: three committing Chromium tabs with `disableFastPath`, of which one is closed, reloaded or shut down and replaced, five times. In 3 of 35 loads with that fix and 1 of 10 without it, a new tab stopped with `UNIQUE constraint failed`. Its first one to three commits were lost. The other tabs stayed correct.

## Cause
One failure was traced. The snapshot ended at e243.1 of a rebase that went on to e248, and its last changeset had no event. So the leader had exported it during a transaction, which [K264](k264-livestore-starting-tab-misses-rebase.md)'s fix does not cover. The leader then replayed the whole rebase to a session that already had most of it.

The web adapter's default, the fast path, has the same fault by another route. It copies the state file without a lock and without its journal, while SQLite writes pages to it.

## Fix
- LiveStore's `GetRecreateSnapshot` exports synchronously and cannot wait. The leader therefore no longer yields between a transaction's first write to the state and its commit.
- `guardAdapter` disables the fast path: `getFile` fails for the fibers that start the adapter, which then asks the leader. That also removes the `NotReadableError` of a tab that opened while the leader wrote.

## Failed attempt
`PRAGMA cache_spill = OFF` was meant to keep the fast path safe. The test's tab then got a copy that SQLite rejected as corrupt. A commit writes its pages one by one, so a copy can still have only some of them.

## Test
"a tab that starts during a rebase has every note" in `sdk/livestore/test/tabs.test.ts`, with and without `disableFastPath`. The tab stops in both cases without the fix. A slow materializer and a rebase of 2 pending events on 90 remote ones force the timing. The script that showed the bug in 7 of 7 runs holds, as does its control. The load that found it held in 35 of 35 runs.

## Cost
The leader's thread answers nothing while it applies a page. Every tab waits for the leader's start, including a blocking initial sync, before it shows data.
