package gateway

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/admission"
)

const (
	// forbiddenRetryAfter is when a device with a read-only token, or an outdated app, may push again.
	forbiddenRetryAfter = 5 * time.Second
	// maxLivePushCount is the most events of a returning device that count as live work.
	// All at once, the backlogs of a storm would delay the live writers of every busy store.
	maxLivePushCount = 16
	// After backlogTimeout, the rest of a backlog counts as live work. Its
	// device could otherwise commit events faster than the lane's lowest budget forwards them.
	backlogTimeout = 10 * time.Second

	// A deferred connection forwards maxBatchSize bytes at a time. If more than fullBatchClientCount
	// clients of its store wait, it forwards less, so that each gets an outcome in good time.
	minBatchSize, maxBatchSize = 2 << 10, 16 << 10
	fullBatchClientCount       = 4
	// After a longer wait than batchInterval, a batch shrinks in proportion, by at most maxBatchDivisor.
	// That is the queue of many stores at a leader that is far too slow for them.
	batchInterval, maxBatchDivisor = 2 * time.Second, 8
	// The device hears of a deferral after noticeDelay, and again well within its timeout of a push.
	noticeDelay, noticeInterval = 50 * time.Millisecond, 4 * time.Second
	// overflowRetryAfter is the least delay for a chain that exceeds the memory for deferred pushes.
	overflowRetryAfter = 2 * time.Second

	// From minLargePushSize bytes, a push waits while the storage is behind. After storageWaitTimeout
	// it proceeds, because small pushes alone can keep the storage behind.
	minLargePushSize   = 32 << 10
	storageWaitTimeout = 2 * time.Second
)

// deferral holds the pushes of a chain while they wait for admission or for a rate. The reader continues
// meanwhile, so pings and replays pass them. connection.pushMutex guards it.
type deferral struct {
	chain  uint64
	pushes wire.PushQueue
	// code is the reason that the device gets.
	code string
	// backlogDeadline is when the pushes stop waiting as catch-up, or zero.
	backlogDeadline time.Time
	reservation     memory.Reservation
	// batch is the next one. stopWait ends its wait, and repeatedNotice is nil until the first notice.
	batch          deferredBatch
	stopWait       func()
	repeatedNotice *time.Timer
}

// deferredBatch describes the first pushCount pushes of a deferral, which wait together.
type deferredBatch struct {
	pushCount int
	// freeSize is the size in bytes of further records that may join it through ticket.
	freeSize int
	ticket   admission.Ticket
}

// forward sends a Push or Replay of chain to the leader, or defers it.
func (c *connection) forward(message *wire.ClientMessage, chain uint64, size int) error {
	if c.recordRequest(); message.GetPush() != nil {
		c.gateway.WaitForStorage(context.Background(), size)
	}
	c.pushMutex.Lock()
	defer c.pushMutex.Unlock()
	if chain < c.lastChain || chain != 0 && chain <= c.refusedChain {
		return nil
	}
	if c.lastChain = chain; c.writeErr != nil {
		c.gateway.metrics.refusals.WithLabelValues(wire.CodeForbidden).Inc()
		c.refuseChain(wire.CodeForbidden, c.writeErr.Error(), forbiddenRetryAfter)
		return nil
	}
	schema, code, reason := c.findSchema()
	if reason != nil {
		c.gateway.metrics.refusals.WithLabelValues(code).Inc()
		c.refuseChain(code, reason.Error(), forbiddenRetryAfter)
		return nil
	}
	if err := wire.ValidateMessage(c.clientID, message); err != nil {
		return err
	}
	c.refuseVersions(message, schema)
	if c.deferral != nil && c.deferral.chain != chain {
		c.endDeferral()
	}
	if push := message.GetPush(); push != nil {
		push.Order, push.IsFiltered = c.order, c.subscription != nil
		c.feed.arrivals.addPush(time.Since(c.gateway.startTime), c.clientID, push)
		c.handlePush(message, push)
		return nil
	}
	replay := message.GetReplay()
	if c.deferral != nil {
		c.deferral.pushes.ApplyReplay(replay)
	}
	c.sendToLeader(message, c.admitBlocking(c.describeWork(wire.MeasureVersions(replay.GetVersions()))))
	if c.deferral != nil {
		c.reserveDeferral(c.deferral.measureMemory())
	}
	return nil
}

func (c *connection) describeWork(eventCount, size int) admission.Work {
	return c.gateway.DescribePush(c.tenant, c.feed.storeID, c.clientID, eventCount, size)
}

// DescribePush returns the work for eventCount events with size bytes.
func (g *Gateway) DescribePush(tenant, storeID, clientID string, eventCount, size int) admission.Work {
	return admission.Work{
		Class: admission.ClassPush, Tenant: tenant, StoreID: storeID, ClientID: clientID,
		LeaderID: g.backend.FindLeaderID(storeID), Cost: admission.EstimatePushCost(eventCount, size),
		IsLarge: size >= max(eventCount, 1)*admission.MinLargeEventSize,
	}
}

