package main

import (
	"context"
	"fmt"
	"time"

	"github.com/wistera/lineal/cmd/lineal/internal/jsonlines"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
)

// maxClockLeadMs is how far the clock that wrote a committed_at may be ahead of this one.
const maxClockLeadMs = 60_000

// timeCheck finds the lines whose commit time a node will raise to the previous event's, or lower to the present.
type timeCheck struct {
	previousMs int64
	// futureLine is the number of the first line with a time in the future, or 0.
	futureLine                     int
	changedCount, firstChangedLine int
}

// addLine fails if a time in the future would replace the valid one of line.
func (c *timeCheck) addLine(line *jsonlines.Line) error {
	timeMs, nowMs := line.CommitTimeMs, time.Now().UnixMilli()
	isGiven := timeMs != 0 && timeMs != apiclient.ImportTime
	isFuture, isEarly := isGiven && timeMs > nowMs+maxClockLeadMs, isGiven && timeMs < c.previousMs
	c.previousMs = max(c.previousMs, min(timeMs, nowMs))
	if isFuture || isEarly {
		if c.changedCount++; c.changedCount == 1 {
			c.firstChangedLine = line.Number
		}
	}
	if isFuture && c.futureLine == 0 {
		c.futureLine = line.Number
	}
	if isEarly && c.futureLine != 0 {
		return fmt.Errorf("line %d: committed_at is in the future, so line %d and all later ones would get the present time; correct it", c.futureLine, line.Number)
	}
	return nil
}

// readLastCommitTime returns 0 if the store's event headSeq has no time.
func readLastCommitTime(ctx context.Context, client *apiclient.Client, storeID string, headSeq uint64) (timeMs int64, _ error) {
	if headSeq == 0 {
		return 0, nil
	}
	for message, err := range client.Stream(ctx, storeID, apiwire.Query{AfterSeq: new(headSeq - 1), UntilSeq: &headSeq, TrustsSeq: true}) {
		if err != nil || message.Kind == apiwire.KindEvent {
			return message.CommitTimeMs, err
		}
	}
	return 0, nil
}
