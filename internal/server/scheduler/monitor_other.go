//go:build !linux

package scheduler

// SlowRuntimeMonitor does nothing on this platform.
func SlowRuntimeMonitor() {}

func restoreTimerSlack() {}
