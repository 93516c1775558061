package gateway

import (
	"testing"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/protocol/tentative"
	"github.com/wistera/lineal/internal/protocol/wire"
)

func TestDeviceThatJoinsAStaleFeedBecomesLiveWithIt(t *testing.T) {
	f := startFixture(t, Config{})
	first := f.connect(startCursor, "")
	first.waitUntilLive()
	var changes tentative.ChangeList
	changes.AddEnqueue(1, f.backend.newRecords(1, 100_000)[0])
	f.backend.getListener().OnUpdate(&wire.Update{HeadHash: startCursor.Hash, Changes: changes.Take(), Revision: 1})
	f.backend.getListener().OnStatus(backend.ErrUnavailable)
	first.receiveUntil(func(message *wire.ServerMessage) bool {
		return message.GetHeartbeat() != nil && !message.GetHeartbeat().GetIsCurrent()
	})
	second := f.connect(startCursor, "")
	f.backend.getListener().OnStatus(nil)
	second.receiveUntil(func(*wire.ServerMessage) bool { return len(second.queue.Entries) == 1 })
}

func TestCatchUpContinuesAfterASharedBlockThatEndsEarlier(t *testing.T) {
	f := startFixture(t, Config{})
	// The live device keeps the events in the feed's tail. The next one leaves a compressed copy of the first half.
	live := f.connect(startCursor, "")
	live.waitUntilLive()
	for range 2 {
		f.backend.commit(false, f.backend.newRecords(5, 10_000)...)
		live.waitUntilLive()
		f.connect(startCursor, "").waitUntilLive()
	}
}
