package gateway

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/admission"
	"github.com/wistera/lineal/internal/server/gateway/delivery"
	"github.com/wistera/lineal/internal/server/logread"
	"github.com/wistera/lineal/internal/server/logread/blockstream"
)

const (
	// readRetryInterval is also the interval at which a catch-up checks the memory budget.
	readRetryInterval = 200 * time.Millisecond
	// readFailureTimeout is how long reads may fail before the device should try another node.
	readFailureTimeout = 15 * time.Second
	// A link with minFastLinkRate, in bytes per second, takes 10 s for a backlog of 100,000 events.
	minFastLinkRate = 512 << 10
)

// catchUp sends blocks to a lagging connection until it is live.
type catchUp struct {
	connection *connection
	cancel     context.CancelFunc
	// wakeUp signals that the window may have opened or the socket's queue has emptied.
	wakeUp  chan struct{}
	bypass  *laneBypass
	streams *blockstream.Reader

	mutex  sync.Mutex
	window delivery.Window
}

// newLaneContext identifies the connection's reads to admission.
func (c *connection) newLaneContext() (context.Context, context.CancelFunc) {
	return context.WithCancel(logread.WithReaderID(admission.WithTenant(context.Background(), c.catchUpTenant), c.id))
}

// startCatchUp requires feed.mutex.
func (c *connection) startCatchUp(cursor eventlog.Cursor) {
	ctx, cancel := c.newLaneContext()
	started := &catchUp{connection: c, cancel: cancel, wakeUp: make(chan struct{}, 1), bypass: newLaneBypass(c.feed, cursor.Seq, c.feed.state.Head().Seq, c.backlogEndSeq)}
	c.catchUp.Store(started)
	c.device.appliedSeq.Store(cursor.Seq)
	metrics, start := c.gateway.metrics, time.Now()
	metrics.catchUps.Inc()
	go func() {
		defer metrics.catchUps.Dec()
		defer cancel()
		// The connection may lag again, and start another catch-up, before this one has ended.
		defer c.catchUp.CompareAndSwap(started, nil)
		if err := started.run(ctx, cursor); err == nil {
			metrics.catchUpDuration.Observe(time.Since(start).Seconds())
		} else if ctx.Err() == nil {
			c.fail(err)
		}
	}()
}

func (c *connection) wakeCatchUp() {
	if current := c.catchUp.Load(); current != nil {
		select {
		case current.wakeUp <- struct{}{}:
		default:
		}
	}
}

func (c *connection) recordProgress(now time.Time, seq uint64) {
	// A stream may start before the device's cursor.
	c.device.appliedSeq.Store(max(seq, c.device.appliedSeq.Load()))
	if current := c.catchUp.Load(); current != nil {
		current.mutex.Lock()
		isDelivered := current.window.RecordProgress(now, seq)
		current.mutex.Unlock()
		if isDelivered {
			c.wakeCatchUp()
		}
	}
}

func (u *catchUp) run(ctx context.Context, cursor eventlog.Cursor) (err error) {
	if cursor.Seq < u.connection.backlogEndSeq {
		u.connection.offerReplicas(ctx)
	}
	if u.connection.subscription != nil {
		return u.runFiltered(ctx, cursor)
	}
	// A feed ends with its store's history, so it names an immutable log.
	u.streams = u.connection.gateway.log.Streams.NewReader(u.connection.feed)
	defer u.streams.Close()
	for isLive := false; !isLive && err == nil; {
		switch err = u.waitForCapacity(ctx); {
		case err != nil:
		case u.streams.IsInStream():
			cursor, err = u.sendFromStream(u.chooseLaneShare(ctx), cursor)
		default:
			cursor, isLive, err = u.resume(u.chooseLaneShare(ctx), cursor)
		}
	}
	return err
}

// chooseLaneShare leaves each slow link its own share of the lane, and gives the fast ones of a store one together.
// Those can make up for a wait, whereas a slow link that is not full from the start ends last.
func (u *catchUp) chooseLaneShare(ctx context.Context) context.Context {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.window.GetRate() >= minFastLinkRate {
		return logread.WithReaderID(ctx, 0)
	}
	return ctx
}

