# The boundaries of atomic commits in event IDs

**Problems.** The log has no mark of an atomic commit. A restore or an import forms new blocks, which can end inside one, and another device's view then stopped between its events. And an ID with a low counter was either a single event of 0.3.0 or any event of 0.2.0, so a recovery from another storage could split an atomic commit ([K55](k055-recovery-splits-atomic-commit.md)).

| Option | Result |
|---|---|
| A counter that encodes the commit's size, so that each event shows whether it is the last | A backlog of mixed sizes has one range for each commit, which makes the cursors of pending streams quadratic, as in K355. Not built. |
| Counters above 10^9 and a skipped one for every commit of every app | Up to 9 more bytes in each ID, and a gap for each commit in the node's index. Not built. |
| **Keep the runs, and give new IDs a prefix of 11 characters** | Chosen. A low counter then means a single event. The prefix has 66 random bits and must be unique only within one client. |

A device need not know where a commit ends, only a position where none continues. So it holds the last run of a block until the next block or frame. That is at most 255 events, and none in apps without atomic commits.

Consecutive events of another storage with the old prefix and a low counter recover as one commit. K55 rejected that, because one conflict dropped them all; now they stay unresolved. A run beyond the limits of an atomic commit is cut there. Leaving it whole would make every long run of single events unresolved.

**What remains.** The atomic commits of 0.2.0 have no boundaries, so a view can stop inside one in a restored log. A frame is applied whole, so a live device follows a running import wherever its pushes end.

**Tests.** The scenario `atomic_restored.txt`, and `client/eventid_test.go` with its twin in `recovery.test.ts`.
