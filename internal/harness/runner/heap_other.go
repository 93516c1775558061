//go:build !linux

package runner

// getMachineMemorySize returns 0 for unknown, so that no heap is prepared.
func getMachineMemorySize() int64 { return 0 }

func requestHugePages([]byte) {}

func readPeakResidentSize() int64 { return 0 }