func (c *connection) admitBlocking(work admission.Work) backend.ReceiptFunc {
	work.IsBlocking = true
	grant, _ := c.gateway.admission.TryAdmit(work)
	return grant.RecordReceipt
}

func (c *connection) handlePush(message *wire.ClientMessage, push *wire.Push) {
	isFirst := c.deferral == nil
	if isFirst {
		isReturning := !c.hasForwarded || c.backlogEndSeq > 0 && c.catchUp.Load() != nil
		isBacklog := isReturning && len(push.GetVersions()) > maxLivePushCount
		if !isBacklog && c.trySend(message, push) {
			return
		}
		c.startDeferral(isBacklog)
	}
	current := c.deferral
	current.pushes = append(current.pushes, push)
	switch c.reserveDeferral(current.reservation.Size() + push.EstimateMemory()); {
	case c.deferral != current:
	case isFirst:
		c.queueBatch(current)
	case current.batch.pushCount == len(current.pushes)-1:
		c.extendBatch(&current.batch, push)
	}
}

// extendBatch adds push to batch if that still waits, so that push needs no later turn of its store.
func (c *connection) extendBatch(batch *deferredBatch, push *wire.Push) {
	eventCount, size := wire.MeasureVersions(push.GetVersions())
	cost := admission.EstimatePushCost(eventCount, size) - admission.EstimatePushCost(0, 0)
	if size > batch.freeSize || !batch.ticket.AddCost(cost) {
		return
	}
	if c.chargeRate(push) > 0 {
		batch.ticket.AddCost(-cost)
		return
	}
	batch.pushCount, batch.freeSize = batch.pushCount+1, batch.freeSize-size
}

func (c *connection) trySend(message *wire.ClientMessage, push *wire.Push) (isSent bool) {
	grant, isAdmitted := c.gateway.admission.TryAdmit(c.describeWork(wire.MeasureVersions(push.GetVersions())))
	if isAdmitted && c.chargeRate(push) > 0 {
		grant.Finish(0)
		return false
	}
	if isAdmitted {
		c.sendToLeader(message, grant.RecordReceipt)
	}
	return isAdmitted
}

// sendToLeader requires c.pushMutex. onReceipt may be nil.
func (c *connection) sendToLeader(message *wire.ClientMessage, onReceipt backend.ReceiptFunc) {
	// The message may have waited, and the timer can be late on a busy or paused node.
	if !c.expiresAt.IsZero() && !time.Now().Before(c.expiresAt) || c.tokenKey.Load().IsWithdrawn() {
		if c.fail(errTokenExpired); onReceipt != nil {
			onReceipt(sequencer.ReceiptLost)
		}
		return
	}
	c.hasForwarded = true
	c.gateway.backend.Send(c.feed.storeID, backend.Connection{ID: c.id, ClientID: c.clientID, RoundTrip: c.roundTrip, MapVersion: c.mapVersion}, message, onReceipt)
}

func (c *connection) startDeferral(isBacklog bool) {
	c.deferral = &deferral{
		chain: c.lastChain, stopWait: func() {},
		reservation: c.gateway.memory.incoming.NewGroupReservation(c.feed.storeID, c.shareName),
	}
	if isBacklog {
		c.deferral.backlogDeadline = time.Now().Add(backlogTimeout)
	}
	c.gateway.notices.addNotice(c, c.deferral)
}

// sendNotice tells the device of current, unless that has ended.
func (c *connection) sendNotice(current *deferral) {
	c.pushMutex.Lock()
	defer c.pushMutex.Unlock()
	if c.deferral == current {
		c.sendMessage(&wire.ServerMessage{Body: &wire.ServerMessage_Deferral{Deferral: &wire.Deferral{Chain: current.chain, Code: current.code}}})
		current.repeatedNotice = time.AfterFunc(noticeInterval, func() { c.sendNotice(current) })
	}
}

// queueBatch starts the wait of the next pushes of current. It requires c.pushMutex.
func (c *connection) queueBatch(current *deferral) {
	g := c.gateway
	clientCount := max(g.admission.CountWaitingClients(c.describeWork(0, 0)), fullBatchClientCount)
	maxSize := int(float32(max(maxBatchSize*fullBatchClientCount/clientCount, minBatchSize)) / max(c.batchDivisor, 1))
	current.batch = deferredBatch{pushCount: current.pushes.SplitBatch(maxSize)}
	joined := &wire.Push{Chain: current.chain}
	for _, push := range current.pushes[:current.batch.pushCount] {
		joined.Versions = append(joined.Versions, push.GetVersions()...)
	}
	if retryAfter := c.chargeRate(joined); retryAfter > 0 {
		timer := time.AfterFunc(retryAfter, func() {
			c.pushMutex.Lock()
			defer c.pushMutex.Unlock()
			if c.deferral == current {
				c.queueBatch(current)
			}
		})
		current.code, current.stopWait = wire.CodeRateLimited, func() { timer.Stop() }
		return
	}

	eventCount, size := wire.MeasureVersions(joined.GetVersions())
	work, startTime := c.describeWork(eventCount, size), time.Now()
	if current.code = wire.CodeOverloaded; !work.IsLarge && !startTime.Before(current.backlogDeadline) {
		ticket := g.admission.Enqueue(work, func(grant admission.Grant) { c.forwardBatch(current, work, grant, startTime, false) })
		current.batch.ticket, current.batch.freeSize, current.stopWait = ticket, maxSize-size, ticket.Cancel
		return
	}
	// These wait in two queues in turn.
	ctx, cancel := context.WithCancel(context.Background())
	current.stopWait = cancel
	go func() {
		defer cancel()
		if grant, isBacklog, err := g.admitBatch(ctx, work, current.backlogDeadline); err == nil {
			c.forwardBatch(current, work, grant, startTime, isBacklog)
		}
	}()
}

