package apiclient

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

// watchdog cancels a request whose connection transfers nothing, such as one to a
// paused or partitioned node. It does not count the time that the caller spends
// between reads, so a slow consumer keeps its connection.
type watchdog struct {
	timer   *time.Timer
	timeout time.Duration
	cancel  context.CancelCauseFunc
	armTime atomic.Pointer[time.Time]
}

// silenceError ends an attempt that has transferred nothing for duration.
type silenceError struct{ duration time.Duration }

func (e silenceError) Error() string { return fmt.Sprintf("node was silent for %s", e.duration) }

func startWatchdog(ctx context.Context, timeout time.Duration) (context.Context, *watchdog) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(timeout, func() { cancel(silenceError{timeout}) })
	started := &watchdog{timer: timer, timeout: timeout, cancel: cancel}
	started.arm()
	return ctx, started
}

func (w *watchdog) arm() {
	w.armTime.Store(new(time.Now()))
	w.timer.Reset(w.timeout)
}

func (w *watchdog) getSilenceDuration() time.Duration { return time.Since(*w.armTime.Load()) }

func (w *watchdog) disarm() { w.timer.Stop() }

func (w *watchdog) stop() {
	w.disarm()
	w.cancel(nil)
}

// uploadReader counts each read by the transport as progress.
type uploadReader struct {
	source   io.Reader
	watchdog *watchdog
}

func (r uploadReader) Read(buffer []byte) (int, error) {
	r.watchdog.arm()
	return r.source.Read(buffer)
}

// downloadReader bounds the duration of each read.
type downloadReader struct {
	source   io.ReadCloser
	watchdog *watchdog
}

func (r downloadReader) Read(buffer []byte) (int, error) {
	r.watchdog.arm()
	defer r.watchdog.disarm()
	return r.source.Read(buffer)
}

func (r downloadReader) Close() error {
	defer r.watchdog.stop()
	return r.source.Close()
}
