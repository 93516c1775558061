package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wistera/lineal/internal/core/peerwire"
)

func TestCallOutlastsItsTimeoutOnlyWhileDataArrives(t *testing.T) {
	const timeout, transferDuration = 2 * time.Second, 9 * time.Second
	for bytesPerSecond, expected := range map[uint64]time.Duration{8: timeout, 500_000: transferDuration} {
		synctest.Test(t, func(t *testing.T) {
			startTime, replies := time.Now(), make(chan *peerwire.Reply, 1)
			defer time.AfterFunc(transferDuration, func() { replies <- &peerwire.Reply{} }).Stop()
			reply, _ := receiveReply(t.Context(), &environment{ctx: context.Background()}, replies, timeout, func() uint64 {
				return bytesPerSecond * uint64(time.Since(startTime)/time.Second)
			})
			assert.Equal(t, expected, time.Since(startTime))
			assert.Equal(t, expected == transferDuration, reply != nil)
		})
	}
}
