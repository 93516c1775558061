package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/gateway"
)

// slowBackend commits no append before it has got appendCount.
type slowBackend struct {
	backend.Backend
	appendCount int
	startTimes  []time.Time
	isComplete  chan struct{}
}

func (*slowBackend) FindLeaderID(string) uint64 { return 1 }

func (b *slowBackend) StartAppend(context.Context, string, sequencer.AppendRequest) func() (sequencer.AppendResult, error) {
	if b.startTimes = append(b.startTimes, time.Now()); len(b.startTimes) == b.appendCount {
		close(b.isComplete)
	}
	return func() (sequencer.AppendResult, error) {
		<-b.isComplete
		return sequencer.AppendResult{Status: sequencer.AppendCommitted}, nil
	}
}

func encodeImportBody(blockCount, dataSize int) *bufio.Reader {
	var body []byte
	for index, cursor := 0, eventlog.StartCursor("store"); index < blockCount; index++ {
		event := eventlog.Event{ClientID: "importer", ID: fmt.Sprint(index), Type: "note", Data: bytes.Repeat([]byte("1"), dataSize)}
		block := eventlog.NewBlock(cursor, eventlog.AppendRecord(nil, &event), 1)
		body, cursor = apiwire.AppendBlock(body, block), block.End
	}
	return bufio.NewReader(bytes.NewReader(body))
}

func TestImportedBlocksPassAdmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target := &slowBackend{appendCount: 2, isComplete: make(chan struct{})}
		server := New(Config{Backend: target, BackendTimeout: time.Minute, Gateway: gateway.New(target, gateway.Config{})})
		defer server.config.Gateway.Close()
		start, body := eventlog.StartCursor("store"), encodeImportBody(target.appendCount, 512<<10)
		pipeline, startTime := &blockImport{Server: server, LogID: eventlog.LogID{StoreID: "store"}, head: start, maxBlockSize: apiwire.MaxImportBlockSize}, time.Now()
		require.NoError(t, pipeline.importBlocks(t.Context(), body))
		require.GreaterOrEqual(t, target.startTimes[1].Sub(startTime), time.Second, "without a receipt, the first block holds its leader's window")
	})
}

// callbackBackend commits each append after it has called onAppend.
type callbackBackend struct {
	backend.Backend
	onAppend func(endSeq uint64)
}

func (callbackBackend) FindLeaderID(string) uint64 { return 1 }

func (b callbackBackend) StartAppend(_ context.Context, _ string, request sequencer.AppendRequest) func() (sequencer.AppendResult, error) {
	b.onAppend(request.Import.End.Seq)
	request.OnReceipt(sequencer.ReceiptCommitted)
	return func() (sequencer.AppendResult, error) {
		return sequencer.AppendResult{Status: sequencer.AppendCommitted}, nil
	}
}

const smallBlockSize, smallBlockCount = 20 << 10, 80

// importSmallBlocks imports smallBlockCount blocks of one event each, with memory from use.
func importSmallBlocks(ctx context.Context, use *memory.Use, onAppend func(endSeq uint64)) error {
	server := New(Config{Backend: callbackBackend{onAppend: onAppend}, BackendTimeout: time.Minute, Gateway: gateway.New(callbackBackend{}, gateway.Config{})})
	defer server.config.Gateway.Close()
	reservation := use.NewReservation("store")
	defer reservation.Release()
	pipeline := &blockImport{Server: server, LogID: eventlog.LogID{StoreID: "store"}, head: eventlog.StartCursor("store"), maxBlockSize: apiwire.MaxImportBlockSize, reservation: &reservation}
	return pipeline.importBlocks(ctx, encodeImportBody(smallBlockCount, smallBlockSize))
}

// repeatingBackend executes the append of one block in repetitionPeriod only when its caller waits, as after a refusal.
type repeatingBackend struct {
	callbackBackend
	headSeq     uint64
	appendCount int
}

func (b *repeatingBackend) StartAppend(_ context.Context, _ string, request sequencer.AppendRequest) func() (sequencer.AppendResult, error) {
	b.appendCount++
	request.OnReceipt(sequencer.ReceiptCommitted)
	execute := sync.OnceValues(func() (sequencer.AppendResult, error) {
		if request.Import.Start.Seq != b.headSeq {
			return sequencer.AppendResult{Status: sequencer.AppendBaseUnknown}, nil
		}
		b.headSeq = request.Import.End.Seq
		return sequencer.AppendResult{Status: sequencer.AppendCommitted}, nil
	})
	if request.Import.End.Seq%repetitionPeriod != 0 {
		_, _ = execute()
	}
	return execute
}

const repetitionPeriod = 30

func TestImportContinuesAfterARepeatedBlock(t *testing.T) {
	target := &repeatingBackend{}
	server := New(Config{Backend: target, BackendTimeout: time.Minute, Gateway: gateway.New(target, gateway.Config{})})
	defer server.config.Gateway.Close()
	pipeline := &blockImport{Server: server, LogID: eventlog.LogID{StoreID: "store"}, head: eventlog.StartCursor("store"), maxBlockSize: apiwire.MaxImportBlockSize}
	require.NoError(t, pipeline.importBlocks(t.Context(), encodeImportBody(smallBlockCount, 10)))
	require.EqualValues(t, smallBlockCount, target.headSeq)
	require.LessOrEqual(t, target.appendCount, smallBlockCount+smallBlockCount/repetitionPeriod*(importWindowCount+1), "the window must be in order again")
}

func TestImportShrinksToItsCurrentShare(t *testing.T) {
	const accountSize = 100 * smallBlockSize
	use := memory.NewAccount(accountSize).AddUse("request_bodies", 1)
	second, third := use.NewReservation("second"), use.NewReservation("third")
	require.NoError(t, importSmallBlocks(t.Context(), use, func(endSeq uint64) {
		switch endSeq {
		case smallBlockCount / 4:
			second.Resize(accountSize / 3)
			require.ErrorIs(t, third.GrowTo(2*smallBlockSize), memory.ErrExhausted)
		case smallBlockCount * 3 / 4:
			require.NoError(t, third.GrowTo(2*smallBlockSize))
		}
	}))
}

func TestImportWaitsForTheMemoryOfABlock(t *testing.T) {
	const accountSize = 100 * smallBlockSize
	for holdDuration, expected := range map[time.Duration]error{importMemoryTimeout / 2: nil, 2 * importMemoryTimeout: memory.ErrExhausted} {
		synctest.Test(t, func(t *testing.T) {
			use := memory.NewAccount(accountSize).AddUse("request_bodies", 1)
			other := use.NewReservation("other")
			other.Resize(accountSize / 2)
			defer time.AfterFunc(holdDuration, other.Release).Stop()
			require.ErrorIs(t, importSmallBlocks(t.Context(), use, func(uint64) {}), expected)
		})
	}
}
