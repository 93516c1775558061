//go:build unix

package scheduler

import (
	"syscall"
	"time"
)

// getCPUTime returns the processor time that this process has used.
func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
