package simulator

import (
	"fmt"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// commitTimeCheck holds the commit times of a store, as the first replica with each event has them.
type commitTimeCheck struct{ timesMs []int64 }

// addBlock fails if an event has no time, an earlier one than its predecessor, or another one than on a previous replica.
func (c *commitTimeCheck) addBlock(storeID string, block eventlog.Block) error {
	times := block.Metadata.ReadTimes()
	for index := int(block.Start.Seq); index < int(block.End.Seq); index++ {
		timeMs := times.Next()
		if index == len(c.timesMs) {
			c.timesMs = append(c.timesMs, timeMs)
		}
		if timeMs == 0 || timeMs != c.timesMs[index] || timeMs < c.timesMs[max(index-1, 0)] {
			return fmt.Errorf("event %d of %s has commit time %d, expected %d after %d", index+1, storeID, timeMs, c.timesMs[index], c.timesMs[max(index-1, 0)])
		}
	}
	return nil
}
