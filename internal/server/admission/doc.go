// Package admission decides when a node starts work for its clients and in the background.
// It is the only package that queues work because of load. journal/admission.md and
// journal/wide-overload.md have the measurements.
//
// A request waits in one fair queue, in front of one resource:
//
//   - Pushes wait for the window of their store's leader, which bounds their delay up to the receipt.
//     Those of large events first wait for a window of the whole node.
//   - Handshakes wait for a budget of processor time, and reads and maintenance for a second
//     one. The budgets get what live work leaves, and never less than a fixed share.
//     A TLS handshake first waits for a slot of the HandshakeQueue, which has its own order.
//   - Replication and live delivery do not wait, and neither does work that others wait for.
//
// In a queue, classes get equal shares of cost, and so do the tenants of a class, the stores of a
// tenant and the clients of a store. Callers bound the queues: each waiter holds its memory from the
// node's account. All types are safe for concurrent use.
//
// # Shares
//
// Pushes are admitted while the leader commits them within about 50 ms. A leader that needs longer even for a small
// load, as with a slow disk or distant replicas, gets twice that time, unless small pushes have recently raised its
// load by a quarter or saturate this node. An overloaded leader still completes its usual load, whereas a fault first
// stalls it. After a stall, a load that has not risen may therefore exceed the window until the longer delay has been
// measured: by up to 1.5 s, or 125 ms while live work saturates the node's processors, which then stall too.
//
// Waiting stores take turns. A turn admits all waiting pushes of a store, up to about 90 events, so that they share
// a log entry and a flush. A store with several waiting pushes is charged more, and so gets few large turns.
// The stores of a tenant that stay below twice their usual rate of the last minute share half of its part, by those
// rates; a store loses that history with its node or leader. Such a store, or one far below its share, passes the queue,
// but all of them together add at most about 30 ms. Replays and pushes with a turn of the rebase queue never wait,
// and are charged to the store's next pushes.
//
// Pushes whose events average 32 KiB or more also wait until less than 512 KiB of them are in flight on the node,
// and get pauses while 8 MiB wait. A push above 1/512 of the memory budget also waits for up to 2 s while
// compactions are behind.
//
// Handshakes get a quarter of the cores, or more if those are idle, and a device with a long backlog counts
// threefold. Three classes share what live work leaves of 60% of the cores, and at least a tenth unless the network
// is full: HTTP pages within 8,192 events of the head, which a writer needs for its turn; catch-up, which includes
// snapshots and 10 s of a returning device's upload; and maintenance, unless that is overdue. While other processes
// take the cores, the shares are of those that the node gets, counted as at least two.
//
// # Memory
//
// The node's memory.Account holds the whole budget. About half goes to fixed uses, which clients cannot take:
// runtime, raft_entries, storage_engine, active_stores, peer_queues, conflict_keys and loop_inbox. The block cache
// borrows a part of the free memory. When the share of another use is full:
//
//   - connections, idle_sockets: new ones are refused, or displace a socket that has shown no token for a second.
//   - http_requests, request_bodies, turn_waiters, independent_pushes: the request is refused. An import holds
//     fewer blocks, and waits up to 10 s for one.
//   - incoming_messages (large messages and deferred pushes): the device is refused, and sends them again.
//   - unconfirmed_events, on a leader: pushes are refused, much sooner while replication is congested. Single
//     events may exceed the share slightly.
//   - response_bodies: reads wait, and stalled ones are cut, unless their store holds less than the waiting one.
//   - unsent_messages: catch-up pauses, and slow connections fall back to their cursors. With almost no memory
//     free, one that cannot take a large frame is closed.
//   - unflushed_updates: after 1 s without a flush, the store's devices and streams reconnect.
//   - peer_queue_overflow: the message is dropped, and the running pushes over that link are repeated.
//   - compression_streams, recent_events, store_state: the state is discarded, and rebuilt or read from disk.
//   - log_reads, large_block_reads, cursor_checks, store_lists, peer_calls: they wait.
package admission
