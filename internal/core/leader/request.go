package leader

import (
	"slices"
	"time"

	"github.com/wistera/lineal/internal/base/ordered"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const overloadMessage = "the leader has too many unconfirmed events for this store"

// UploadBacklogMessage answers an append that Config.ChargeUpload has refused. It was not processed, and may be repeated.
const UploadBacklogMessage = "the store grows faster than the archive takes its events"

// request is an append, a read of the head or a deletion that awaits its answer.
type request struct {
	id         uint64
	attachment *attachment
	storeID    string
	isRestore  bool
	// passesDamage lets the request continue without the head of its store.
	passesDamage bool
	// origin identifies an append to its Sequencer. Its NodeID is 0, so that the end
	// of a node's subscription does not withdraw that node's appends.
	origin sequencer.Origin
	// heldResponse is the answer to an append that waits among the reads, or to a request that waits for its entry.
	heldResponse *peerwire.Response
}

func (r *request) isPending() bool { return r.attachment.requests[r.id] == r }

// readBatch holds the reads that share one round of confirmation by a majority.
type readBatch struct {
	id       uint64
	requests []*request
}

func (s *shard) executeRequest(now time.Time, attached *attachment, id uint64, message *peerwire.Request) {
	owner := attached.partition
	if owner.isClosing() {
		// The request is not counted, so its relay repeats it after the detachment.
		return
	}
	attached.requestCount++
	added := &request{id: id, attachment: attached, storeID: message.GetStoreId(), isRestore: message.GetIsRestore(), passesDamage: message.GetPassesDamage()}
	attached.requests[id], attached.session.requests[id] = added, added
	switch body := message.GetBody().(type) {
	case *peerwire.Request_Append:
		s.executeAppend(now, added, body.Append)
	case *peerwire.Request_ReadHead:
		s.queueRead(added)
	case *peerwire.Request_DeleteStore:
		s.executeDeletion(now, added, body.DeleteStore)
	case *peerwire.Request_EndRevival:
		s.endRevival(now, added, body.EndRevival)
	case *peerwire.Request_ChangeHistory:
		s.changeHistory(now, added, body.ChangeHistory)
	}
}

func (s *shard) executeAppend(now time.Time, added *request, message *peerwire.Append) {
	target := s.getStore(added.attachment.partition, added.storeID)
	// The requester repeats this append, unless it has a turn, for which others wait.
	if !s.chargeUpload(target, eventlog.DecodeKey(message.GetRecords()).ClientID, measureAppend(message), message.GetTurn() == "") {
		result := sequencer.AppendResult{Status: sequencer.AppendUnavailable, Message: UploadBacklogMessage}
		s.answerRequest(added, &peerwire.Response{AppendResult: peerwire.EncodeAppendResult(result)})
		return
	}
	if !s.admitAppend(now, target, message) {
		result := sequencer.AppendResult{Status: sequencer.AppendUnavailable, Message: overloadMessage}
		s.answerRequest(added, &peerwire.Response{AppendResult: peerwire.EncodeAppendResult(result)})
		return
	}
	target.awaitHead(now, added, func(now time.Time) {
		switch cutSeq, isCut := target.partition.history.FindCut(target.id, target.head.Seq); {
		case !added.isPending():
		case target.partition.isRestoring(target.id) && (!message.GetIsRestore() || message.GetStoreGeneration() == 0):
			s.answerRequest(added, &peerwire.Response{IsStoreDeleted: true})
		case message.GetStoreGeneration() != 0 && message.GetStoreGeneration() != uint64(target.getGeneration()):
			s.answerRequest(added, &peerwire.Response{IsOtherGeneration: true})
		case len(message.GetSummary()) > 0:
			s.queueSummary(now, added, target, message)
		case isCut && message.GetChecksCut() && message.GetBaseSeq() > cutSeq:
			s.answerAppend(added, sequencer.AppendResult{Status: sequencer.AppendBaseBeyondCut, HeadSeq: cutSeq})
		default:
			added.origin.ID = s.newID()
			target.partition.appends[added.origin.ID] = added
			request := message.Decode()
			s.setImportTimes(now, &request)
			if request.StoreRefusal = s.findRefusal(target, message.GetIsRestore()); s.usesOutdatedSchemas(message.GetMapVersion()) {
				request.StoreRefusal = outdatedSchemaRefusal
			}
			if request.StoreRefusal.Code == "" && !request.IsLookup {
				s.prepareWrite(now, target, message)
			}
			s.startSequencer(target).Append(now, added.origin, request)
		}
	})
}

// answerAppend holds an answer that rests on what the log lacks until a majority has
// confirmed the term after the request arrived. A deposed leader lacks its successor's
// events and tombstones, and would reject the retry of a committed event.
func (s *shard) answerAppend(answered *request, result sequencer.AppendResult) {
	response := &peerwire.Response{AppendResult: peerwire.EncodeAppendResult(result)}
	if result.Status == sequencer.AppendDuplicate {
		response.StoreGeneration = uint64(answered.attachment.partition.stores[answered.storeID].getGeneration())
	}
	isReadOfLog := result.Status == sequencer.AppendServerAhead || result.Status == sequencer.AppendBaseUnknown || result.Status == sequencer.AppendDuplicate
	if isReadOfLog && answered.origin.ID > answered.attachment.partition.confirmedID {
		answered.heldResponse = response
		s.queueRead(answered)
	} else {
		s.answerRequest(answered, response)
	}
}

func (s *shard) removeRequest(removed *request) {
	attached := removed.attachment
	delete(attached.requests, removed.id)
	attached.session.removeRequest(removed.id)
	delete(attached.partition.appends, removed.origin.ID)
}

func (s *shard) answerRequest(answered *request, response *peerwire.Response) {
	s.removeRequest(answered)
	s.send(answered.attachment.session, &peerwire.LeaderMessage{Id: answered.id, Body: &peerwire.LeaderMessage_Response{Response: response}})
}

func (s *shard) withdrawRequest(withdrawn *request) {
	s.removeRequest(withdrawn)
	if target := withdrawn.attachment.partition.stores[withdrawn.storeID]; target != nil && withdrawn.origin.ID != 0 {
		s.disconnectOrigin(target, withdrawn.origin)
	}
}

// refuseRequests answers every request for a deleted store, deletions included.
func (s *shard) refuseRequests(owner *partition, storeID string) {
	for _, attached := range owner.attachments {
		for _, pending := range ordered.ListValues(attached.requests) {
			if pending.storeID == storeID {
				s.answerRequest(pending, &peerwire.Response{IsStoreDeleted: true})
			}
		}
	}
}

// queueRead leaves read unanswered in a closing term, so that its relay repeats it.
func (s *shard) queueRead(read *request) {
	owner := read.attachment.partition
	owner.unstartedReads = append(owner.unstartedReads, read)
	s.markPartitionDirty(owner)
}

func (l *Leader) startReads(owner *partition) {
	if len(owner.unstartedReads) > 0 {
		batch := readBatch{id: owner.shard.newID(), requests: owner.unstartedReads}
		owner.reads, owner.unstartedReads = append(owner.reads, batch), nil
		l.config.Cluster.StartRead(owner.id, batch.id)
	}
}

// CompleteRead answers the reads of readID and, since they began before it, all earlier ones.
func (l *Leader) CompleteRead(partition, readID uint64) {
	owner := l.partitions[partition]
	if owner == nil {
		return
	}
	for len(owner.reads) > 0 && owner.reads[0].id <= readID {
		requests := owner.reads[0].requests
		owner.reads = slices.Delete(owner.reads, 0, 1)
		for _, read := range requests {
			if !read.isPending() {
				continue
			}
			if read.heldResponse != nil {
				owner.shard.answerRequest(read, read.heldResponse)
			} else {
				owner.shard.answerHeadRead(owner, read)
			}
		}
	}
}

func (s *shard) answerHeadRead(owner *partition, read *request) {
	if target := s.getStore(owner, read.storeID); !target.hasHead {
		target.headWaiters = append(target.headWaiters, headWaiter{read, func(time.Time) { s.answerHeadRead(owner, read) }})
	} else if read.isPending() && owner.isRestoring(target.id) && !read.isRestore {
		s.answerRequest(read, &peerwire.Response{IsStoreDeleted: true})
	} else if read.isPending() {
		key := owner.history.Key
		response := &peerwire.Response{HeadSeq: target.head.Seq, HeadHash: target.head.Hash, AppliedTerm: owner.term, AppliedIndex: owner.appliedIndex, EpochKey: key[:]}
		response.StoreGeneration = uint64(target.getGeneration())
		if cutSeq, isCut := owner.history.FindCut(target.id, target.head.Seq); isCut {
			response.CutSeq = new(cutSeq)
		}
		s.answerRequest(read, response)
	}
}
