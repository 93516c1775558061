package gateway

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/logread/blockstream"
)

func TestFetchedStreamIsUsedOnlyIfItIsOfTheSameHistory(t *testing.T) {
	f, target := startFixture(t, Config{}), blockstream.Range{EndSeq: 160}
	records := f.backend.newRecords(200, 10)
	f.backend.commit(true, records...)
	own := f.gateway.acquireFeed(testStoreID)
	defer f.gateway.releaseFeed(own)

	for isSameHistory, ownerRecords := range map[bool][][]byte{true: records, false: f.backend.newRecords(200, 10)} {
		ownerBackend := &testBackend{blockEventCount: f.backend.blockEventCount, cursors: []eventlog.Cursor{startCursor}}
		ownerBackend.commit(true, ownerRecords...)
		owner := New(ownerBackend, Config{})
		defer owner.Close()
		f.gateway.config.FetchStream = func(_ context.Context, storeID string, target blockstream.Range) ([]byte, error) {
			return owner.ExportStream(storeID, target)
		}
		ownerFeed := owner.acquireFeed(testStoreID)
		require.Nil(t, own.fetchStream(f.ctx, target), "the owner has no reader")
		defer owner.log.Streams.NewReader(ownerFeed).Close()
		require.Equal(t, isSameHistory, own.fetchStream(f.ctx, target) != nil)
	}
}
