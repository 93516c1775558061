package gateway

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wistera/lineal/internal/base/growstack"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/structure"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/auth"
	"github.com/wistera/lineal/internal/server/gateway/delivery"
	"github.com/wistera/lineal/internal/server/logread"
)

const (
	// helloTimeout is how long a device may take to send Hello.
	helloTimeout = 15 * time.Second
	// maxHelloSize bounds the first envelope, which nothing has authenticated yet.
	maxHelloSize = auth.MaxTokenSize + eventlog.MaxSubscriptionSize + smallEnvelopeSize
	// verifyTimeout bounds the check of a cursor. It covers an election.
	verifyTimeout = 8 * time.Second
)

var (
	errNoHello = fmt.Errorf("the first envelope does not start with a hello: %w", eventlog.ErrInvalid)
	// errOldSDK has a code that those SDKs retry after, so they keep their storage as it is.
	errOldSDK = &refusal{
		code: wire.CodeUpgradeRequired, retryAfter: time.Minute,
		reason: "the app's Lineal SDK is older than 0.3.0 (hello lacks accepts_partial_blocks): upgrade the app, which then uploads the device's pending events",
	}
	errTokenExpired = fmt.Errorf("token has expired: %w", auth.ErrUnauthenticated)
)

// runHandshake hands over to a new goroutine, whose stack has not grown.
func (c *connection) runHandshake(earlyHello *wire.Hello) {
	growstack.Grow()
	if err := c.readHello(earlyHello); err != nil {
		c.finish(err)
		return
	}
	go c.runReader()
}

// readHello skips the Hello on the socket if the upgrade request had earlyHello.
func (c *connection) readHello(earlyHello *wire.Hello) error {
	hasHello, maxSize := false, maxHelloSize
	if earlyHello != nil {
		if err := c.handleHello(earlyHello); err != nil {
			return err
		}
		maxSize = wire.MaxClientEnvelopeSize // A push may share the envelope.
	}
	err := c.readEnvelope(maxSize, helloTimeout, func(message *wire.ClientMessage, size int) error {
		if hasHello {
			return c.handleMessage(message, size)
		}
		if hasHello = true; earlyHello != nil && message.GetHello() != nil {
			return nil
		}
		return c.handleHello(message.GetHello())
	})
	if err == nil && !hasHello {
		return errNoHello
	}
	return err
}

// handleHello does its checks in the order of their cost.
func (c *connection) handleHello(hello *wire.Hello) error {
	if hello == nil {
		return errNoHello
	}
	g, storeID := c.gateway, hello.GetStoreId()
	if err := errors.Join(eventlog.ValidateName("store_id", storeID), eventlog.ValidateName("client_id", hello.GetClientId())); err != nil {
		return err
	}
	if !hello.GetAcceptsPartialBlocks() {
		return errOldSDK
	}
	if c.clientID = hello.GetClientId(); hello.GetOrder() != nil {
		// The copy has no unknown fields, which the connection would retain and forward with each push.
		c.order = &wire.ConnectionOrder{InstanceId: hello.GetOrder().GetInstanceId(), Number: hello.GetOrder().GetNumber()}
	}
	c.acceptsStructure = hello.GetStructureVersion() >= structure.Version && !g.config.Tuning.DisableStructure
	if err := c.acceptSubscription(hello); err != nil {
		return err
	}
	tokenLifetime, err := c.acceptToken(hello.GetToken(), storeID)
	if err != nil {
		return err
	}
	c.recordSteeringConsent(hello)
	if err := c.checkSteering(hello); err != nil {
		return err
	}
	moveTime, err := c.checkShedding(hello)
	if err != nil {
		return err
	}
	if err := c.countAsDevice(hello); err != nil {
		return err
	}

	if err := c.admitHello(storeID); err != nil {
		return err
	}
	g.anonymous.remove(&c.anonymous)
	c.socket.setStoreID(storeID)
	c.reservation.Release()
	c.reservation = g.memory.connections.NewGroupReservation(storeID, c.shareName)
	if err := c.reservation.GrowTo(connectionSize + estimateSubscriptionSize(hello.GetSubscription())); err != nil {
		return err
	}

	ctx, cancel := context.WithTimeout(context.Background(), verifyTimeout)
	defer cancel()
	c.cancelHandshake.Store(&cancel)
	defer c.cancelHandshake.Store(nil)
	c.id, c.feed = g.backend.NewConnectionID(), g.acquireFeed(storeID)
	head, err := c.feed.waitForHead(ctx)
	if err != nil {
		return err
	}
	if err := c.checkBacklog(hello.GetCursorSeq(), head.Seq); err != nil {
		return err
	}
	cursor, err := c.verifyCursor(ctx, hello, head)
	if err != nil {
		return err
	}
	failedSeq := hello.GetReport().GetFailedSeq()
	c.device.recordReport(hello.GetReport())
	if err := c.joinFeed(cursor, tokenLifetime, failedSeq != 0); err != nil {
		return err
	}
	if c.backlogEndSeq > 0 {
		g.admission.ChargeReturningDevice()
	}
	if c.allowMoves(moveTime); failedSeq != 0 {
		go c.sendMarks(failedSeq, false) // The reader must answer pings while this waits for a leader.
	} else {
		c.checkSelection(hello, cursor)
	}
	if intervalMs := hello.GetContactIntervalMs(); intervalMs != 0 {
		return c.setContactInterval(intervalMs)
	}
	return nil
}

