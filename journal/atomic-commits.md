# Atomic commits

## Problem

The TypeScript guide said that `commitAll` "stores all of its events or none". That was true of the local disk only. Of a stock transfer's two events, the first was dropped by its rebase and the second was confirmed. `TestAtomicCommitIsDroppedWholeAfterRestart` shows both behaviors side by side.

## Where the group lives

| Option | Verdict |
|---|---|
| Make `commitAll` atomic | One conflict would drop a bulk write of thousands of events, and released programs would meet a new size limit. |
| One record that wraps the events | Released devices, type filters and HTTP readers would see the wrapper. |
| Only the device drops the events together | Wrong: the server proposes a chain's valid prefix, so the first event can be final before the second one's replay fails. |
| One queue item with several records | The published queue, staging and replacements name single records, so each would need a second form. |
| Each item gets the union of the scopes | Uniform, but each scan of the queue costs members times keys: up to 256 × 16,384. |
| **The first item gets the union, the others an empty scope** | Chosen. |

Only the last was built. An item with an empty scope is always valid and never passes its chain's first item, so waiting, invalidation, eviction and staging needed no change. Admission completes a group, and a proposal takes all of it. A replay sends a whole group if any version changed, which makes the first item's replacement invalidate the dependents of every member. To `spec/queue.pml` a group is one event, so the model is unchanged.

A group may be as large as one event, 1 MiB, so the bounds on the window, a push and an update hold as they were. Beyond 1,024 distinct keys its scope is the whole store, because comparing scopes is quadratic.

## Released nodes

A released gateway discards unknown fields of a push, so a new field would let it split a group silently. A new message kind would make it close the connection, which also stops downloads, and a released leader would ignore that message until the device's 15 s timeout. A capability in `Welcome` says nothing about the leader.

The flag is therefore bit 63 of `Version.index`. A released gateway forwards it, and a released leader breaks the chain. That also discards the chain's earlier events, so after a failed chain a device pushes a group only once those are resolved.

Tried with two released nodes and a new one, and 24 stores that each got an event, a group of three and another event. 7 stores confirmed all five, 4 of them through a released gateway. The other 17 confirmed the first event and kept four pending, with an error that names the cause. After a rolling upgrade all 24 had five events.

## The author's view

Replaying the rest of a half-received group locally could drop it and show half. The device instead holds back the end of a block that stops inside one of its groups, and undoes the group if the reducer fails on a confirmed member.

Wrong guess: that blocks end anywhere. Sealing and delivery join whole commits, so only an imported or restored log can have such a block. The simulator therefore never reaches that code, and `spec/scenarios/atomic_catch_up.txt` covers it.

## Checking

The event that drops a group has seen earlier members that never reach the log, so its digest matches no log position. Exempting groups from the check of drops would have hidden a missing scope. History format 2 records those members' versions with the drop, and the checker applies them on top of the log.

| Mistake, planted by itself | Caught by |
|---|---|
| The leader ignores the flag (`split_atomic_group`) | Simulator, seed 0, atomicity |
| The group has only its first event's keys | Simulator, seed 4, P6 |
| The window admits part of a group | Simulator, seed 19, P6 |
| A block's incomplete group is applied | Not in 400 seeds; one scenario |
| A dropped group's writes stay in the app's view | Not in 400 seeds; two scenarios |

Without them seeds 1 to 8,000 passed. Of the first 3,000, a group was confirmed in 2,618, dropped in 1,663 and refused in 1,303.

## Cost for other events

Timed alternately on a busy machine, the ranges overlap. `BenchmarkFlushWithOverdueChains` took 50 to 68 µs before and 55 to 75 µs after (nine runs each), with one more allocation. `BenchmarkReplayOnQueue` took 51 to 88 µs before and 53 to 55 µs after (three runs each).
