package leader

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/storage"
)

func newDeletionRequest(deletion *peerwire.Deletion) *peerwire.Request {
	return &peerwire.Request{StoreId: "a", Body: &peerwire.Request_DeleteStore{DeleteStore: deletion}}
}

func (m *historyModel) isCommitted(requestID uint64) bool {
	return m.responses[requestID].GetAppendResult() != nil && m.responses[requestID].GetAppendResult().Decode().Status == sequencer.AppendCommitted
}

func (m *historyModel) waitForResponse(requestID uint64) {
	for stepCount := 0; m.responses[requestID] == nil; stepCount++ {
		require.Less(m.t, stepCount, 1000)
		m.advance()
	}
}

func TestDeletionOfAnEmptyStoreLosesNoConcurrentPush(t *testing.T) {
	for seed := range uint64(100) {
		m := newHistoryModel(t, seed)
		pushID := m.submit(m.newPush("a", 0))
		for range seed % 20 {
			m.advance()
		}
		isDeleted := m.call(newDeletionRequest(&peerwire.Deletion{HeadSeq: new(uint64(0))})).GetIsStoreDeleted()
		m.waitForResponse(pushID)
		require.NotEqual(t, isDeleted, m.isCommitted(pushID), "seed %d", seed)
	}
}

func TestCancelledDeletionKeepsPushesAndInvalidatesItsTicket(t *testing.T) {
	for seed := range uint64(100) {
		m := newHistoryModel(t, seed)
		beginDeletion := func() *peerwire.DeletionTicket {
			return m.call(newDeletionRequest(&peerwire.Deletion{Step: peerwire.Deletion_STEP_BEGIN})).GetDeletionTicket()
		}
		m.call(m.newPush("a", 0))
		pushID := m.submit(m.newPush("a", 0))
		for range seed % 10 {
			m.advance()
		}
		cancelled := beginDeletion()
		m.call(newDeletionRequest(&peerwire.Deletion{Step: peerwire.Deletion_STEP_CANCEL}))
		m.waitForResponse(pushID)
		pushID = m.submit(m.newPush("a", 0))
		m.waitForResponse(pushID)
		require.True(t, m.isCommitted(pushID), "seed %d", seed)

		ofFormerTerm := beginDeletion()
		require.True(t, m.call(newDeletionRequest(&peerwire.Deletion{Ticket: cancelled})).GetIsOtherGeneration())
		m.restart(len(m.log), 1)
		require.True(t, m.call(newDeletionRequest(&peerwire.Deletion{Ticket: ofFormerTerm})).GetIsOtherGeneration())
		require.True(t, m.call(newDeletionRequest(&peerwire.Deletion{Ticket: beginDeletion()})).GetIsStoreDeleted())

		// The leader crashes before it commits the end of the phase.
		m.restart(len(m.log), 1)
		require.True(t, m.call(peerwire.NewReadHeadRequest("a")).GetIsStoreDeleted())
		require.Equal(t, storage.PhaseOpen, m.partitions[0].getPhase("a"))
	}
}

func TestDeletionResumesUnlessItsStoreWasOpened(t *testing.T) {
	m := newHistoryModel(t, 1)
	runStep := func(storeID string, step peerwire.Deletion_Step, ticket *peerwire.DeletionTicket) *peerwire.DeletionTicket {
		request := newDeletionRequest(&peerwire.Deletion{Step: step, Ticket: ticket})
		request.StoreId = storeID
		return m.call(request).GetDeletionTicket()
	}
	cancelled, kept := runStep("b", peerwire.Deletion_STEP_BEGIN, nil), runStep("a", peerwire.Deletion_STEP_BEGIN, nil)
	runStep("b", peerwire.Deletion_STEP_CANCEL, nil)
	require.Nil(t, runStep("b", peerwire.Deletion_STEP_RESUME, cancelled))
	require.NotNil(t, runStep("a", peerwire.Deletion_STEP_RESUME, kept))
	m.restart(len(m.log), 1)
	require.Nil(t, runStep("b", peerwire.Deletion_STEP_RESUME, cancelled))
	require.Equal(t, storage.PhaseOpen, m.partitions[0].getPhase("b"))
	require.True(t, m.call(newDeletionRequest(&peerwire.Deletion{Ticket: runStep("a", peerwire.Deletion_STEP_RESUME, kept)})).GetIsStoreDeleted())
}

func TestRevivalEndsEitherWithARestoreIDOrAborted(t *testing.T) {
	abortedCount := 0
	for seed := range uint64(40) {
		m := newHistoryModel(t, seed)
		m.call(peerwire.NewDeleteStoreRequest("a"))
		owner := m.partitions[0]
		m.call(peerwire.NewReadHeadRequest("b"))
		m.call(peerwire.NewHistoryRequest("a", &peerwire.HistoryChange{Kind: peerwire.HistoryChange_KIND_REVIVE_STORE, EpochKey: slices.Clone(owner.history.Key[:])}))
		state, err := m.db.ReadStore(0, "a")
		require.NoError(t, err)
		requests := []*peerwire.Request{
			peerwire.NewRevivalEndRequest("a", &peerwire.RevivalEnd{StoreGeneration: uint64(state.Generation), HeadHash: state.Hash}),
			newDeletionRequest(&peerwire.Deletion{Step: peerwire.Deletion_STEP_ABORT_REVIVAL, StoreGeneration: uint64(state.Generation), HeadSeq: new(uint64(0))}),
		}
		var requestIDs [2]uint64
		requestIDs[seed%2] = m.submit(requests[seed%2])
		for range seed / 2 {
			m.advance()
		}
		requestIDs[1-seed%2] = m.submit(requests[1-seed%2])
		m.waitForResponse(requestIDs[0])
		m.waitForResponse(requestIDs[1])
		isAborted := m.responses[requestIDs[0]].GetIsStoreDeleted()
		m.change(peerwire.HistoryChange_KIND_ACCEPT_LOSS)
		state, err = m.db.ReadStore(0, "a")
		require.NoError(t, err)
		history, err := m.db.ReadHistory(0)
		require.NoError(t, err)
		require.Equal(t, isAborted, state.IsDeleted, "seed %d", seed)
		if isAborted {
			abortedCount++
		} else {
			require.NotZero(t, history.RestoreIDs["a"], "seed %d", seed)
		}
	}
	require.True(t, abortedCount > 0 && abortedCount < 40, "%d aborted revivals", abortedCount)
}
