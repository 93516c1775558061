// Package gateway serves devices over WebSocket and fans out the events of
// their stores.
//
// Each store with a client on this node has one feed, which holds the node's
// only subscription to it. A feed has no goroutine between flushes, and a
// connection has one only while it has input. A flush never waits for a socket: a connection
// that cannot keep up falls back to its cursor and reads blocks.
//
// Locks are taken in the order feed.mutex, Gateway.mutex, feed.inbox.mutex, and
// those of a connection and its socket last. A Gateway is safe for concurrent use.
//
// # Live delivery
//
// A flush merges a store's updates into one frame, compresses it once and makes one socket write for each
// connection. A store with few devices gets plain or single zstd frames, and a busy one a structured zstd stream
// that its connections share. The stream restarts when a connection joins or its value table is full. If some
// devices lack the structured encoding, each frame is encoded twice.
//
// A commit is flushed when it arrives, unless the previous flush was under half an epoch ago. A store whose flushes
// would occupy a core is flushed less often, at least every 20 ms. A rebase queue of 100 events or more is flushed
// when an eighth of it has committed, or after at most 40 ms. An offer waits for no full flush.
//
// A connection is closed if it accepts no data for 20 s or sends nothing for 90 s, plus the time that a large
// message takes at 64 kbit/s.
//
// # Catch-up
//
// A backlog is sent as stored blocks or as a shared stream in the structured encoding, which is half as large: 53
// instead of 109 bytes for a depot's event. A stream is used by any reader that finds one, by 16 or more readers of
// a store, and on a link below 4 MiB/s with a backlog of 100 to 262,144 events.
//
// A stream covers about 16,384 events. One replica encodes it, or leaves that to an idle one that has waited for a
// second. The other nodes fetch it, and it stays in the block cache while the store has readers. A device whose
// cursor is in the first half of a stream gets all of it and skips what it has. In the second half, it gets stored
// blocks up to the next stream. A busy node, or one with over four readers of the store, starts no stream at an event
// that another holds, and a busy node encodes for a single reader only after its first Progress.
//
// Every read of history passes package admission, and is charged for the bytes that it sends and decodes. Each
// link below 512 KiB/s gets as much of its store's share as all faster ones together. A short
// backlog, and whatever is confirmed while a device is connected, bypass it at up to 1 MiB/s for each connection.
// So does a reader that gets less than twice the rate at which its store grows.
//
// A connection has about two round trips of blocks in flight, measured by Progress, so heartbeats and offers do not
// wait behind the backlog. In a storm, blocks are joined into messages of up to 256 KiB. A large block is sent in
// parts until the link has shown that it carries it within 2 s. A part ends between the events of two clients, and
// then survives a disconnect. Otherwise it is partial, so that no device shows a part of an atomic commit.
//
// # Openings
//
// A quarter of the processors run TLS key exchanges, and further ones wait for up to 3 s. The hosts take turns.
// journal/failover-handshakes.md has the measurements.
//
// # Steering
//
// The devices of a store with up to 64 move to its leader, from 5 s after an election and as fast as the leader has
// capacity. A larger store stays spread over its replicas. Welcome.failover_urls names the store's other replicas.
// A node with over 1,000 devices, or a quarter of its limit, instead divides its small stores among those and 16
// nodes of other sets, which relay them until the set is whole again. The replicas get a smaller share, since they take
// over its leaderships. A failure thus adds little to each.
//
// A node redirects or moves a device only if the target agrees, which it does up to 95% of its connection limit.
// Otherwise it serves the device itself, unless that lacks over 8,192 events: those always go to a replica,
// preferably one with a shorter queue. A full node sends a device to any node with room, and imposes a delay only
// if it finds none.
package gateway
