package lean

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/device/failover"
	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/earlyhello"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/structure"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// connection is the primary or a candidate. The device's mutex guards it.
type connection struct {
	device *Device
	// socket is the zero value until the handshakes have ended.
	socket socket
	// inputTime is when bytes last arrived, on the clock of the timeouts.
	inputTime, realInputTime               time.Time
	isClosed, acceptsStructure, needsFlush bool

	attempt *failover.Attempt
	// cancelDial is nil once socket is open.
	cancelDial context.CancelFunc
	// hello is nil once the node has accepted it.
	hello     *wire.Hello
	helloTime time.Time
}

// measureSilence returns 0 without a primary. Under lag, the clock of the timeouts alone would need minutes for a heartbeat's.
func (d *Device) measureSilence() time.Duration {
	if d.primary == nil {
		return 0
	}
	return max(d.now.Sub(d.primary.inputTime), d.config.Loop.GetServedTime(d.realNow).Sub(d.primary.realInputTime))
}

// advancePlanner returns when it is due without further input, or the zero time.
func (d *Device) advancePlanner() time.Time {
	for {
		actions := d.planner.Advance(d.now, d.measureSilence())
		for _, closure := range actions.Close {
			d.removeConnection(closure.Attempt, closure.Err)
		}
		if actions.ShouldPing {
			d.primary.send(&wire.ClientMessage{Body: &wire.ClientMessage_Ping{Ping: &wire.Ping{}}})
		}
		if actions.Request != nil {
			d.primary.send(actions.Request)
		}
		if d.planner.IsIdle() && !d.isOffline && !d.isStopped {
			if retryAfter, backoff := d.planner.GetRetryDelays(d.now); retryAfter+backoff > 0 {
				return d.now.Add(retryAfter + backoff)
			}
			actions.Dial = d.planner.Begin()
		}
		if actions.Dial == nil {
			return actions.Deadline
		}
		d.startCandidate(actions.Dial)
	}
}

func (d *Device) startCandidate(attempt *failover.Attempt) {
	ctx, cancel := context.WithCancel(context.Background())
	c := &connection{device: d, attempt: attempt, cancelDial: cancel}
	d.connections = append(d.connections, c)
	d.planner.RecordDial(d.now, attempt)
	var token string
	var header http.Header
	var err error
	if d.config.GetToken != nil {
		token, err = d.config.GetToken(ctx)
	}
	// During a move the cursor advances meanwhile.
	if !d.planner.IsMoving() {
		c.createHello(token)
		header = earlyhello.Encode(c.hello)
	}
	permit := d.config.Link.RequestDial()
	// A move leaves the primary working, and with it the timeouts.
	stopsClock := permit != nil && !d.planner.IsMoving()
	if stopsClock {
		d.waitingDialCount++
	}
	go func() {
		defer cancel()
		if permit != nil {
			select {
			case <-permit:
			case <-ctx.Done():
			}
		}
		if stopsClock {
			d.beginStep()
			d.waitingDialCount--
			d.endStep()
		}
		var opened *socket
		if err == nil {
			opened, err = dialSocket(ctx, &d.config, attempt.URL, header)
		}
		d.beginStep()
		defer d.endStep()
		if err != nil {
			d.recordFailure(c, err)
		} else if c.isClosed {
			opened.abort()
		} else {
			c.open(opened, token)
		}
	}()
}

func (c *connection) createHello(token string) {
	d := c.device
	c.hello, c.helloTime = d.machine.NewHello(token), d.realNow
	c.hello.SignedHead = d.signedHead
	d.planner.CompleteHello(c.attempt, c.hello)
}

func (c *connection) open(opened *socket, token string) {
	d := c.device
	c.socket, c.cancelDial = *opened, nil
	c.recordInput()
	c.socket.setReceiver(c)
	if d.planner.RecordOpen(d.now, c.attempt); c.hello == nil {
		c.createHello(token)
	}
	c.send(&wire.ClientMessage{Body: &wire.ClientMessage_Hello{Hello: c.hello}})
	c.receive()
}

// Run is the link.Task for arrived bytes.
func (c *connection) Run() {
	if c.device.IsBusy() {
		c.device.config.Loop.Go(c.handleInput)
	} else {
		c.handleInput()
	}
}

func (c *connection) handleInput() {
	c.device.beginStep()
	defer c.device.endStep()
	if !c.isClosed {
		c.receive()
	}
}

func (c *connection) receive() {
	err := c.socket.receive(c)
	// A generator that lags would otherwise spend its time on replays for offers that are already outdated.
	if c.needsFlush {
		c.needsFlush = false
		c.device.flush()
	}
	if err != nil {
		c.device.recordFailure(c, err)
	}
}

