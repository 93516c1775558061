// Package snapshotstore keeps one node's copies of view snapshots, in a directory for each store.
//
// A snapshot can be computed again, so nothing is synced, which keeps it out of the way of
// the write-ahead log. Each file ends with a checksum, and a damaged one counts as missing.
// A Store is safe for concurrent use.
//
// Each reachable replica of a store keeps a copy in the directory snapshots, unless it has under 1 GiB free or
// cannot write there. If no replica can, the publication fails with their reasons. A damaged file is deleted when
// it is read, and another replica answers.
//
// A node keeps the latest snapshot of the four most recently published reducer versions. It deletes other parts 10
// minutes after their last use in a manifest, so that downloads can finish, and all snapshots of a deleted store
// within a minute.
package snapshotstore
