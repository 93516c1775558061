package gateway

import (
	"context"
	"time"
)

const (
	// maxLivePushCount is the most events that a returning device may push without admission to the lane.
	maxLivePushCount = 16
	// uploadedEventCost is the processor time for committing one event.
	uploadedEventCost = 50 * time.Microsecond
	// uploadTimeout is short because the reader is blocked, and with it the Progress
	// messages that the connection's download depends on.
	uploadTimeout = time.Second
)

// admitUpload passes the events that a device collected offline through the lane.
// All at once, those of a storm would delay the live writers of every store on the node.
func (c *connection) admitUpload(eventCount int) (isAdmitted bool) {
	g := c.gateway
	isReturning := !c.hasForwarded || c.backlogEndSeq > 0 && c.catchUp.Load() != nil
	if eventCount <= maxLivePushCount || !isReturning {
		return true
	}
	ctx, cancel := context.WithTimeout(context.Background(), uploadTimeout)
	defer cancel()
	if g.scheduler.Admit(ctx, c.feed.storeID) != nil {
		return false
	}
	g.scheduler.Finish(c.feed.storeID, time.Duration(eventCount)*uploadedEventCost)
	return true
}
