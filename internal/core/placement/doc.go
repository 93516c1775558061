// Package placement decides which nodes hold which Raft groups.
//
// Stores hash to a fixed number of partitions. A Map names the nodes and the
// replicas of every group. It is advice: Raft's own membership decides who may
// vote, so a stale Map costs time but never safety.
//
// The nodes form replica sets, and each group is assigned to one. The controller's goals are,
// in this order: redundancy, separate failure domains, room on the disks, and the sets. It
// balances load and counts between sets by assigning groups, and within a set by moving replicas.
//
// The package does no I/O, reads no clock and starts no goroutine. A Map is
// immutable and safe for concurrent use; the other types are not.
//
// # Moves
//
// The metadata group holds the Map, and its leader runs the controller. While that group is down, stores work and
// fail over, but nothing moves. The controller:
//
//   - rebuilds the replicas of a node that was removed or, for the rebuild delay, has been silent or has kept
//     restarting, stalling or losing contact for 4 s. Time in which all nodes are unstable does not count;
//   - moves replicas away from a draining node, and apart if two share a failure domain;
//   - moves a group whose write load lifts a node well above the mean: its leadership at once, and a replica after
//     one to five minutes, depending on its size;
//   - moves groups off a disk whose used share is 10 points above the mean. From 75% on, the small ones leave too,
//     so that a growing store fills only its own disks;
//   - moves idle groups if a node's count of leaders or replicas differs from the mean.
//
// A move adds a learner, and swaps it for the old voter once it has caught up. The old replica keeps its data until
// then, even if it is excluded. A node takes part in at most eight moves in each direction. A move is cancelled if
// its destination is drained or stays silent, if its group stays without a leader, or by a rebuild.
//
// A replica leaves its set if only another node has room for it. If no other failure domain has a node, a lost
// replica is not rebuilt. A drain is refused if only nodes that have been silent for the rebuild delay could take
// one of its replicas.
package placement
