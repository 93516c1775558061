package wal

import "io/fs"

// getInode returns 0, because Windows refuses to replace an open file.
func getInode(fs.FileInfo) uint64 { return 0 }
