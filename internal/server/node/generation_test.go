package node_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// resetListener records whether a subscription has had an update, and whether it was told to discard its state.
type resetListener struct {
	backend.Listener
	hasUpdate, isReset atomic.Bool
}

func (l *resetListener) OnUpdate(*wire.Update)                             { l.hasUpdate.Store(true) }
func (*resetListener) OnEpoch(eventlog.EpochKey, eventlog.StoreGeneration) {}

func (l *resetListener) OnStatus(err error) {
	if errors.Is(err, backend.ErrPartitionReset) {
		l.isReset.Store(true)
	}
}

func waitUntilSet(c *testcluster.Cluster, flag *atomic.Bool, description string) {
	c.WaitUntil(func(context.Context) error {
		if !flag.Load() {
			return errors.New(description)
		}
		return nil
	})
}

func readLogID(c *testcluster.Cluster, index int) (log eventlog.LogID) {
	c.WaitUntil(func(ctx context.Context) error {
		history, err := c.Node(index).Backend.ReadRestoredHistory(ctx, testStoreID)
		log = eventlog.LogID{StoreID: testStoreID, Generation: history.Generation}
		return err
	})
	return log
}

// reviveEmptyStore skips the operator's command, which waits for all nodes. An old disk can undo that wait.
func reviveEmptyStore(c *testcluster.Cluster, index int) {
	leaders := c.Node(index).Backend
	c.WaitUntil(func(ctx context.Context) error { return leaders.DeleteStore(ctx, testStoreID) })
	c.WaitUntil(func(ctx context.Context) error {
		barrier, err := leaders.StartRequest(ctx, peerwire.NewReadBarrierRequest(0))()
		if err != nil {
			return err
		}
		return leaders.ChangePhase(ctx, testStoreID, &peerwire.HistoryChange{Kind: peerwire.HistoryChange_KIND_REVIVE_STORE, EpochKey: barrier.GetEpochKey()})
	})
	end := &peerwire.RevivalEnd{StoreGeneration: uint64(readLogID(c, index).Generation), HeadHash: eventlog.StartCursor(testStoreID).Hash}
	c.WaitUntil(func(ctx context.Context) error {
		_, err := leaders.StartRequest(ctx, peerwire.NewRevivalEndRequest(testStoreID, end))()
		return err
	})
}

func TestNodeThatMissedARevivalServesNothingOfTheFormerGeneration(t *testing.T) {
	t.Parallel()
	const laggingIndex = 2
	c := testcluster.Start(t, testcluster.Options{PartitionCount: 1, IsInMemory: true})
	appendEvent(c, 0, "removed")
	readAgreedLog(t, c, testStoreID, laggingIndex)
	lagging, former, listener := c.Node(laggingIndex).Backend, readLogID(c, 0), &resetListener{}
	defer lagging.Subscribe(testStoreID, listener)()
	waitUntilSet(c, &listener.hasUpdate, "the subscription has no head")

	c.Isolate(laggingIndex)
	reviveEmptyStore(c, 0)
	appendEvent(c, 0, "new")
	_, err := lagging.ReadLocalBlocks(t.Context(), readLogID(c, 0), 0, 1)
	require.ErrorIs(t, err, backend.ErrUnavailable)

	c.Heal()
	waitUntilSet(c, &listener.isReset, "the subscription continues across the revival")
	require.Equal(t, []string{"new"}, readAgreedLog(t, c, testStoreID, 0, 1, laggingIndex))
	_, err = lagging.ReadBlocks(t.Context(), former, 0, 1)
	require.ErrorIs(t, err, backend.ErrGenerationChanged)
	request := newAppend("late")
	request.StoreGeneration = former.Generation
	c.WaitUntil(func(ctx context.Context) error {
		if _, err = lagging.StartAppend(ctx, testStoreID, request)(); errors.Is(err, backend.ErrGenerationChanged) {
			return nil
		}
		return err
	})
	require.ErrorIs(t, err, backend.ErrGenerationChanged)
}
