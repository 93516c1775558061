//go:build !linux

package runner

func requestHugePages([]byte) {}

func readPeakResidentSize() int64 { return 0 }
