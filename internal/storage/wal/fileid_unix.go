//go:build unix

package wal

import (
	"io/fs"
	"syscall"
)

// getInode returns 0 for a file in memory.
func getInode(info fs.FileInfo) uint64 {
	if status, hasInode := info.Sys().(*syscall.Stat_t); hasInode {
		return status.Ino
	}
	return 0
}
