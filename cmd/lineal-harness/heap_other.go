//go:build !linux

package main

// getMachineMemorySize returns 0, for unknown.
func getMachineMemorySize() int64 { return 0 }

func requestHugePages(int64) {}
