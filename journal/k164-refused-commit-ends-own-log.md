# K164: after one refused commit, a tab kept no event for a recovery

Status: fixed

**Found** by an independent tester of tabs, in Chromium. A `commitAll` of 14 MB exceeded a quota of 8 MiB that was almost empty. Of the next 100 small events, the recovery snapshot had none (C24). Release 0.2.0 did the same; without the refusal it had all.

**Cause.** Halving the own log also lowered its limit, until the page was reloaded.

**Fix.** Halving discards events and leaves the limit.

**Test.** "the events that follow a refused commit are kept for a recovery" in `indexeddb.test.ts`. It failed before the fix in Chromium and Firefox.

**Rerun.** The script kept 100 of 100 events.

**Cost.** Under a quota that stays too small for the own log, commits are refused briefly each time that it has grown back.
