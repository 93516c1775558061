package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/gateway"
	"github.com/wistera/lineal/internal/server/gateway/admission"
)

// slowBackend commits no append before it has got appendCount.
type slowBackend struct {
	backend.Backend
	appendCount int
	startTimes  []time.Time
	isComplete  chan struct{}
}

func (b *slowBackend) StartAppend(context.Context, string, sequencer.AppendRequest) func() (sequencer.AppendResult, error) {
	if b.startTimes = append(b.startTimes, time.Now()); len(b.startTimes) == b.appendCount {
		close(b.isComplete)
	}
	return func() (sequencer.AppendResult, error) {
		<-b.isComplete
		return sequencer.AppendResult{Status: sequencer.AppendCommitted}, nil
	}
}

func TestImportedBlocksPassTheWindowOfLargePushes(t *testing.T) {
	target := &slowBackend{appendCount: 2, isComplete: make(chan struct{})}
	server := New(Config{Backend: target, BackendTimeout: time.Minute, Gateway: gateway.New(nil, gateway.Config{})})
	start := eventlog.StartCursor("store")
	var body []byte
	for index, cursor := 0, start; index < target.appendCount; index++ {
		event := eventlog.Event{ClientID: "importer", ID: fmt.Sprint(index), Type: "note", Data: bytes.Repeat([]byte("1"), admission.PushWindowSize)}
		block := eventlog.NewBlock(cursor, eventlog.AppendRecord(nil, &event), 1)
		body, cursor = apiwire.AppendBlock(body, block), block.End
	}
	pipeline, startTime := &blockImport{Server: server, storeID: "store", head: start, maxBlockSize: apiwire.MaxImportBlockSize}, time.Now()
	require.NoError(t, pipeline.importBlocks(t.Context(), bufio.NewReader(bytes.NewReader(body))))
	require.GreaterOrEqual(t, target.startTimes[1].Sub(startTime), admission.GetHoldTimeout(admission.PushWindowSize))
}
