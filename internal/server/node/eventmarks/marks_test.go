package eventmarks_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/node/eventmarks"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
)

func TestMarkFailsIfTheGenerationChangesDuringItsRequest(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{NodeCount: 1, PartitionCount: 1, IsInMemory: true})
	leaders := c.Node(0).Backend.Client
	c.WaitUntil(func(ctx context.Context) error {
		records := eventlog.AppendRecord(nil, &eventlog.Event{ClientID: "c", ID: "1", Type: "t", Data: []byte("1")})
		result, err := leaders.StartAppend(ctx, "crew", sequencer.AppendRequest{Records: records})()
		if err == nil && result.HeadSeq != 1 {
			err = fmt.Errorf("the append has the result %+v", result)
		}
		return err
	})
	current, err := placement.NewInitialMap([]placement.Node{{ID: 1, PeerAddress: "node-1:1"}}, 1, 1)
	require.NoError(t, err)
	env := &nodeenv.Environment{Health: nodeenv.NewHealthState(), Logger: slog.New(slog.DiscardHandler)}
	env.Placement.Store(current)
	marks := eventmarks.NewWithListHook(env, leaders, func(ctx context.Context) error {
		return leaders.ChangePhase(ctx, "crew", &peerwire.HistoryChange{Kind: peerwire.HistoryChange_KIND_ACCEPT_LOSS})
	})

	c.WaitUntil(func(ctx context.Context) error {
		if err = marks.MarkEvent(ctx, eventmarks.Mark{StoreID: "crew", Seq: 1}); errors.Is(err, backend.ErrUnavailable) {
			return err
		}
		return nil
	})
	var refusal *apiwire.Error
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, apiwire.CodeStateChanged, refusal.Code)
}
