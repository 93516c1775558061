package httpapi_test

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

const importPath = "/v1/stores/crew/import"

// buildBlocks splits events, which start a store, into blocks of blockEventCount.
func buildBlocks(events []eventlog.Event, blockEventCount int) (blocks []eventlog.Block) {
	cursor := eventlog.StartCursor(storeID)
	for chunk := range slices.Chunk(events, blockEventCount) {
		var records []byte
		for index := range chunk {
			records = eventlog.AppendRecord(records, &chunk[index])
		}
		block := eventlog.NewBlock(cursor, records, len(chunk))
		blocks, cursor = append(blocks, block.Compress()), block.End
	}
	return blocks
}

func encodeBlocks(blocks ...eventlog.Block) string {
	var body []byte
	for _, block := range blocks {
		body = apiwire.AppendBlock(body, block)
	}
	return string(body)
}

func TestImportResumes(t *testing.T) {
	f := startFaultFreeFixture(t, 3, nil)
	events := generateEvents(3000)
	require.NoError(t, f.importEvents(0, events[:700]))
	// A retry may cut its blocks elsewhere than the first attempt.
	retried := f.send(http.MethodPost, importPath, encodeBlocks(buildBlocks(events[:1500], 30)...))
	require.Equal(t, http.StatusOK, retried.status, retried.body)
	require.NoError(t, f.importEvents(0, events[:2000]))
	require.NoError(t, f.importEvents(0, events[:900]))
	require.NoError(t, f.importEvents(1900, events[1900:]))
	requireEvents(t, events, f.readBlocks(f.client, apiwire.Query{}))

	results, err := f.client.Push(f.ctx, storeID, apiwire.Push{ClientID: events[9].ClientID, Events: events[9:10]})
	require.NoError(t, err)
	assert.Equal(t, []apiwire.PushResult{{ID: events[9].ID, Seq: 10, IsDuplicate: true}}, results)
}

// A delayed attempt can overlap its retry.
func TestConcurrentEqualImportsSucceed(t *testing.T) {
	f := startFaultFreeFixture(t, 3, nil)
	events := generateEvents(8000)
	var importers errgroup.Group
	for range 2 {
		importers.Go(func() error { return f.importEvents(0, events) })
	}
	require.NoError(t, importers.Wait())
	requireEvents(t, events, f.readBlocks(f.client, apiwire.Query{}))
}

func TestImportSurvivesLeaderFailure(t *testing.T) {
	f := startFixture(t, 3, nil)
	events, leaderIndex := generateEvents(40_000), f.FindLeader(storeID)
	var importer errgroup.Group
	importer.Go(func() error { return f.importEvents(0, events) })
	_, err := f.client.ReadPage(f.ctx, storeID, apiwire.Query{Limit: 1, Wait: apiwire.MaxWait})
	require.NoError(t, err)
	f.Stop(leaderIndex)
	require.NoError(t, importer.Wait())
	requireEvents(t, events, f.readBlocks(f.client, apiwire.Query{}))
}

func TestImportRefusals(t *testing.T) {
	f := startFixture(t, 1, nil)
	events := generateEvents(30)
	blocks := buildBlocks(events, 10)
	require.NoError(t, f.importEvents(0, events[:10]))
	changeSecondBlock := func(change func(*eventlog.Event)) string {
		changed := slices.Clone(events)
		change(&changed[15])
		return encodeBlocks(buildBlocks(changed, 10)[1])
	}
	wrongHash, wrongCount, oversized := blocks[1], blocks[1], blocks[1]
	wrongHash.End.Hash++
	wrongCount.End.Seq++
	oversized.PlainSize = apiwire.MaxImportBlockSize + 1
	for _, body := range []string{
		"\x03not a block", encodeBlocks(blocks[1])[:50], encodeBlocks(wrongHash), encodeBlocks(wrongCount), encodeBlocks(blocks[0], blocks[2]),
		changeSecondBlock(func(event *eventlog.Event) { event.Data = []byte("{") }),
		changeSecondBlock(func(event *eventlog.Event) { event.Data = nil }),
		changeSecondBlock(func(event *eventlog.Event) { *event = events[14] }),
	} {
		f.requireError(f.send(http.MethodPost, importPath, body), http.StatusBadRequest, wire.CodeInvalidRequest)
	}
	f.requireError(f.send(http.MethodPost, importPath, encodeBlocks(oversized)), http.StatusRequestEntityTooLarge, wire.CodeTooLarge)
	f.requireError(f.send(http.MethodPost, importPath, changeSecondBlock(func(event *eventlog.Event) { *event = events[2] })), http.StatusConflict, wire.CodeEventIDConflict)
	for _, body := range []string{encodeBlocks(blocks[2]), encodeBlocks(buildBlocks(events[1:], 5)...), encodeBlocks(buildBlocks(events[1:], 15)...)} {
		f.requireError(f.send(http.MethodPost, importPath, body), http.StatusConflict, wire.CodeHistoryMismatch)
	}
	for _, other := range [][]eventlog.Event{events[1:], events[1:5]} {
		assert.ErrorIs(t, f.importEvents(0, other), eventlog.ErrHistoryMismatch)
	}
	requireEvents(t, events[:10], f.readPages(apiwire.Query{}))
}
