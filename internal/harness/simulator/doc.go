// Package simulator runs the production server and client logic on a virtual
// clock, network and disk, under random faults, and checks the promises.
//
// One seed fixes the cluster, the load and the faults, and always gives the same
// trace. A run has three phases: load with faults; load without faults, until every
// event of the first phase has its outcome; and a drain. Some runs then restart
// nodes while one is down, or have an outage that needs an operator. The checker judges the recorded history. A run uses one thread of control, and runs share no state.
//
// # One seed
//
// A seed chooses 1 to 5 nodes, up to 3 stores, 2 to 7 devices, HTTP-like writers and streams. Events have mixed
// conflict scopes, and half of the devices make atomic commits. In a fifth of the seeds, most devices follow
// changing topics. Windows, blocks and caches are often tiny, so that a hundred events reach paths for which
// production needs millions.
//
//  1. Writers commit while faults occur.
//  2. The faults end, and two fast writers keep a store contended until every earlier event has its outcome. No
//     writer may wait over 60 s for its next one.
//  3. Within 60 s, every device, stream and replica must be current.
//  4. In a fifth of the seeds, one node stays down while others restart, also on old and empty disks. Each
//     partition must recover within 20 s, unless it reports that it awaits the missing node.
//  5. A tenth of the seeds have an outage that needs an operator's command, during which nodes fail again. In one
//     of fifty, a voter fails during a change of membership.
//  6. In a seventh of the seeds, an operator deletes and revives a store while nodes fail or get old disks. Clients
//     read its blocks from any replica, and must agree on each position of each generation.
//
// Throughout, clients must agree on each position, fresh reads and rejections must include all earlier
// confirmations, and no head may regress. An isolated node must report staleness within 4 s.
//
// # Faults
//
// Faults stay within the model of docs/guarantees.md, and the operator takes only the steps of docs/failures.md.
//
//   - The peer network loses, delays, duplicates and reorders messages, and has one-way and partial partitions.
//   - Nodes are killed, lose power, pause, have limited bandwidth or CPU, have clock jumps and hand over
//     leaderships.
//   - Disks are slow, failed, wiped, rolled back, corrupted or unmounted.
//   - In a third of the seeds, replicas evict their history, and lookups that need the archive fail.
//   - The operator asserts disks, accepts losses, and joins, drains and replaces nodes.
//   - A start meets concurrent runs of init, and old, missing or foreign files.
//   - Devices have reset, half-open and stalled connections, slow downloads, offline periods, crashes, clock jumps
//     and clones.
package simulator
