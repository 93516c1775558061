// Package pebblekv implements kv.Engine on disk, with Pebble and a write-ahead log.
//
// One directory holds the log of package wal and a Pebble database that has no log of its own. A sync appends the
// pending batches of all groups as one record to a segment of about 8 MiB, NUMBER-SALT.wal. The file SYNCED tells a
// lost end of the log from a torn one.
//
// Most keys go on to Pebble at once. Transient ones reach it only if they are read or outlive their segment. A Raft
// entry is normally truncated within 10 s, so it is written once. Segments are released after some seconds, or
// above a size that follows the memory budget, at most 256 MiB. Pebble's tables are never ahead of the log, and a
// start replays only its unreleased part.
//
// # Reclaiming space
//
// A nearly idle engine compacts its tables into the bottom level, and a busy one does so after large deletions.
// About a minute after a load ends, the directory holds the live data and one or two segments. The log and
// compactions hold second copies, so the free space bounds both (freespace.go).
//
// # Faults
//
//   - After a failed write or fsync, the engine refuses all further writes. The files stay as after a power loss.
//   - A damaged table or value, or a read error (EIO, EBADMSG, EUCLEAN), fails the read, which names the file or
//     key. Compactions that meet the damage stop, and the engine fails once writes stall.
//   - With a damaged manifest or record, a lost segment, or a log that ends before SYNCED, the database does not
//     open, and no file is deleted. Without SYNCED, a shortened log opens and loses the later writes.
//   - A torn last record looks like an older copy of the disk, which replication handles at every start.
package pebblekv
