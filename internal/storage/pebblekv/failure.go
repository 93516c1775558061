package pebblekv

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/kv"
)

// errorLogInterval limits the log output of a compaction that Pebble retries.
const errorLogInterval = 10 * time.Second

const maxFlushStallDuration = 10 * time.Second

// transientErrors end without a repair, for example when connections close.
var transientErrors = []syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EAGAIN, syscall.EINTR}

// failureMonitor converts Pebble's fatal errors into a signal.
type failureMonitor struct {
	logger *slog.Logger
	once   sync.Once
	failed chan struct{}
	err    error
	damage atomic.Pointer[error]
	// compactionDamage is the damage that has stopped compactions.
	compactionDamage atomic.Pointer[error]
	// isStalled is set by stallTimer while writes may wait for compactions. Pebble's mutex guards stallTimer.
	isStalled  atomic.Bool
	stallTimer *time.Timer

	logMutex    sync.Mutex
	lastLogTime time.Time
}

func newFailureMonitor(logger *slog.Logger) *failureMonitor {
	return &failureMonitor{logger: logger, failed: make(chan struct{})}
}

// Failed returns a channel that is closed once the engine has failed. Writes then
// return kv.ErrFailed and reads may block for ever, so the process must exit.
func (m *failureMonitor) Failed() <-chan struct{} { return m.failed }

// Err returns the failure, which wraps kv.ErrFailed, or nil.
func (m *failureMonitor) Err() error {
	select {
	case <-m.failed:
		return m.err
	default:
		return nil
	}
}

// Damage returns the first damage that a read found in a file, or nil. The engine keeps
// working, but the keys near the damage stay unreadable, even if they are written again.
func (m *failureMonitor) Damage() error {
	if damage := m.damage.Load(); damage != nil {
		return *damage
	}
	return nil
}

// fail records the first non-nil cause.
func (m *failureMonitor) fail(cause error) {
	if cause == nil {
		return
	}
	m.once.Do(func() {
		m.err = fmt.Errorf("%w: %w", kv.ErrFailed, convertError(cause))
		m.logger.Error("storage failed and accepts no more writes", "error", cause)
		close(m.failed)
	})
}

// halt records cause and blocks its goroutine for ever. Pebble cannot continue after
// a fatal error: after a failed manifest write it would delete files that are needed.
func (m *failureMonitor) halt(cause error) {
	m.fail(cause)
	select {}
}

// runUntilFailure returns the result of run, or the failure that may keep it from returning.
func (m *failureMonitor) runUntilFailure(run func() error) error {
	if err := m.Err(); err != nil {
		return err
	}
	result := make(chan error, 1)
	go func() { result <- run() }()
	select {
	case err := <-result:
		return err
	case <-m.failed:
		return m.err
	}
}

func (m *failureMonitor) logError(message string, err error) {
	m.logMutex.Lock()
	defer m.logMutex.Unlock()
	if time.Since(m.lastLogTime) >= errorLogInterval {
		m.lastLogTime = time.Now()
		m.logger.Error(message, "error", err)
	}
}

// reportBackgroundError fails the engine if the cause is permanent. Pebble would retry a
// flush or compaction without delay, and stall writes in the end.
func (m *failureMonitor) reportBackgroundError(err error) {
	cause, isSystemError := errors.AsType[syscall.Errno](err)
	// A failed read is damage, which newEventListener handles.
	if isSystemError && !slices.Contains(transientErrors, cause) && !pebble.IsCorruptionError(err) {
		m.fail(err)
	}
	m.logError("storage background operation failed", err)
}

// failIfStalled fails the engine if writes may be waiting for compactions that have stopped.
func (m *failureMonitor) failIfStalled() {
	if damage := m.compactionDamage.Load(); damage != nil && m.isStalled.Load() {
		m.fail(*damage)
	}
}

func (m *failureMonitor) newEventListener() *pebble.EventListener {
	return &pebble.EventListener{
		// The default handler is fatal. The operation that found the damage returns an error.
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			m.damage.CompareAndSwap(nil, new(fmt.Errorf("file %s (%w): %w", info.Path, info.Details, eventlog.ErrCorrupt)))
			m.logError("storage file "+info.Path+" is damaged", info.Details)
		},
		BackgroundError: m.reportBackgroundError,
		// Pebble would repeat a compaction that reads a damaged table for ever. Without compactions,
		// the intact data stays in service until writes stall.
		CompactionEnd: func(info pebble.CompactionInfo) {
			if pebble.IsCorruptionError(info.Err) {
				damage := convertError(info.Err)
				m.damage.CompareAndSwap(nil, &damage)
				m.compactionDamage.CompareAndSwap(nil, &damage)
				m.logger.Error("storage compactions have stopped at a damaged file", "error", damage)
				m.failIfStalled()
			}
		},
		WriteStallEnd: func() {
			m.stallTimer.Stop()
			m.isStalled.Store(false)
		},
		WriteStallBegin: func(info pebble.WriteStallBeginInfo) {
			// A wait for a flush is brief, but can turn into one for compactions without another event.
			delay := maxFlushStallDuration
			if strings.HasPrefix(info.Reason, "L0") {
				delay = 0
			}
			m.stallTimer = time.AfterFunc(delay, func() {
				m.isStalled.Store(true)
				m.failIfStalled()
			})
			m.logger.Warn("storage writes are stalled", "reason", info.Reason)
		},
	}
}

type pebbleLogger struct{ monitor *failureMonitor }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.monitor.logger.Debug(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.monitor.logError("storage engine error", fmt.Errorf(format, arguments...))
}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.monitor.halt(fmt.Errorf(format, arguments...))
}
