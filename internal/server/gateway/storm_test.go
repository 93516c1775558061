package gateway

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/pacing"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/admission"
	"github.com/wistera/lineal/internal/server/logread"
	"github.com/wistera/lineal/internal/server/logread/blockstream"
	"github.com/wistera/lineal/internal/server/scheduler"
)

func TestTopicsOfCachedBlocksNeedNoLane(t *testing.T) {
	runWithExhaustedLane(t, 0, func(f *fixture) {
		const sealedCount = simulatedBacklogCount + 24
		f.backend.sealsBlocks = true
		f.backend.commit(true, f.backend.newRecords(sealedCount-simulatedBacklogCount, 1)...)
		for seq := uint64(0); seq < sealedCount; {
			block, err := f.gateway.log.ReadUrgently(f.ctx, testLogID, seq)
			require.NoError(f.t, err)
			seq = block.End.Seq
		}
		device := f.connect(startCursor, "")
		device.send(&wire.ClientMessage{Body: &wire.ClientMessage_TopicsRequest{TopicsRequest: &wire.TopicsRequest{ClientId: "device"}}})
		answer := device.receiveUntil(func(message *wire.ServerMessage) bool { return message.GetTopicLists() != nil })
		require.EqualValues(f.t, sealedCount, answer.GetTopicLists().GetEndSeq())
	})
}

func TestConnectionsGetEqualBytesFromBusyLane(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// With one core, the budget does not depend on the machine.
		load := scheduler.New()
		defer load.Close()
		load.SetPeers(saturatedNetwork{})
		lane := admission.New(load, 1)
		defer lane.Close()
		log := logread.New(&testBackend{}, lane, memory.NewAccount(1<<30), 0)
		// A slow link has small envelopes.
		envelopeSizes, sentSizes := [2]int{32 << 10, 256 << 10}, [2][4]int{}
		var readers sync.WaitGroup
		for kind, envelopeSize := range envelopeSizes {
			for index := range sentSizes[kind] {
				ctx, cancel := (&connection{id: uint64(2*index + kind)}).newLaneContext()
				time.AfterFunc(10*time.Second, cancel)
				readers.Go(func() {
					for ctx.Err() == nil {
						_ = log.RunInLane(ctx, testStoreID, func() (int, error) {
							sentSizes[kind][index] += envelopeSize
							return envelopeSize, nil
						})
						time.Sleep(20 * time.Millisecond)
					}
				})
			}
		}
		readers.Wait()
		require.Greater(t, sentSizes[0][0], sentSizes[1][0]/2)
	})
}

func TestCrowdEndsTheEncodingFromTheCursorOfItsFirstReader(t *testing.T) {
	f := startFixture(t, Config{})
	f.backend.commit(true, f.backend.newRecords(200, 10)...)
	own := f.gateway.acquireFeed(testStoreID)
	defer f.gateway.releaseFeed(own)
	first := &catchUp{connection: &connection{feed: own}, streams: f.gateway.log.Streams.NewReader(own)}
	defer first.streams.Close()
	target := blockstream.Range{StartSeq: 3, EndSeq: 200}
	require.NotNil(t, first.obtainStream(f.ctx, target, false))

	var crowd sync.Once
	f.backend.onRead = func() {
		crowd.Do(func() {
			for range 16 {
				t.Cleanup(f.gateway.log.Streams.NewReader(own).Close)
			}
		})
	}
	require.True(t, first.obtainStream(f.ctx, target, false) == nil)
	const expectedCount = (200 - 3) + (16 - 3)
	require.EqualValues(t, expectedCount, testutil.ToFloat64(f.gateway.metrics.encodedEvents.WithLabelValues("cursor")))
}

func TestBusyNodeEncodesNoShortBacklogForOneDevice(t *testing.T) {
	runWithExhaustedLane(t, 0, func(f *fixture) {
		for f.gateway.scheduler.GetEpochLength() < pacing.TargetEpochLength {
			f.gateway.scheduler.RecordFlush(0, 10*time.Millisecond)
			time.Sleep(10 * time.Millisecond)
		}
		blockCount, _ := f.connectStructured(f.backend.cursors[simulatedBacklogCount-200]).countStructuredMessages()
		require.Zero(f.t, blockCount)
	})
}