// forwardBatch sends current.batch, whose work has waited for grant since startTime.
func (c *connection) forwardBatch(current *deferral, work admission.Work, grant admission.Grant, startTime time.Time, isBacklog bool) {
	c.pushMutex.Lock()
	defer c.pushMutex.Unlock()
	onReceipt := grant.RecordReceipt
	if c.deferral != current {
		onReceipt(sequencer.ReceiptLost)
		return
	}
	if isBacklog {
		grant.Finish(work.Cost)
		onReceipt = c.admitBlocking(work)
	} else {
		c.batchDivisor = adaptBatchDivisor(c.batchDivisor, time.Since(startTime))
	}
	// The wait may have outlasted the time for which a push keeps a device with batches live.
	c.advanceContact(time.Now(), true)
	pushCount := current.batch.pushCount
	for index, push := range current.pushes[:pushCount] {
		var onPushReceipt backend.ReceiptFunc
		if index == pushCount-1 {
			onPushReceipt = onReceipt
		}
		c.sendToLeader(&wire.ClientMessage{Body: &wire.ClientMessage_Push{Push: push}}, onPushReceipt)
	}
	if current.pushes = slices.Delete(current.pushes, 0, pushCount); len(current.pushes) == 0 {
		c.endDeferral()
	} else {
		current.reservation.Resize(current.measureMemory())
		c.queueBatch(current)
	}
}

// admitBatch waits in the class of catch-up until backlogDeadline, and then in that of work.
func (g *Gateway) admitBatch(ctx context.Context, work admission.Work, backlogDeadline time.Time) (grant admission.Grant, isBacklog bool, err error) {
	if time.Now().Before(backlogDeadline) {
		backlogContext, cancel := context.WithDeadline(ctx, backlogDeadline)
		defer cancel()
		backlog := work
		backlog.Class = admission.ClassCatchUp
		if grant, err = g.admission.Admit(backlogContext, backlog); err == nil || ctx.Err() != nil {
			return grant, true, err
		}
	}
	grant, err = g.admission.Admit(ctx, work)
	return grant, false, err
}

// adaptBatchDivisor takes the time for which the latest batch has waited for admission.
func adaptBatchDivisor(divisor float32, wait time.Duration) float32 {
	return min(max(divisor, 1)*max(float32(wait)/float32(batchInterval), 0.75), maxBatchDivisor)
}

func (d *deferral) measureMemory() (size int) {
	for _, push := range d.pushes {
		size += push.EstimateMemory()
	}
	return size
}

// reserveDeferral ends the chain unless its store's share has room for size bytes.
func (c *connection) reserveDeferral(size int) {
	if err := c.deferral.reservation.GrowTo(size); err != nil {
		c.gateway.metrics.refusals.WithLabelValues(wire.CodeOverloaded).Inc()
		c.refuseChain(wire.CodeOverloaded, err.Error(), overflowRetryAfter+rand.N(overflowRetryAfter))
	}
}

func (c *connection) endDeferral() {
	if ended := c.deferral; ended != nil {
		c.deferral = nil
		if ended.stopWait(); ended.repeatedNotice != nil {
			ended.repeatedNotice.Stop()
		}
		ended.reservation.Release()
	}
}

// refuseChain ends the latest chain, on the leader too, where its events would wait for replays. It requires c.pushMutex.
func (c *connection) refuseChain(code, reason string, retryAfter time.Duration) {
	c.refusedChain = c.lastChain
	c.releaseChain()
	restart := &wire.Restart{Chain: c.lastChain, Code: code, Message: reason, RetryAfterMs: uint32(retryAfter.Milliseconds())}
	c.sendMessage(&wire.ServerMessage{Body: &wire.ServerMessage_Restart{Restart: restart}})
}

func (c *connection) releaseChain() {
	if c.endDeferral(); c.hasForwarded {
		c.hasForwarded = false
		c.gateway.backend.Disconnect(c.feed.storeID, c.id)
	}
}

// WaitForStorage delays a large push of size bytes while the storage is behind.
func (g *Gateway) WaitForStorage(ctx context.Context, size int) {
	if size >= minLargePushSize && g.config.WaitForStorage != nil {
		ctx, cancel := context.WithTimeout(ctx, storageWaitTimeout)
		defer cancel()
		g.config.WaitForStorage(ctx, size)
	}
}
