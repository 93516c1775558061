# Recovery in place, with a list of unresolved events

## The problem

In 0.3.0 a recovery copied a device's events into a second storage ([device-recovery.md](device-recovery.md)). The first stayed open in other tabs, so it needed a mark (K111), late commits, and lists of the IDs that each successor had seen, and a skipped recovery still committed a dropped event (K431). Recovered events were ordinary pending ones, with outcomes in commit order. One that did not apply therefore blocked all later commits (K30), until a timeout dropped it although it had been acknowledged (K13).

## The design

`recover` is one checkpoint of the same storage. It moves the own log to a list of recovered events, returns the view to seq 0 and raises a count. Each commit stores that count, so the pending rows need no change, and a commit of a tab that has not yet seen the recovery is recognized as one of the lost history.

An event of a lost history is pushed only as it is. If its replay would drop, replace, refuse or ignore it, it becomes unresolved, with no tombstone. It is replayed again when the log changes.

| Question | Options | Choice |
|---|---|---|
| Where recovered events are stored | As pending rows, or in a list of their own | A list. In TypeScript, rows could only be put before the pending ones by renumbering those, on which the receipts of other tabs depend. With the list, a retry is a change of one entry, and a crash at any point leaves the event there. |
| Outcomes | A second one at the new confirmation, as in 0.3.0, or none | None. Every commit has exactly one. An event that was still pending gets `unresolved`, because later outcomes must not wait for it. |
| Conflicts that are provably real | Keep the anchor and the list of awaited events, and drop those | Deleted. The proof needed the retained log to reach back to the backup, which it usually did not. |
| Replacements | Accept them, at least for events that were never confirmed | Unresolved. A replacement may only reflect a missing event: a renumbered invoice gets its own number back once its predecessors have returned. One rule also needs no further stored flag. |
| A pushed event that stops applying | Send its tombstone, or end the connection | End the connection, as before. Nothing else takes a chain out of the queue undecided. |
| A discard | Push a tombstone, or only delete the entry | Delete it. A tombstone could lose against an earlier push just the same, and would need a third state. |
| Who recovers among tabs | Any tab, or the owner | The owner, on request, as the last checkpoint of its term. The next term reloads the storage as after a crash, so no callback queue, download or rebuild needs a reset. A mismatch therefore no longer ends the ownership. |
| A storage that 0.3.0 has abandoned | Recover it at the open, or keep it stopped | It stays stopped until `recover`, which would otherwise empty the view of an offline device. |

## Wrong first plans, all found by reading

- A first plan retried after every withdrawal too, in case a queued event had caused it. An event that applies to the confirmed view and fails only in its push would then cycle for ever, with a write each time. A retry now needs a new position or connection.
- The checkpoint was taken before the pushes of a flush, so the outcome `unresolved` waited for the next message. It now follows them.
- An event with a deferred outcome is both pending and in the own log, and the index by ID kept only one of the two. The index now has only events without an outcome (`recovery_deferred.txt`).

## Cost

- Apps need a screen for the list. An event that never has an effect, or that the rebase function always replaces, stays there until the app commits it again or discards it.
- Recovered events may be reordered ([K607](k607-recovered-events-are-reordered.md)), and a new commit that needs an unresolved event is dropped.
- A retry replays all unresolved events. Two are 100 ms apart, plus 1 ms for each 8 events.

## Independent test

Two Go and two TypeScript processes began on 0.3.0, were upgraded, and were killed at random, also right after `recover`, while
`lineal dev --from` restored one of the last four backups 6 or 7 times. Some runs had dependencies between devices, and cloned files. Three
runs with 29,360 events lost, repeated or split no commit. Only dependencies changed a device's order. The faults at a full
storage are in [full-device-storage.md](full-device-storage.md).

## Measurements

One device recovers 50,000 events of about 250 bytes onto an empty node, with SQLite, on three cores of a busy machine. The TypeScript runs alternated.

| | The call | Until synced |
|---|---|---|
| TypeScript, 0.3.0 | 1,445, 1,230, 1,288 ms | 5,495, 5,053, 5,125 ms |
| TypeScript, in place | 1,176, 1,066, 1,112 ms | 5,166, 4,995, 5,155 ms |
| Go, in place, one run | 551 ms | 4,154 ms |
| All 50,000 unresolved, one run each | 1,111 ms in TypeScript, 442 ms in Go | 3,868 and 477 ms |

In the last case, the next commit was confirmed after 1,175 and 222 ms, and all events were back 9.4 and 4.0 s after their dependency. A live pending stream raised the 3,868 ms to 16 s.
