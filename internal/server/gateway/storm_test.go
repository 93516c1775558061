package gateway

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/pacing"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/admission"
	"github.com/wistera/lineal/internal/server/logread"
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

func TestSlowLinksPassFastOnesInBusyLane(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// With one core, the budget does not depend on the machine.
		load := scheduler.New()
		defer load.Close()
		load.SetPeers(saturatedNetwork{})
		lane := admission.New(load, 1)
		defer lane.Close()
		log := logread.New(&testBackend{}, lane, memory.NewAccount(1<<30), 0)
		// Each link takes 100 ms for an envelope. With equal shares, a slow one would send 4.
		const duration, envelopeDuration = 10 * time.Second, 100 * time.Millisecond
		envelopeSizes, sentCounts := [2]int{32 << 10, 256 << 10}, [2][]int{make([]int, 4), make([]int, 60)}
		var readers sync.WaitGroup
		for kind, envelopeSize := range envelopeSizes {
			for index := range sentCounts[kind] {
				u := &catchUp{connection: &connection{id: uint64(1 + 2*index + kind)}}
				ctx, cancel := u.connection.newLaneContext()
				time.AfterFunc(duration, cancel)
				readers.Go(func() {
					for seq := uint64(1); log.RunInLane(u.chooseLaneShare(ctx), testStoreID, func() (int, error) { return envelopeSize, ctx.Err() }) == nil; seq++ {
						u.window.RecordSend(time.Now(), seq, envelopeSize)
						time.Sleep(envelopeDuration)
						u.window.RecordProgress(time.Now(), seq)
						sentCounts[kind][index]++
					}
				})
			}
		}
		readers.Wait()
		require.Greater(t, sentCounts[0][0], int(duration/envelopeDuration)/4)
		require.Greater(t, sentCounts[1][0], 1)
	})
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