// joinFeed sends no events to a device that isStopped by its reducer.
func (c *connection) joinFeed(cursor eventlog.Cursor, tokenLifetime time.Duration, isStopped bool) error {
	f := c.feed
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.err != nil {
		return f.err
	}
	now := time.Now()
	f.state.SetHeadAge(c.gateway.getHeadAge(now))
	welcome := &wire.Welcome{TokenLifetimeMs: uint64(tokenLifetime.Milliseconds()), FailoverUrls: c.listFailoverURLs()}
	if c.subscription == nil {
		f.state.Add(now, c.id, c, cursor, welcome)
	} else {
		f.state.AddFiltered(now, c.id, c, cursor, welcome, c.subscription, c.gateway.filteredStreams)
	}
	if headSeq := f.state.Head().Seq; !logread.IsShortBacklog(cursor.Seq, headSeq) {
		c.backlogEndSeq = headSeq
	}
	switch {
	case isStopped:
		c.device.appliedSeq.Store(cursor.Seq)
	case cursor == f.state.Head() && c.backfillEndSeq == 0:
		if action, _ := f.state.Resume(c.id, cursor); action != delivery.ActionLive {
			c.startCatchUp(cursor)
		}
	default:
		c.startCatchUp(cursor)
	}
	return nil
}

func (c *connection) refreshToken(token string) error {
	lifetime, err := c.acceptToken(token, c.feed.storeID)
	if err != nil {
		return err
	}
	accepted := &wire.TokenAccepted{TokenLifetimeMs: uint64(lifetime.Milliseconds())}
	c.sendMessage(&wire.ServerMessage{Body: &wire.ServerMessage_TokenAccepted{TokenAccepted: accepted}})
	return nil
}

// acceptToken replaces the connection's rights. lifetime is 0 if they do not expire.
func (c *connection) acceptToken(token, storeID string) (lifetime time.Duration, err error) {
	grant, err := c.gateway.config.Authenticator.Authenticate(token)
	if err == nil {
		err = grant.CheckSubscription(storeID, c.subscription)
	}
	if err != nil {
		return 0, err
	}
	c.setWriteRights(grant, storeID)
	c.expiresAt, c.shareName = grant.ExpiresAt, grant.GetShareName()
	c.tokenKey.Store(grant.Key)
	if grant.ExpiresAt.IsZero() {
		c.tokenDeadline.Store(0)
		return 0, nil
	}
	lifetime = max(time.Until(grant.ExpiresAt), time.Millisecond)
	elapsed := time.Since(c.gateway.startTime)
	c.tokenDeadline.Store(int64(elapsed + lifetime))
	c.scheduleExpiry(elapsed)
	return lifetime, nil
}
