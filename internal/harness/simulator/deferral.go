package simulator

import (
	"time"

	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/gateway/delivery"
)

const (
	// Every deferringSeedDivisor-th seed defers deferredPushShare of the pushes, as an overloaded gateway does.
	deferringSeedDivisor = 3
	deferredPushShare    = 0.3
	maxDeferralDelay     = 300 * time.Millisecond
)

// deferMessage reports whether it has kept message for later. A replay passes the deferred pushes.
func (c *connection) deferMessage(message *wire.ClientMessage) (isDeferred bool) {
	w, push, replay := c.world, message.GetPush(), message.GetReplay()
	if len(c.deferred) > 0 && c.deferred[0].GetChain() != max(push.GetChain(), replay.GetChain()) {
		c.deferred = nil
	}
	switch {
	case replay != nil && len(c.deferred) > 0:
		versionCount := len(replay.GetVersions())
		if c.deferred.ApplyReplay(replay); len(replay.GetVersions()) < versionCount {
			w.cover("gateway: replay replaces a deferred version")
		}
		return false
	case replay != nil:
		return false
	case len(c.deferred) == 0:
		if w.result.Seed%deferringSeedDivisor != 0 || !w.drawChance(deferredPushShare) {
			return false
		}
		if w.drawChance(0.5) {
			c.Send(delivery.AppendMessage(nil, &wire.ServerMessage{Body: &wire.ServerMessage_Deferral{Deferral: &wire.Deferral{Chain: push.GetChain(), Code: wire.CodeOverloaded}}}), nil)
		}
		c.node.schedule(w.drawDuration(0, maxDeferralDelay), c.forwardDeferredBatch)
	}
	c.deferred = append(c.deferred, push)
	return true
}

func (c *connection) forwardDeferredBatch() {
	if c.isClosed || len(c.deferred) == 0 {
		return
	}
	pushCount := c.deferred.SplitBatch(c.world.drawInt(1, 4096))
	for _, push := range c.deferred[:pushCount] {
		c.forwardMessage(&wire.ClientMessage{Body: &wire.ClientMessage_Push{Push: push}})
	}
	if c.deferred = c.deferred[pushCount:]; len(c.deferred) > 0 {
		c.node.schedule(c.world.drawDuration(0, maxDeferralDelay/8), c.forwardDeferredBatch)
	}
}
