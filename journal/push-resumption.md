# Running `lineal push` again

## Problem
Lines without an ID got a random one in each run, and the command sent as it read. With a bad line 1,501 of 2,000, corrected and pushed again, the store had 3,024 events. After a SIGKILL in a push of 200,000 lines and a second run, it had 251,200.

## Options
| Option | Verdict |
|---|---|
| Check the whole input first | Needed, since a stored event cannot be removed, but it does nothing for a kill. |
| IDs from the line number or a hash of the file | Rejected. Inserting or deleting a line changes the IDs of others. |
| IDs from the content and the count of equal lines before it | Rejected. It needs no state, but a job that pushes the same event every hour would store it once for ever. |
| The same with a salt that is kept until the push completes | Rejected. The standard input has no name, so an unrelated push would take the salt and delete it. |
| Random IDs, saved with a digest of each event until the push completes | Chosen, with the check. A later push takes each saved ID at most once, so identical lines keep their count, whatever the file's name or the edits. |

Both cases now give exactly 2,000 and 200,000 events. The saved IDs are keyed by the store and not by the URL, because a second run often goes to another node. Only an admin can ask for the cluster's ID, so a push of the same events to a store of the same name in another cluster uses them up.

## Cost
One million events of about 100 bytes, three local nodes on a busy machine, alternating: 99.2, 99.9 and 98.6 s before; 100.9, 100.9 and 100.2 s after. The client rate limit of 10,000 events/s sets that time. Peak memory rose from at most 69 MiB to at most 148 MiB, with 32 bytes of state for each event.

A pipe is now read to its end before the first push, so an endless producer needs `split --filter`. `import` still streams a pipe: its lines have IDs, and its input may be tens of gigabytes.

## Explicit IDs replace the saved ones
The choice above was wrong. It made the command infer whether it is a rerun, from hashes of the lines, paths, URLs and the kernel's boot ID. That took 652 lines and caused nine bugs (K2, K93, K94, K135, K143, K154, K169, K192, K417). [K154](k154-unrelated-push-deletes-saved-ids.md) shows that no rule can be right: each input has a twin that needs the other result.

| Option | Verdict |
|---|---|
| Keep the inference, and refuse the ambiguous cases | Rejected. They include ordinary reruns. |
| Random IDs unless `--run-id` is given | Rejected. The default would store lines twice after a kill, which is the original problem. |
| Require `id` or `--run-id NAME`, which gives event N the ID `NAME.N` | Chosen. The user states the identity, and the command keeps no state. |
| The same with the physical line number, or counting only the lines without an ID | Rejected. Blank lines, or an ID that is added to one line, would change the IDs of others. |

"IDs from the line number" were rejected above because an edit changes them. They still do, but the store now answers `event_id_conflict` and nothing is stored twice, which costs only convenience. `NAME.N` has a dot so that the IDs use the index's pages of counters instead of its trie.

A single `--type` event keeps a random ID, since an hourly job should need no name. An error message gives that ID. After a SIGKILL it is unknown, so a script that retries needs `--id`.

Costs: scripts that push lines without IDs fail until they pass `--run-id`. A refused ID is no longer replaced on a rerun; the message says how many events are stored, and the rest need another name. A file that is edited in place during the push is noticed only if its event count changes or a line becomes invalid.

`TestInterruptedPushResumes` pushes an unrelated input of equal lines between the interruption and the rerun, which is K154's case.
