package httpapi

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/backend"
	"github.com/wistera/lineal/internal/eventlog"
	"github.com/wistera/lineal/internal/httpapi/apiwire"
	"github.com/wistera/lineal/internal/sequencer"
	"github.com/wistera/lineal/internal/wire"
)

// deposedBackend rejects appends at leaderSeq, while the store's head is at seq 5.
type deposedBackend struct {
	backend.Backend
	leaderSeq uint64
}

func (b *deposedBackend) ReadHead(context.Context, string) (eventlog.Cursor, error) {
	return eventlog.Cursor{Seq: 5}, nil
}

func (b *deposedBackend) StartAppend(context.Context, string, sequencer.AppendRequest) func() (sequencer.AppendResult, error) {
	return func() (sequencer.AppendResult, error) {
		return sequencer.AppendResult{Status: sequencer.AppendServerAhead, HeadSeq: b.leaderSeq}, nil
	}
}

func TestRejectionByDeposedLeaderIsNotReported(t *testing.T) {
	cluster, push := &deposedBackend{leaderSeq: 4}, &pendingPush{storeID: "store"}
	server := &Server{config: Config{Backend: cluster}}
	require.NoError(t, server.appendNewEvents(t.Context(), push), "the push is submitted again")
	require.ErrorIs(t, server.appendNewEvents(t.Context(), push), backend.ErrUnavailable)

	cluster.leaderSeq = 5
	var rejection *apiwire.Error
	require.ErrorAs(t, server.appendNewEvents(t.Context(), push), &rejection)
	require.Equal(t, wire.CodeServerAhead, rejection.Code)
}
