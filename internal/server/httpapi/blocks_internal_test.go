package httpapi

import (
	"bufio"
	"context"
	"fmt"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/admission"
	"github.com/wistera/lineal/internal/server/logread"
)

// changingLog answers each read with its next block, as a log does whose segments change between reads.
type changingLog []eventlog.Block

func (l *changingLog) ReadLogHead(context.Context, eventlog.LogID) (eventlog.Cursor, error) {
	return (*l)[len(*l)-1].End, nil
}

func (l *changingLog) ReadBlocks(context.Context, eventlog.LogID, uint64, int) (blocks []eventlog.Block, _ error) {
	blocks, *l = (*l)[:1], (*l)[1:]
	return blocks, nil
}

// testHistories gives every store the generation 0.
type testHistories struct{ logread.Source }

func (h testHistories) ReadHistory(ctx context.Context, storeID string) (backend.History, error) {
	head, err := h.ReadLogHead(ctx, eventlog.LogID{StoreID: storeID})
	return backend.History{Head: head}, err
}

func newTestLogSource(source logread.Source, controller *admission.Controller, account *memory.Account) logSource {
	return logSource{logread.New(source, controller, account, 1<<20), testHistories{source}, time.Minute}
}

func buildBlock(t *testing.T, clientID string, afterSeq uint64, untilSeq int) eventlog.Block {
	var data []byte
	for index := range untilSeq {
		data = eventlog.AppendRecord(data, &eventlog.Event{ClientID: clientID, ID: fmt.Sprint(index), Type: "noted", Data: []byte("1")})
	}
	block, err := eventlog.NewBlock(eventlog.StartCursor("crew"), data, untilSeq).SliceAfter(afterSeq)
	require.NoError(t, err)
	return block
}

func downloadBlocks(t *testing.T, log changingLog) (ranges [][2]uint64, _ error) {
	account, response := memory.NewAccount(1<<30), httptest.NewRecorder()
	server := &Server{localLog: newTestLogSource(&log, nil, account), memory: addMemoryUses(account)}
	serveError := server.serveBlocks(t.Context(), &exchange{
		server: server, response: response, request: httptest.NewRequestWithContext(t.Context(), "", "/", nil),
		storeID: "crew", query: apiwire.Query{IsLocal: true}, responseMemory: server.memory.responseBodies.NewReservation("crew"),
	})
	for body := bufio.NewReader(response.Body); body.Buffered()+response.Body.Len() > 0; {
		block, err := apiwire.ReadBlock(body, eventlog.MaxPlainSize)
		require.NoError(t, err)
		ranges = append(ranges, [2]uint64{block.Start.Seq, block.End.Seq})
	}
	return ranges, serveError
}

func TestBlockDownloadRepeatsNoEventAfterAMerge(t *testing.T) {
	ranges, err := downloadBlocks(t, changingLog{buildBlock(t, "a", 0, 30), buildBlock(t, "a", 0, 60).Compress(), buildBlock(t, "a", 50, 90)})
	require.NoError(t, err)
	require.Equal(t, [][2]uint64{{0, 30}, {30, 60}, {60, 90}}, ranges)
}

func TestBlockDownloadEndsAtABlockOfAnotherHistory(t *testing.T) {
	ranges, err := downloadBlocks(t, changingLog{buildBlock(t, "a", 0, 30), buildBlock(t, "b", 30, 60)})
	require.ErrorContains(t, err, "does not continue")
	require.Equal(t, [][2]uint64{{0, 30}}, ranges)
}
