// Package replication runs the Raft groups of one node.
//
// A Host is a pure state machine: it does no I/O, reads no clock, starts no
// goroutine, and is not safe for concurrent use. Envelopes, proposals and
// completed tasks go in; Flush returns envelopes to send, tasks for the disk
// and events. Disk executes the tasks and is the only type that calls storage.
//
// Invariants:
//   - A vote, a vote request or an acknowledgement leaves the node only after the
//     state behind it is synced.
//   - Every start is a possible rollback of the disk. A replica takes no part in
//     Raft until it has compared its state with its peers (recovery.go).
//   - Of two processes with one node ID, peers count only the one that compared last (generation.go).
//   - A group stops if the voters that have lost their data could have committed
//     without the others (loss.go). Only an operator resets it (reset.go).
//   - Only an operator makes a replica discard committed entries (conflict.go).
//   - A replica ID is never reused after its removal.
//   - Time affects progress only, never safety.
//
// # Rounds and failover
//
// All groups of a node share one message to each peer and one sync in each epoch of package pacing. Followers learn
// of a commit with the next write, or within 400 ms. They trust a leader while its node answers pings, so an idle
// group costs almost nothing. Another replica campaigns:
//
//   - at once if the connections of the leader's node close, starting with the groups that are being written;
//   - after 0.6 s of a silence that third nodes confirm, or else after 1 s;
//   - by handover if that node shuts down, is nearly out of disk space, has a stalled disk or is degraded.
//
// On a slow link, a transfer continues while its bytes arrive, and they count as contact. Groups share the link
// equally. If the sender stops meanwhile, failover starts within 3 s. A distant replica may vote or lead once it
// is intact, and lags by at most its round trip plus 0.5 s, or by 64 entries within 1 MiB. Until then, its group
// counts as at risk.
//
// # Rebuilds
//
// A lagging replica catches up from the log, of which a group keeps up to 256 MiB. Beyond that, and after a lost
// disk, it gets a snapshot without the sealed blocks that it has. A node sends at most four at a time and 128
// MiB/s. A busy group that moves only for balance gets 4 MiB/s plus three times its write rate.
//
// The leader keeps the log meanwhile, so a rebuild of any size ends if it has more bandwidth than the writes. It
// starts again after a leader change, a restart or 3 s without contact, if its lag grows by 1 GiB, or if either
// disk is full.
//
// # Restarts and lost disks
//
// On every start, a replica compares its state with all other replicas that are not excluded, and votes only once
// its log is as complete as theirs. That takes a round trip and a sync on each peer. A replica that is empty,
// damaged or known to be old is lost until it has caught up, and so is that of a removed node that does not answer.
//
//   - One lost voter is refilled once a majority of all replicas has answered intact. If that majority needs a
//     silent replica, the group waits for it. One of only two needs an operator's assertion.
//   - Every 0.5 s, a node writes each group's last applied entry to its watermark file, outside the data directory.
//     A replica whose log ends earlier is known to be old. If no replica reaches a watermark, the group stops. A
//     watermark also proves a commit to the replicas that have its entry. A missing or outdated file has no effect.
//   - An old disk cannot revive a group that has moved (holders.go).
//   - Replicas notice a conflicting history from their messages and snapshots, because a group without a leader
//     starts in a random term. They also compare the prefix hashes of their stores, every five minutes and after a
//     commit that does not fit its store. The others continue if they are a majority.
//   - A replica that fails a checksum stops serving and gets a snapshot. Its data is deleted only once that is
//     complete.
//
// # Excluding a silent node
//
// When no voter has had contact with a node for 3 s, the leader makes its replica a learner (exclusion.go). Every
// commit then needs both remaining voters, so they can restart while the node stays down. Five replicas exclude
// only one. A group with a running majority still waits for the missing node in these cases:
//
//   - A node restarts within 3 s of another's failure, or two of three return from a power loss. The missing node
//     may hold commits that a restarted one has forgotten. An assertion ends the wait.
//   - Two of five replicas are down, and a third restarts. An assertion ends the wait.
//   - A voter is lost and another restarts, while the metadata group has no leader and any node is down. The group
//     may have moved to that node. An assertion ends the wait.
//   - The two voters stop over a second apart, and the later one restarts before they are in contact again. It may have
//     promoted the excluded node, and returned on an old disk (disktick.go). An assertion ends the wait.
//   - A voter fails before an excluded node is readmitted. An assertion promotes the excluded replica. That needs a
//     majority of all replicas, running and intact. It is safe even if the missing voter runs, deletes nothing, and
//     can be repeated.
//   - One of the two voters is lost. The excluded node may have been promoted without the other, so an assertion is
//     refused.
package replication
