package scheduler

import (
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// monitorSlack also delays the release of a processor whose goroutine is in a blocking system call.
	monitorSlack = 500 * time.Microsecond
	defaultSlack = 50 * time.Microsecond
	// spareThreadCount makes it rare that the monitor creates a thread, which would inherit its slack.
	spareThreadCount = 8
)

// SlowRuntimeMonitor lengthens the sleeps of the Go runtime's monitor thread. After a blocking system call, that
// thread wakes 50 times at intervals of 20 µs, which is up to a tenth of a node's CPU time (journal/runtime-monitor.md).
//
// Only a privileged process may set the timer slack of another thread. So this sets that of all threads, and restores
// it on those that run goroutines. It stops the world, and must precede disk access. With cgo it does nothing.
func SlowRuntimeMonitor() {
	if _, _, errno := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(monitorSlack), 0); errno != 0 {
		return
	}
	threadCount, _ := runtime.ThreadCreateProfile(nil)
	var locked, unlocked sync.WaitGroup
	locked.Add(threadCount + spareThreadCount)
	for range threadCount + spareThreadCount {
		unlocked.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			restoreTimerSlack()
			locked.Done()
			locked.Wait()
		})
	}
	unlocked.Wait()
}

// restoreTimerSlack undoes SlowRuntimeMonitor for the calling thread.
func restoreTimerSlack() {
	_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(defaultSlack), 0) // After a failure, timers are only less exact.
}