func (c *connection) recordInput() { c.inputTime, c.realInputTime = c.device.now, c.device.realNow }

func (c *connection) handleMessage(data []byte) error {
	d := c.device
	if c.isClosed {
		return failover.ErrUnneeded
	}
	messages, err := d.config.DecodeCache.DecodeEnvelope(data)
	if err != nil {
		return fmt.Errorf("decode an envelope of %d bytes: %w", len(data), err)
	}
	if c != d.primary {
		if err := c.handleFirstEnvelope(messages); err != nil || c != d.primary {
			return err
		}
	}
	d.planner.RecordEnvelope(d.now, messages)
	for index := 0; index < len(messages) && err == nil; index++ {
		if signedHead := messages[index].GetHeartbeat().GetSignedHead(); len(signedHead) > 0 {
			d.signedHead = signedHead
		}
		if messages[index].GetBlock() != nil {
			d.markBusy()
			d.deliverConfirmed(d.machine.TakeConfirmed())
		}
		d.freshness.Receive(convertTime(d.realNow), messages[index])
		err = d.machine.Receive(d.now, messages[index])
	}
	d.deliverConfirmed(d.machine.TakeConfirmed())
	c.needsFlush = true
	return err
}

func (c *connection) handleFirstEnvelope(messages []*wire.ServerMessage) error {
	d := c.device
	switch {
	case len(messages) > 0 && messages[0].GetError() != nil:
		return syncstate.NewServerError(messages[0].GetError())
	case len(messages) == 0 || messages[0].GetWelcome() == nil:
		return fmt.Errorf("the first envelope does not start with a welcome: %w", eventlog.ErrInvalid)
	}
	if !d.planner.RecordWelcome(d.now, c.attempt, messages, d.measureSilence()) {
		d.advancePlanner() // It closes c.
		return nil
	}
	d.freshness.Disconnect()
	d.freshness.Attach(c.helloTime.UnixMilli())
	d.machine.Attach(c.hello)
	d.primary, c.hello, c.acceptsStructure = c, nil, messages[0].GetWelcome().GetStructureVersion() == structure.Version
	c.send(d.newReport())
	return nil
}

// send puts messages into as few envelopes as the node accepts.
func (c *connection) send(messages ...*wire.ClientMessage) {
	for len(messages) > 0 {
		messageCount := 0
		for size := 0; messageCount < len(messages); messageCount++ {
			if size += messages[messageCount].SizeVT(); messageCount > 0 && size > eventlog.MaxPushSize {
				break
			}
			if c.acceptsStructure {
				messages[messageCount] = wire.EncodeUpload(messages[messageCount])
			}
		}
		data, _ := (&wire.ClientEnvelope{Messages: messages[:messageCount]}).MarshalVT() // The generated encoder has no failure.
		c.socket.writeFrame(opcodeBinary, data)
		messages = messages[messageCount:]
	}
}

// recordFailure takes the error that has ended a connection.
func (d *Device) recordFailure(failed *connection, err error) {
	if !d.planner.RecordFailure(d.now, failed.attempt, err) {
		return
	}
	d.removeConnection(failed.attempt, err)
	_, hasReducerFailed := errors.AsType[*syncstate.ReducerError](err)
	if hasReducerFailed || errors.Is(err, eventlog.ErrHistoryMismatch) || hasCode(err, wire.CodeStoreDeleted) {
		d.lastError = fmt.Errorf("stopped: %w", err)
		d.stop()
	}
}

func hasCode(err error, code string) bool {
	serverErr, isServerErr := errors.AsType[*syncstate.ServerError](err)
	return isServerErr && serverErr.Code == code
}

// removeConnection closes an attempt that the planner no longer has.
func (d *Device) removeConnection(attempt *failover.Attempt, err error) {
	index := slices.IndexFunc(d.connections, func(c *connection) bool { return c.attempt == attempt })
	removed := d.connections[index]
	d.connections, removed.isClosed = slices.Delete(d.connections, index, index+1), true
	if removed.cancelDial != nil {
		removed.cancelDial()
	} else {
		removed.socket.close()
	}
	if removed == d.primary {
		d.primary = nil
		d.freshness.Disconnect()
		d.machine.Disconnect()
	}
	if d.primary == nil && !errors.Is(err, failover.ErrUnneeded) && !hasCode(err, wire.CodeRedirect) {
		d.lastError = fmt.Errorf("sync with %s: %w", attempt.URL, err)
		d.updateReportedError(d.lastError)
	}
}
