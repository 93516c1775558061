// Package lean runs devices without an SDK instance or a goroutine for each.
//
// A Device drives the pure state machines of the Go SDK (syncstate, failover and freshness) from
// its link's loop. So it pushes, replays, verifies and fails over with the SDK's own code, and
// the nodes get the same messages. It replaces only package client, and must follow that
// package's changes to connections. It has no storage, streams, recovery, snapshot download or
// token refresh. Goroutines exist during handshakes, and for a device whose work would hold up the loop.
package lean

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	mathrand "math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/internal/base/deadline"
	"github.com/wistera/lineal/internal/base/tlssession"
	"github.com/wistera/lineal/internal/device/decoding"
	"github.com/wistera/lineal/internal/device/failover"
	"github.com/wistera/lineal/internal/device/freshness"
	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/harness/link"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

const (
	// After a block, or a step of slowStepDuration such as a long replay, a device leaves the loop for busyPeriod.
	slowStepDuration, busyPeriod = 500 * time.Microsecond, 500 * time.Millisecond
	// minLaggingDelay spaces the timers that come early because the clock of the timeouts is slow.
	minLaggingDelay = 100 * time.Millisecond
	// activeSilence is the silence up to which a connection survives GoOnline.
	activeSilence  = 2 * time.Second
	reducerVersion = 1
)

var processStart = time.Now()

// Config configures a Device. Its functions run while the device is locked.
type Config struct {
	StoreID, ClientID string
	// URLs must be valid.
	URLs []string
	// LastURL, if not "", is the node that the device remembers from an earlier run.
	LastURL string
	// ContactInterval must pass wire.ValidateContactInterval.
	ContactInterval time.Duration
	// GetToken and TLSConfig may be nil.
	GetToken  func(context.Context) (string, error)
	TLSConfig *tls.Config
	Link      *link.Link
	Loop      *link.Loop
	// Start is the confirmed position at the start, where the view is empty.
	Start         eventlog.Cursor
	StartsOffline bool
	Reduce        syncstate.Reducer
	Rebase        syncstate.RebaseFunc
	// DecodeCache may be nil.
	DecodeCache *decoding.Cache
	OnConfirmed func([]eventlog.Record)
	OnOutcome   func(syncstate.Outcome)
}

// Device is one device of a store. It is safe for concurrent use.
type Device struct {
	mutex     sync.Mutex
	isBusy    atomic.Bool
	isOffline bool
	// isStopped is set by Close, and by an error that the SDK leaves to the app.
	isStopped bool
	// realNow is the start of the current step. now is that on the clock of the timeouts, which omits the generator's own lag.
	realNow, now time.Time
	// That clock also stands while dials wait for the generator's processors. stoppedTime is the sum of those waits.
	waitingDialCount int
	stoppedTime      time.Duration
	// busyEndTime is the real time at which isBusy ends, and timerTime that at which the earliest timer is due, or zero.
	busyEndTime time.Time
	timerTime   time.Time

	machine   *syncstate.Machine
	planner   *failover.Planner
	freshness *freshness.Tracker
	// primary may be nil. connections holds it and the candidates.
	primary     *connection
	connections []*connection
	config      Config

	signedHead  []byte
	idPrefix    string
	commitCount uint64
	lastError   error
	// reportedError is the text of the latest Report.
	reportedError string
	snapshotSearch
}

// Open starts to sync in the background.
func Open(config Config) *Device {
	var random [9]byte
	_, _ = rand.Read(random[:]) // It never returns an error.
	urls := make([]string, len(config.URLs))
	for index, source := range mathrand.Perm(len(urls)) {
		urls[index] = strings.TrimRight(config.URLs[source], "/")
	}
	d := &Device{config: config, now: config.Loop.GetDeviceTime(readClock()), isOffline: config.StartsOffline, idPrefix: base64.RawURLEncoding.EncodeToString(random[:])[:eventlog.IDPrefixLength] + "."}
	if config.TLSConfig != nil {
		d.config.TLSConfig = new(tlssession.Cache).CloneConfig(config.TLSConfig)
	}
	d.machine = syncstate.New(syncstate.Config{
		StoreID: config.StoreID, ClientID: config.ClientID, Reduce: config.Reduce, Rebase: config.Rebase, DecodeCache: config.DecodeCache,
		GetTime: func() time.Time { return d.now.Add(time.Since(d.realNow)) },
	}, syncstate.State{Cursor: config.Start})
	d.planner = failover.New(failover.Config{URLs: urls, LastURL: config.LastURL, Random: mathrand.Float64, CheckRedirect: checkRedirect})
	d.planner.ContactInterval = config.ContactInterval
	d.freshness = freshness.New(convertTime(readClock()), 0, config.Start.Seq)
	d.beginStep()
	d.endStep()
	return d
}

// checkRedirect declines to send the token without TLS.
func checkRedirect(from, to string) string {
	if strings.HasPrefix(from, "https:") && !strings.HasPrefix(to, "https:") {
		return ""
	}
	return strings.TrimRight(to, "/")
}

// readClock is time.Now with one reading of a clock in place of two.
func readClock() time.Time { return processStart.Add(time.Since(processStart)) }

func convertTime(now time.Time) freshness.Time {
	return freshness.Time{Unix: now.UnixMilli(), Monotonic: now.Sub(processStart).Milliseconds()}
}

// IsBusy reports that the loop should leave a call to a goroutine, because the call may take long or the loop is behind.
func (d *Device) IsBusy() bool { return d.isBusy.Load() || d.config.Loop.IsBehind() }

