package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/protocol/wire"
)

func TestUnflushedUpdatesCountAndEndAFeedThatStaysBehind(t *testing.T) {
	const accountSize = 16 << 20
	f := startFixture(t, Config{Memory: memory.NewAccount(accountSize)})
	device := f.connect(startCursor, "")
	blocked, record := f.backend.getListener().(*feed), f.backend.newRecords(1, 64<<10)[0]
	getFreeSize := func() int {
		freeSize, _ := f.gateway.Memory().GetStats()
		return freeSize
	}
	func() {
		blocked.mutex.Lock()
		defer blocked.mutex.Unlock()
		for range accountSize / 2 / len(record) {
			f.backend.commit(false, record)
		}
		require.Less(t, getFreeSize(), accountSize/2+len(record))
		time.Sleep(maxInboxOverdraftDuration)
		f.backend.commit(false, record)
		require.Greater(t, getFreeSize(), accountSize/2+len(record))
	}()
	device.receiveUntil(func(message *wire.ServerMessage) bool { return message.GetError().GetCode() == wire.CodeOverloaded })
}