// resume makes the connection live, enters a stream, sends one block or waits for a flush.
func (u *catchUp) resume(ctx context.Context, cursor eventlog.Cursor) (_ eventlog.Cursor, isLive bool, err error) {
	c, f := u.connection, u.connection.feed
	f.mutex.Lock()
	action, block := f.state.Resume(c.id, cursor)
	headSeq := f.state.Head().Seq
	var flushed <-chan struct{}
	if action == delivery.ActionWait {
		flushed = f.getFlushSignal()
	}
	f.mutex.Unlock()

	switch action {
	case delivery.ActionLive:
		return cursor, true, nil
	case delivery.ActionWait:
		select {
		case <-flushed:
		case <-ctx.Done():
		}
		return cursor, false, ctx.Err()
	}
	if err := u.checkMove(cursor.Seq, headSeq); err != nil || u.seekStream(ctx, cursor.Seq, headSeq) {
		return cursor, false, err
	}
	if action == delivery.ActionReadLog {
		// Any number of other catch-ups may have sent blocks during the wait in the lane.
		if block, err = u.readBlock(ctx, cursor.Seq); err != nil || !c.canQueueData() {
			return cursor, false, err
		}
	}
	if part, isPart, isPartial := u.limitBlock(block, cursor); isPart {
		u.send(nil, encodePart(part, isPartial), part.End.Seq)
		return part.End, false, nil
	}
	// A shared block can have another end.
	block = c.gateway.log.CompressRecent(f.getLogID(), cursor.Seq, block)
	prefix, data := delivery.EncodeBlock(block)
	u.send(prefix, data, block.End.Seq)
	return block.End, false, nil
}

func (u *catchUp) send(prefix, data []byte, endSeq uint64) {
	u.mutex.Lock()
	u.window.RecordSend(time.Now(), endSeq, len(data))
	u.mutex.Unlock()
	u.connection.Send(prefix, data)
	u.connection.gateway.metrics.catchUpBytes.Add(float64(len(data)))
}

// getRoundTrip includes the mean wait of a Progress for the end of its epoch.
func (u *catchUp) getRoundTrip() time.Duration {
	return time.Duration(u.connection.minRoundTrip.Load()) + u.connection.gateway.scheduler.GetEpochLength()/2
}

// waitForCapacity keeps at most one envelope of a connection in this process.
func (u *catchUp) waitForCapacity(ctx context.Context) error {
	c := u.connection
	for {
		u.mutex.Lock()
		isOpen := u.window.IsOpen(u.getRoundTrip())
		u.mutex.Unlock()
		var retry <-chan time.Time
		if isOpen && c.socket.queuedSize.Load() == 0 {
			if c.canQueueData() {
				return ctx.Err()
			}
			retry = time.After(readRetryInterval)
		}
		select {
		case <-u.wakeUp:
		case <-retry:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// checkMove returns a redirect if another replica would serve the rest of a long backlog sooner.
func (u *catchUp) checkMove(afterSeq, headSeq uint64) error {
	c, g := u.connection, u.connection.gateway
	// On the next node, the events since this connection began would wait in the lane too.
	isWorthwhile := afterSeq+max(logread.MaxShortBacklogCount, headSeq-c.backlogEndSeq) < c.backlogEndSeq
	if !c.steering.acceptsRedirect || !isWorthwhile {
		return nil
	}
	if url := g.config.Steering.FindCatchUpURL(c.feed.storeID, g.admission.GetDelay(admission.ClassCatchUp), c.allowsURL); url != "" {
		return &refusal{code: wire.CodeRedirect, reason: "another replica has more capacity for catch-up", redirectURL: url}
	}
	return nil
}

func (u *catchUp) readBlock(ctx context.Context, afterSeq uint64) (block eventlog.Block, err error) {
	g, f := u.connection.gateway, u.connection.feed
	err = u.retryRead(ctx, afterSeq, func(ctx context.Context, isUrgent bool) (size int, err error) {
		switch {
		case isUrgent:
			block, err = g.log.ReadUrgently(ctx, f.getLogID(), afterSeq)
		case u.connection.subscription != nil:
			// Unlike ReadAfter, this charges for the decoding too.
			block, err = g.log.ReadIfAdmitted(ctx, f.getLogID(), afterSeq, func() error { return nil })
		default:
			block, err = g.log.ReadAfter(ctx, f.getLogID(), afterSeq)
		}
		return len(block.Data), err
	})
	return block, err
}

// retryRead repeats a step of laneBypass.run, so that a connection survives the loss of a replica.
func (u *catchUp) retryRead(ctx context.Context, afterSeq uint64, read func(ctx context.Context, isUrgent bool) (size int, err error)) error {
	var deadline time.Time
	for {
		err := u.bypass.run(ctx, afterSeq, read)
		switch {
		case err == nil || ctx.Err() != nil || errors.Is(err, backend.ErrStoreDeleted):
			return err
		case deadline.IsZero():
			deadline = time.Now().Add(readFailureTimeout)
		case time.Now().After(deadline):
			u.connection.gateway.config.Logger.Warn("catch-up failed", "store_id", u.connection.feed.storeID, "error", err)
			return fmt.Errorf("%w: %w", err, backend.ErrUnavailable)
		}
		_ = sleep(ctx, readRetryInterval) // the next read reports the end of ctx
	}
}
