// Package storage keeps a node's durable state in one ordered key-value engine:
// the Raft logs of its groups and their state machines, which hold the stores.
//
// Only WriteRaft, Sync and the node values must wait for the disk. The state machines are
// derived from the Raft log: Apply changes memory, and a checkpoint writes a group's
// changes atomically with its applied index. A checkpoint precedes every truncation
// and a crash keeps a prefix of all writes, so the log always covers what was lost.
// Every value has a checksum that covers its key; damage gives an error that wraps
// eventlog.ErrCorrupt.
//
// Without Options.ReleaseTimeout, the package starts no goroutine and reads no clock, so the
// simulator runs it on kv.Memory. A DB is safe for concurrent use. The caller must not apply entries
// to a group while it installs a snapshot of that group or removes it.
//
// # Format
//
// This is format version 6; versions 2 to 5 open too. Numbers in keys are big-endian, and names end with a zero
// byte. Every value ends with the CRC-32C of its key and content.
//
//	Key                            Value
//	0x00                           The log positions up to which Pebble has every write, and after which it has none; no checksum
//	F                              The format version
//	I                              The cluster and node ID
//	N name                         A node value, in JSON with its own version: "placement", or "disks" with the IDs of this
//	                               disk, its peers' and the cluster's first one
//	E group number store           Empty: an erasure marker. With a store, the number is the index of its deletion.
//	s group generation table ...   The state machine
//	0xf0 group field               Transient: one of the fields in keys.go
//	0xf1 group index               Transient: a Raft entry's term, type and data
//
// The tables of a state machine are:
//
//	a                                   The applied entry
//	c                                   The membership
//	b store                             Extents: for each earlier generation with sealed blocks of the store, its number
//	                                    and their last sequence number
//	h store                             Head cursor, deletion flag (a deleted store has no other key), tombstone count,
//	                                    sizes, progress of sealing and indexing, last commit time, whether all events
//	                                    came from an archive's summaries, and the index of the last revival
//	d store                             Empty: the store awaits maintenance
//	l store, last seq                   A log segment: start and end cursors, flags, eventlog.Metadata, and the records
//	                                    (plain, one zstd frame, or none once evicted)
//	m store                             The last evicted event, the size of the evicted records, the progress of the
//	                                    indexes' compaction, and the archive's ID
//	p store, client, prefix, page       The seqs of the IDs PREFIX.COUNTER with COUNTER/256 = page. Consecutive evicted counters
//	                                    have only their first and last one.
//	w store, client, prefix             A limit above every stored counter
//	o store, client, event ID           For a tombstone, 0 and the store's tombstone count after its commit, by which backups
//	                                    and uploads select it. In old data, also the seq of an ID without a counter.
//	i store                             The last event in the ID trie, and its number of entries
//	i store, node number                A mask of the node's children, and sorted entries: a hash of client and ID (5 bytes)
//	                                    and a seq (5)
//	k store                             The end of the conflict index, as a seq and a size
//	k store, shard, last seq            The span's event count, and sorted entries: a hash of a conflict key (4 bytes) and
//	                                    the distance of its last event from the span's end (3)
//	k store, 64, last seq               The span's start, and each block's event count and topic filter (spec/topics.md)
//	v key                               A value of the metadata group. In a partition: "epoch" (signing key, proven loss,
//	                                    cut mode, history ID), "cut/STORE" and "phase/STORE"
//
// # Annotations
//
// Four facts are stored as tombstones whose client ID has the byte 1, which no valid name has. So Raft commands,
// snapshots and backups carry them unchanged.
//
//	Fact                                                         Client ID                        Event ID
//	The tombstone is a refusal                                   The event's, and "\x01refused"   The event's
//	The author's reducer or rebase function failed               The event's, and "\x01failed"    The event's
//	A copy of a storage has an outcome under another client ID   The random one, and "\x01alias"  The event's
//	The event is marked                                          "\x01mark"                       Its seq
//
// # Indexes
//
// Each replica derives its indexes from the log, and writes them in bulk.
//
//   - IDs with a counter are in pages (p, w). Other IDs are in a trie on SHA-256 hashes with 16 children for each
//     node (i). A hit is compared with the log, so the answer is exact. A busy leader adds Bloom filters. Up to
//     about 32,768 IDs are only in memory, and a restart replays them.
//   - The conflict index (k) has, for each span of 4 MiB of records, the last event with each key, in 64 shards by
//     hash. A lookup reads later events from the log. The hashes add a false conflict for about one key in 50,000
//     whose base is 5 million distinct keys old, and never hide one.
//
// # The life of an event
//
//  1. Its Raft entry, a checksummed command, is synced together with those of other groups.
//  2. It is applied in memory, if the term and the store's head are as expected. A replica that has not used the
//     store or the ID prefix recently reads its state first, which delays only that group.
//  3. A checkpoint writes the group's new segments, heads and applied index: within 8 s, and before the Raft log is
//     truncated.
//  4. When a store's tail reaches 256 KiB, it is sealed into an immutable zstd block. All replicas seal the same
//     blocks. Imported blocks are stored as they arrive.
//  5. Within a minute of the last write, or ten in constant use, the tail is compressed and the index is written.
//     An idle store then leaves memory.
//  6. Above the local history size, an indexed block is read back from the archive and replaced by its header. The
//     conflict pages of such blocks are merged.
//
// A Raft snapshot is a group's state machine, in chained, checksummed chunks. It is written into the next
// generation, and one atomic write makes that current. Sealed blocks that the receiver has stay in their
// generation, as extents.
//
// Deleting a store or a replica writes an erasure marker. For it, the node truncates the Raft log, waits for older
// views, replaces every segment of the write-ahead log and compacts the dead keys.
//
// # What an eviction keeps
//
//	The open block of each store, and events that are not uploaded yet   Up to 512 KiB of records for each store
//	Block headers, and the ranges of IDs with a counter                  About 0.3 B for each event
//	Topic filters, in blocks without a whole-store event                 Up to about 2 B for each event
//	IDs without a counter                                                10 B for each event
//	The last event with each conflict key                                7 B for each key and 16 million events
//	Tombstones, and one key for each client and ID prefix                As without eviction
//
// In a store with n evicted IDs without a counter, one new ID in 2^40/n needs the archive.
//
// # Damage
//
// A commit to a damaged store on a group's only voter is postponed until a start can apply it, and the store's
// reads fail. A deletion still works.
//
// A damaged file makes the node replace its database. It waits until the affected groups are safe on other nodes,
// restarts, and copies the intact ones through db.salvage to db.repaired; a start after a crash completes that.
// Nodes are repaired one after the other, the lowest ID first. A node starts empty instead if its database or its
// own records are unreadable, or if its volume cannot hold both copies.
package storage