// Query calls query with the view of the confirmed and the pending events.
func (d *Device) Query(query func(syncstate.View)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	query(d.machine.View())
}

// Commit adds a valid event to the pending ones, and returns its ID.
func (d *Device) Commit(event eventlog.Event) (id string) {
	d.beginStep()
	defer d.endStep()
	d.commitCount++
	event.ID = d.idPrefix + strconv.FormatUint(d.commitCount, 10)
	d.machine.Commit(event)
	d.flush()
	return event.ID
}

// GoOnline reports that the network is back. Unless its connection is receiving data, the device reconnects without a backoff.
func (d *Device) GoOnline() {
	d.beginStep()
	defer d.endStep()
	if d.isOffline = false; d.primary == nil || d.measureSilence() > activeSilence {
		d.planner.CloseAll()
		d.planner.ResetBackoff()
	}
}

// Close ends the connections. No function of Config runs afterwards.
func (d *Device) Close() {
	d.beginStep()
	defer d.endStep()
	d.stop()
}

func (d *Device) stop() {
	d.isStopped = true
	d.planner.CloseAll()
	d.stopSnapshotSearch()
}

// Status describes a Device.
type Status struct {
	syncstate.Status
	// URL is empty without a connection.
	URL string
	// LastError is the reason for which the latest connection has failed.
	LastError error
}

// Status returns the current progress.
func (d *Device) Status() Status {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	status := Status{Status: d.machine.Status(), LastError: d.lastError}
	if d.primary != nil {
		status.URL = d.primary.attempt.URL
	}
	return status
}

// beginStep locks the device for one input.
func (d *Device) beginStep() {
	d.mutex.Lock()
	d.realNow = readClock()
	if step := d.config.Loop.GetDeviceTime(d.realNow).Sub(d.now) - d.stoppedTime; step > 0 && d.waitingDialCount > 0 {
		d.stoppedTime += step
	} else if step > 0 {
		d.now = d.now.Add(step)
	}
}

// endStep carries out the planner's actions, sets the timer and unlocks the device.
func (d *Device) endStep() {
	dueTime := deadline.Earliest(d.advancePlanner(), d.machine.Deadline())
	if !dueTime.IsZero() {
		d.scheduleTimer(dueTime.Sub(d.now))
	}
	if time.Since(d.realNow) >= slowStepDuration && !d.config.Loop.IsBatching {
		d.markBusy()
	} else if d.isBusy.Load() && d.realNow.After(d.busyEndTime) {
		d.isBusy.Store(false)
	}
	d.mutex.Unlock()
}

func (d *Device) scheduleTimer(delay time.Duration) {
	// A deadline that moves later leaves the timer alone: an early call is cheaper than an update for every frame.
	if !d.timerTime.IsZero() && !d.realNow.Add(delay).Before(d.timerTime) {
		return
	}
	if d.timerTime.IsZero() && delay < minLaggingDelay && (d.waitingDialCount > 0 || link.IsLagging()) {
		delay = minLaggingDelay
	}
	d.timerTime = d.realNow.Add(delay)
	d.config.Loop.Schedule((*deviceTimer)(d), d.timerTime)
}

func (d *Device) markBusy() {
	d.busyEndTime = d.realNow.Add(busyPeriod)
	d.isBusy.Store(true)
}

// deviceTimer is the link.Task for a device's deadlines.
type deviceTimer Device

func (t *deviceTimer) Run() {
	if d := (*Device)(t); d.IsBusy() {
		d.config.Loop.Go(d.handleTimer)
	} else {
		d.handleTimer()
	}
}

func (d *Device) handleTimer() {
	if d.beginStep(); d.timerTime.IsZero() || d.realNow.Before(d.timerTime) {
		d.mutex.Unlock() // An earlier timer has replaced this one.
		return
	}
	defer d.endStep()
	d.timerTime = time.Time{}
	if dueTime := d.machine.Deadline(); !dueTime.IsZero() && !d.now.Before(dueTime) {
		d.flush()
	}
}

// flush carries out the machine's effects.
func (d *Device) flush() {
	if d.isStopped {
		return
	}
	effects, status := d.machine.Flush(d.now), d.machine.Status()
	messages := append(effects.Messages, d.freshness.Flush(convertTime(d.realNow), status.Cursor.Seq)...)
	if primary := d.primary; primary != nil {
		if status.PushError != nil && d.updateReportedError(status.PushError) {
			messages = append(messages, d.newReport())
		}
		if len(messages) > 0 {
			d.planner.RecordSent(d.now, messages)
			primary.send(messages...)
		}
		d.considerSnapshot(&status)
	}
	d.deliverConfirmed(effects.Confirmed)
	if effects.Checkpoint != nil {
		for _, outcome := range effects.Checkpoint.Outcomes {
			d.config.OnOutcome(outcome)
		}
	}
	if effects.Err != nil && d.primary != nil {
		d.recordFailure(d.primary, effects.Err)
	}
}

func (d *Device) deliverConfirmed(records []eventlog.Record) {
	if len(records) > 0 {
		d.config.OnConfirmed(records)
	}
}

func (d *Device) updateReportedError(err error) (hasChanged bool) {
	text := strings.ToValidUTF8(fmt.Sprintf("%.256s", err), "?")
	hasChanged, d.reportedError = text != d.reportedError, text
	return hasChanged
}

func (d *Device) newReport() *wire.ClientMessage {
	return &wire.ClientMessage{Body: &wire.ClientMessage_Report{Report: &wire.Report{ReducerVersion: reducerVersion, LastError: d.reportedError}}}
}
