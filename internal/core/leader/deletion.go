package leader

import (
	"time"

	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/storage"
)

// executeDeletion checks the conditions of a step together with its proposal, so no other entry of the store lies between the two.
func (s *shard) executeDeletion(now time.Time, added *request, deletion *peerwire.Deletion) {
	owner := added.attachment.partition
	if s.awaitHistory(added, func(now time.Time) { s.executeDeletion(now, added, deletion) }) {
		return
	}
	// A store whose head is damaged can only be deleted without these conditions.
	if deletion.GetStoreGeneration() == 0 && deletion.HeadSeq == nil {
		s.runDeletionStep(now, added, deletion)
		return
	}
	target := s.getStore(owner, added.storeID)
	target.awaitHead(now, added, func(now time.Time) {
		hasUnconfirmedEvent := target.sequencer != nil && target.sequencer.UnconfirmedSize() > 0
		switch generation := deletion.GetStoreGeneration(); {
		case !added.isPending():
		case generation != 0 && generation != uint64(target.getGeneration()),
			deletion.HeadSeq != nil && (deletion.GetHeadSeq() != target.head.Seq || hasUnconfirmedEvent):
			s.answerRequest(added, &peerwire.Response{IsOtherGeneration: true})
		default:
			s.runDeletionStep(now, added, deletion)
		}
	})
}

func (s *shard) runDeletionStep(now time.Time, added *request, deletion *peerwire.Deletion) {
	owner, storeID, ticket := added.attachment.partition, added.storeID, deletion.GetTicket()
	step, phase, isSameTerm := deletion.GetStep(), owner.getPhase(storeID), ticket.GetTerm() == owner.term
	currentTicket := &peerwire.DeletionTicket{Term: owner.term, CancellationCount: owner.cancellationCounts[storeID]}
	hasLaterCancellation := isSameTerm && ticket.GetCancellationCount() != currentTicket.GetCancellationCount()
	isCancelled := phase != storage.PhaseDeleting || hasLaterCancellation
	switch {
	case step == peerwire.Deletion_STEP_PREPARE:
		s.answerRequest(added, &peerwire.Response{DeletionTicket: currentTicket})
	case step == peerwire.Deletion_STEP_BEGIN && hasLaterCancellation,
		step == peerwire.Deletion_STEP_RESUME && isCancelled, step == peerwire.Deletion_STEP_CANCEL && phase != storage.PhaseDeleting:
		// The answer follows the entry that has ended the phase, which may be a deletion.
		open := s.storeEpoch(now, owner)
		open.requests = append(open.requests, added)
	case step == peerwire.Deletion_STEP_RESUME && isSameTerm:
		s.answerRequest(added, &peerwire.Response{DeletionTicket: ticket})
	case step == peerwire.Deletion_STEP_DELETE && ticket != nil && (isCancelled || !isSameTerm),
		step == peerwire.Deletion_STEP_BEGIN && ticket != nil && !isSameTerm && phase != storage.PhaseDeleting,
		step == peerwire.Deletion_STEP_ABORT_REVIVAL && phase != storage.PhaseRestoring:
		s.answerRequest(added, &peerwire.Response{IsOtherGeneration: true})
	case step == peerwire.Deletion_STEP_CANCEL:
		owner.cancellationCounts[storeID]++
		open := s.setPhase(now, owner, storeID, storage.PhaseOpen)
		open.requests = append(open.requests, added)
		if target := owner.stores[storeID]; target != nil {
			s.proposeCommits(now, target, target.heldCommits)
			target.heldCommits = nil
		}
	// An unfinished revival has no events of clients to upload.
	case step == peerwire.Deletion_STEP_BEGIN && phase != storage.PhaseRestoring, step == peerwire.Deletion_STEP_RESUME:
		added.heldResponse = &peerwire.Response{DeletionTicket: currentTicket}
		open := s.setPhase(now, owner, storeID, storage.PhaseDeleting)
		open.requests = append(open.requests, added)
	default:
		if s.queueDeletion(now, owner, storeID); phase != storage.PhaseOpen {
			s.setPhase(now, owner, storeID, storage.PhaseOpen)
		}
	}
}

// closeDeletedStore also ends a deletion that has begun too late, or whose last entry a former leader has not committed.
func (s *shard) closeDeletedStore(now time.Time, owner *partition, storeID string) {
	if deleted := owner.stores[storeID]; deleted != nil {
		s.removeStore(deleted)
		s.refuseSubscriptions(deleted)
	}
	if s.refuseRequests(owner, storeID); owner.getPhase(storeID) == storage.PhaseDeleting {
		s.setPhase(now, owner, storeID, storage.PhaseOpen)
	}
}
