package leader

import (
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
