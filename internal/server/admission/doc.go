// Package admission decides when a node starts work for its clients and in the background.
// It is the only package that queues work because of load; journal/admission.md has the measurements.
//
// A request waits in one fair queue, in front of one resource:
//
//   - Pushes wait for the window of their store's leader, which bounds their delay up to the receipt.
//     Those of large events first wait for a window of the whole node.
//   - Handshakes wait for a budget of processor time, and reads and maintenance for a second
//     one. The budgets get what live work leaves, and never less than a fixed share.
//   - Replication and live delivery do not wait, and neither does work that others wait for.
//
// In a queue, classes get equal shares of cost, and so do the tenants of a class, the stores of a
// tenant and the clients of a store. Callers bound the queues: each waiter holds its memory from the
// node's account. All types are safe for concurrent use.
//
// # Shares
//
// Pushes are admitted while the leader commits them within about 50 ms. A leader that needs longer even for a small
// load, as with a slow disk or distant replicas, gets twice that time. A store passes the queue while it is below
// its share, or below twice its usual rate of the last minute; it loses that history with its node or leader.
// Replays and pushes with a turn never wait, and are charged to the store's next pushes.
//
// Pushes whose events average 32 KiB or more also wait until less than 512 KiB of them are in flight on the node,
// and get pauses while 8 MiB wait. A push above 1/512 of the memory budget also waits for up to 2 s while
// compactions are behind.
//
// Handshakes get a quarter of the cores, or more if those are idle, and a device with a long backlog counts
// sevenfold. Three classes share what live work leaves of 60% of the cores, and at least a tenth unless the network
// is full: HTTP pages within 8,192 events of the head, which a writer needs for its turn; catch-up, which includes
// snapshots and a returning device's first upload; and maintenance, unless that is overdue. While other processes
// take the cores, the shares are of those that the node gets, counted as at least two.
package admission
