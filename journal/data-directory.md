# A damaged or foreign data directory

## Problem
Replication rebuilds one damaged replica. But all replicas of a node share one Pebble, and damage to its write-ahead log, manifest or tables keeps it from opening at all. The tests flip a bit in, truncate and delete each kind of file on a real node.

## Options for a database that does not open
| Option | Result |
|---|---|
| Refuse and name the file | Safe, but every bad sector needs an operator. |
| Always start with an empty database | An empty disk is safe for Raft only while the data exists elsewhere. If two of three nodes are damaged, both would discard their copies and follow a third that may lag. If all three are, they would create an empty cluster and serve it. |
| Ask the peers first (chosen) | A running node answers yes if every partition either commits without the asker or has all its other replicas reachable and intact. The asker then renames its database and starts empty. Otherwise it exits and changes nothing. |

The first rule that I considered was only "every partition has a leader". It deadlocks after a power loss that damages one disk: the other two replicas wait for the damaged node's answer, so there is no leader. The second half of the rule covers that.

## Wrong guesses
- **Per-replica repair covers a bad table block.** It passed at first, by the luck of where the bit fell. Later it failed twice in one series of repetitions: a block in the range of the groups' Raft state stayed unreadable after each snapshot, because reads still pass through that table. All nine replicas were rebuilt again and again for the 60 s of the test, up to term 19. Now any damage that Pebble itself reports replaces the whole database. Failing the engine at once would have been simpler, but one bad block would then stop a single-node cluster entirely. So the node serves what is intact until its peers agree.
- **Pebble marks all damage as corruption.** A table of the wrong size and a missing file give plain errors, and a damaged log does not name its file. These are matched narrowly. Treating every failure to open as damage would move aside a database that another process has locked.
- **The process can reopen the database.** A failed Pebble keeps its lock and may have running compactions, which address files by path. So the node writes a marker and replaces itself with `exec`, which also works without a supervisor.

## Identity
An empty disk must restart with its old command line, so the cluster ID cannot be random: it is a digest of the flags. That left two holes.
- A cluster that is created again with the same flags accepts the disks of its predecessor. `--cluster-name` separates them, and `lineal dev` draws one for each directory.
- A single node that has grown into a cluster would, with an empty disk and its old flags, create the cluster again and elect itself, since it knows of no peer to ask. Waiting a few seconds for peers would make safety depend on time. Instead it accepts no joining node until it runs with `--join`, with which an empty disk can only join.

## Read errors
`EIO` in one table or log segment was a plain error, so every start failed. A wrapper of the file system now marks `EIO`, `EBADMSG` and `EUCLEAN` of any read as damage, and the rule above decides. `EACCES` and `EMFILE` stay plain errors.

Unlike a wrong checksum, a read error may pass, as when a network volume returns. With the marker of a running node, an outage of all volumes would have kept every node from starting until an operator deleted the markers. So a start whose rebuild is refused deletes the marker and exits. Trying the database in the same start was rejected: a single node with a damaged compaction input would replace its process in a tight loop.

Damage that appeared after the database had opened, while the groups were loaded, wrote no marker and would have failed every start too. It now takes the same path.
