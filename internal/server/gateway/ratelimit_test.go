package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/wire"
)

func TestPushBeyondTheRateIsChargedOnceAndCommitsLater(t *testing.T) {
	f := startFixture(t, Config{ClientEventRate: 100})
	device, records, start := f.connect(startCursor, ""), f.backend.newRecords(301, 10), time.Now()
	device.pushChain(f, 1, records[:10], records[10:300], records[300:])
	require.Greater(t, time.Since(start), time.Second)
	require.Zero(t, f.gateway.AdmitPush(testStoreID, "device", 1, 1))
}

func TestAdmittedPartOfADeferredChainCanStillCommit(t *testing.T) {
	f := startFixture(t, Config{ClientEventRate: 0.1})
	device, records := f.connect(startCursor, ""), f.backend.newRecords(3, 10)
	var messages []*wire.ClientMessage
	replay := &wire.Replay{Chain: 1}
	for index, record := range records {
		push := newPush(record)
		push.GetPush().Versions[0].Index = uint64(index)
		messages, replay.Versions = append(messages, push), append(replay.Versions, push.GetPush().GetVersions()[0])
	}
	device.send(append(messages, &wire.ClientMessage{Body: &wire.ClientMessage_Replay{Replay: replay}})...)
	require.Equal(t, wire.CodeRateLimited, device.waitForDeferral().GetCode())
	require.Zero(t, f.backend.disconnectCount.Load())
	f.waitUntil(func() bool { return f.backend.lastReplay.Load() != nil })
	require.Len(t, f.backend.lastReplay.Load().GetVersions(), 1)
	require.EqualValues(t, 1, f.backend.getHead().Seq)
}

// pushChain sends each of batches as a push of chain, and waits until the test's backend has all of them.
func (d *testDevice) pushChain(f *fixture, chain uint64, batches ...[][]byte) {
	expectedSeq := f.backend.getHead().Seq
	for _, records := range batches {
		push := newPush(records...)
		push.GetPush().Chain = chain
		d.send(push)
		expectedSeq += uint64(len(records))
	}
	d.receiveUntil(func(message *wire.ServerMessage) bool {
		require.Nil(f.t, message.GetRestart())
		return d.cursor.Seq == expectedSeq
	})
}

func TestChainThatTheLeaderEndsIsNotChargedAgain(t *testing.T) {
	f := startFixture(t, Config{ClientEventRate: 100})
	device, records := f.connect(startCursor, ""), f.backend.newRecords(150, 10)
	// Each chain resolves ten events, and the next repeats the others in two pushes.
	for index := range 6 {
		device.pushChain(f, uint64(index+1), records[10*index:][:5], records[10*index+5:])
	}
}

func TestCreditCoversOnlyTheEventsThatPaidForIt(t *testing.T) {
	f := startFixture(t, Config{ClientEventRate: 100})
	device, records := f.connect(startCursor, ""), f.backend.newRecords(150, 10)
	device.pushChain(f, 1, records)
	device.pushChain(f, 2, append(f.backend.newRecords(999, 1), records[149]))
	require.Positive(t, f.gateway.AdmitPush(testStoreID, "device", 1, 1))
}
