package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/memory"
)

func TestBurstBeyondTheBudgetUsesAShareOfTheOverflowMemory(t *testing.T) {
	t.Parallel()
	const accountSize, largeSize, smallSize = 48 << 20, 4 << 20, 32 << 10
	sender, receiver := startPairWithoutTimeouts(t)
	account := memory.NewAccount(accountSize)
	getFreeSize := func() int {
		freeSize, _ := account.GetStats()
		return freeSize
	}
	sender.budget.maxSize, sender.config.OverflowMemory = 2*largeSize, account.AddUse("overflow", 1)
	// Nothing is written until the whole burst is queued.
	isQueued := make(chan struct{})
	sender.config.ResolveAddress = func(uint64) string {
		select {
		case <-isQueued:
		case <-t.Context().Done():
		}
		return receiver.address
	}
	sizes := []int{largeSize, smallSize, largeSize, smallSize}
	for index, size := range sizes {
		require.True(t, sender.Send(2, ClassLive, make(rawMessage, size)), "message %d", index)
	}
	for sender.Send(2, ClassLive, make(rawMessage, smallSize)) {
		sizes = append(sizes, smallSize)
	}
	require.InDelta(t, accountSize*2/3, getFreeSize(), 2*smallSize)

	close(isQueued)
	for _, size := range sizes {
		require.Len(t, receive(t, receiver.received[ClassLive]), size)
	}
	require.Eventually(t, func() bool { return getFreeSize() == accountSize }, testTimeout, time.Millisecond)
}
