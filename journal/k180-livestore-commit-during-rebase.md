# K180: LiveStore lost commits that overlapped a rebase

Status: fixed

Found by an independent tester of clients. With three LiveStore writers on one store, 7 of 7 runs lost commits, one without any fault. Apps stopped with `UNIQUE constraint failed`, and some got a false `history_mismatch`.

It is fixed for a leader in the app's thread, and for a leader in a worker if the app calls `guardAdapter`. Without that call, such a store does not open.

## Cause
The faults are in LiveStore 0.4.0, between its session and its leader.

1. A rebase in `ClientSessionSyncProcessor` computes the pending events, and then sleeps five times for 0 ms while it replaces its push queue and rolls back the view. A commit in that interval is removed from the queue or overtakes earlier ones, and applies to a partly rebased view.
2. After a rejected push, the session clears its queue and sends later commits. The leader accepts any number above its head, so its log gets a gap. The next rebase sends the events again, and some apply twice.
3. The leader advances `pushHeadRef` when it queues a push. If a page then outdates the push, the leader rejects the rebased events too.

The provider pushed the event after a gap with a base beyond the server's head, which the server answers with `history_mismatch`.

It occurs without Lineal. With LiveStore's `makeMockSyncBackend`, one pulled event and commits `a1` to `a6` on successive timers, the leader had `2:a0 3:a1 5:a3 6:a4 7:a5 12:a6` in 3 of 3 runs: `a2` is missing. LiveStore's [pull request 1530](https://github.com/livestorejs/livestore/pull/1530) describes faults 2 and 3. The registry has no 0.4 release after 0.4.0, and 0.5 needs Effect 4.

## Fix
- `SessionGuard` delivers each update in a task of its own, and gives the session's fiber a clock whose sleep of 0 ms returns at once. No commit can then run during a rebase. It also hides rejections: the push waits until an update confirms it or a rebase interrupts it.
- `LeaderGuard` admits only a push that directly follows the leader's head, under a mutex that pages also take.
- The provider installs both by replacing `push` and `pull` of the leader's `syncProcessor`. That depends on internals of LiveStore 0.4.0.
- A gap in the pending events, which 0.2.0 may have left, is reported as `invalid` and [closed](k206-livestore-gap-stops-pull.md). A missing confirmed event is reported as `storage`.

## A worker without `guardAdapter`
In a worker, the provider has only the leader. Fault 1 happens in the other thread, and the leader never learns of the removed commit. Every rollback runs that code, so no order or timing of pages avoids it. `guardAdapter` therefore installs `SessionGuard` in the app's thread. With `LeaderGuard` alone, the script's log had 197 and 31 of 300 notes in two runs.

Fault 1 also shows with neither Lineal nor a real leader. A stub sends the session one remote event while it commits `a0` to `a9`. In 3 of 3 runs the session never pushed `a3`, and its view was `a2 a3 a5 a4 a6 remote a0 a1 a7 a8 a9`. A leader cannot deliver a remote event with less than that one update.

The provider therefore refuses that setup. Stopping the session at its first pull is not enough, because a store whose session has ended keeps accepting commits. The leader's only influence on the opening is the snapshot. It adds a virtual table there that makes the Store's constructor fail with `wrap the adapter in guardAdapter`, and `guardAdapter` removes it (`snapshot-lock.ts`). A browser's state file keeps the table, so that the web adapter's fast path is refused too.

## A state file without the lock
Release 0.3.0 removed the lock for guarded apps, so that they could return to 0.2.0. The first unguarded tab then opened and could lose commits. The lock is now permanent. A transient flag in the snapshot tells `guardAdapter` whether the leader has the provider, so an app without a backend waits for no push channel.

A file of another backend or an earlier release still opens once through the fast path. If no guarded tab is open at the leader's start, the leader pulls nothing until one has, so that session never rebases on a remote event. Beside a second tab, it can lose commits as it does without any backend.

## The web adapter
These runs used `makePersistedAdapter` in Chromium, with 100 commits in each tab. They are not in the suite.

- Three browsers without `guardAdapter` lost commits in 1 of 2 runs. Two tabs without it stopped on `UNIQUE constraint failed`, with no sync backend at all.
- With the first `guardAdapter`, a second tab shut down without an error. Effect's worker runner keys requests by an ID that each tab counts by itself, so the cancellation after one tab's rejected push interrupts another tab's request. `guardAdapter` now repeats an interrupted push or pull; the leader rejects a push that it has already applied. "a guarded session repeats the requests that a shared worker interrupts" fails without that.
- After that, 7 of 7 runs held, with up to three browsers or three tabs. [K205](k205-livestore-leader-tab-closes.md) covers closing the leader's tab.

## Failed attempts
- The leader sent an empty rebase after each 300 ms without an update, so that an unguarded session would queue its pending events again. In 4 of 4 runs an app stopped with `UNIQUE constraint failed`, and the log had 171 to 240 of 300 notes.
- One lock that made each page wait for the session held the script, but could not work across threads.
- Running every push in a detached fiber delayed it. Of 5 commits directly before a shutdown, 1 was stored instead of 5. Only `guardAdapter` detaches now.

## Test
In `sdk/livestore/test/store.test.ts`: "commits that overlap rebases apply once and in order", "a local log that lacks a … event gives no history_mismatch" and "commits directly before a shutdown are stored". The first two tests fail without the fix. So do "a store whose leader runs in a worker does not open without guardAdapter" in `shutdown.test.ts` and "a tab without guardAdapter does not open" in `tabs.test.ts`.

## Rerun
With `--single-thread`, the script had 103 of 300 notes on 0ceb210, and now holds. The tester's load held in 4 of 4 runs, with up to 2,902 events, node kills and app restarts.

## Cost
Each update from the leader reaches the app one task later. The provider's benchmark has no LiveStore leader, so the effect on throughput is not measured.

An app whose leader runs in a worker must add `guardAdapter`. Each start of such a store has two more small transactions.
