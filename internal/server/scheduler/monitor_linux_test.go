package scheduler

import (
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"
)

func TestSlowMonitorLeavesTheTimersOfGoroutinesExact(t *testing.T) {
	if _, _, errno := syscall.AllThreadsSyscall(unix.SYS_GETPID, 0, 0, 0); errno == unix.ENOTSUP {
		t.Skip("SlowRuntimeMonitor does nothing with cgo; run with CGO_ENABLED=0")
	}
	const processorCount, threadCount = 2, spareThreadCount
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(processorCount))
	SlowRuntimeMonitor()
	var exactCount atomic.Int64
	var locked, unlocked sync.WaitGroup
	locked.Add(threadCount)
	for range threadCount {
		unlocked.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
			assert.NoError(t, err)
			if time.Duration(slack) == defaultSlack {
				exactCount.Add(1)
			}
			locked.Done()
			locked.Wait()
		})
	}
	unlocked.Wait()
	assert.GreaterOrEqual(t, int(exactCount.Load()), threadCount-processorCount, "each processor may have started one thread that found no goroutine")
}
