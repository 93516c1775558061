# A takeover that does not copy the history

## Problem

`init --from` verified and copied every event, so the time until the first push grew with the history. The heads alone do not suffice: a new event needs the store's ID index, the last event of each conflict key and the tombstones. That is what a replica keeps of [evicted](eviction.md) events.

## Options

| Option | Why not |
|---|---|
| Open at once, and restore each store at its first use | A month of one crew is 100 MB, and all crews return together. |
| Upload a Raft snapshot of a replica that has evicted everything | The first plan. It ties the archive to the nodes' format, needs its own purge, and leaves the open blocks of 200,000 stores, up to 100 GB, to copy. |
| The command computes a store's final keys, and the nodes only write them | Its memory grows with the store, and two attempts can build different tries. |
| Summaries beside the events, only for large stores | Reading scattered extents takes a request for each store and run, or reads the packs whole. Gaps need their own logic. |
| **A condensed copy of each repacked run** | Chosen |

## Design

A **summary** has the headers, ID runs, ID hashes and last conflict keys of up to 16 million consecutive events, in at most about 1 MiB. Two adjacent ones merge. A repack writes a second run with summaries and tombstones, from the condensed forms of its sources, so each event is decoded once and uploads do no more work. The restore reads the condensed form of each run, and summarizes the few runs without one by the same function.

A summary is a Raft operation. Each replica appends it as evicted blocks, and only to a store that has nothing but summaries, so all decide alike. It is the only operation that reads the disk after its first change; a failed read stops the node.

- Only a takeover uses it. A restore that does not own its source must stop depending on it, which is a full copy anyway.
- Only nodes with `--local-history-size` get it, because their operator has accepted that the archive has the only copy. The command learns that from the nodes, so a takeover now verifies after it has created the cluster.
- Summaries cannot be split, so a repeated command must send the same ones. The new cluster therefore repacks nothing until the restore has ended.

The time still grows with the tombstones, with IDs without a counter (10 B each), and with the conflict keys. All history is cold afterwards, also the latest.

## Wrong guesses

- The new cluster's uploads marked the manifests as behind while it restored, and the command reported that as a possible loss of the former cluster. They now keep that statement.
- The first upload compared each store through its last common block, which is now cold. It reads the following one instead.

## Measurements

`scripts/bench-takeover.sh` with 50,000 stores of 7 devices and 200 jobs, three nodes on 16 cores of a quiet machine, and a bucket with 30 ms of delay. Each cell has three runs, in whole seconds from the start of the nodes to the first push.

| Events | From summaries | Full copy |
|---|---|---|
| 1.7 million | 8, 7, 7 | 12, 9, 9 |
| 17 million | 11, 11, 10 | 26, 32, 30 |

Ten times the history takes 1.5 times as long, so the target of an equal time is missed at this size. The likely cause, not traced: a store's distinct keys grow from about 30 to 160 of its 200 here, and the uploads since the last repack are ten times as large. With the target's 200,000 stores and 6.8 million events, one run took 24 s. Ten times that history ran beside it on the other 16 cores, and had printed no result when both were stopped after 330 s, filling included.
