package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/admission"
)

// pushMemoryFactor is the peak memory of a push as a multiple of its body: the
// body in a buffer of up to twice its size, and the records, singly and joined.
const pushMemoryFactor = 4

// pushElementSize is the peak memory of a short conflict key, or of one member of an event.
const pushElementSize = 64

// refusalRetryDelay is the Retry-After of a refusal that may need an operator.
const refusalRetryDelay = 3 * time.Second

// pushAdmissionTimeout leaves most of a push's timeout for its commit.
const pushAdmissionTimeout = 2 * time.Second

var errNotAdmitted = fmt.Errorf("the store's pushes exceed its share of its leader's capacity: %w", errOverloaded)

// pendingPush is a push whose events get their results in one or more appends.
type pendingPush struct {
	storeID, clientID string
	exchange          *exchange
	// size is that of records, in bytes.
	size    int
	request sequencer.AppendRequest
	records []eventlog.Record
	results []apiwire.PushResult
	// newIndexes lists the events without a result.
	newIndexes []int
	// rateErr is not nil if the push exceeds a rate, and so may commit only with its turn.
	rateErr error
}

func (s *Server) servePush(ctx context.Context, current *exchange) error {
	push, err := readPush(current.request, &current.requestMemory)
	if err != nil {
		return err
	}
	arrivalTime := time.Now()
	if err := current.grant.CheckWrite(current.storeID, push.ClientID); err != nil {
		return err
	}
	pending, size := newPendingPush(current.storeID, &push)
	pending.clientID, pending.exchange, pending.size = push.ClientID, current, size
	if size > eventlog.MaxPushSize {
		return fmt.Errorf("push has %d bytes of events, maximum %d: %w", size, eventlog.MaxPushSize, eventlog.ErrTooLarge)
	}
	if retryAfter := s.config.Gateway.AdmitPush(current.storeID, push.ClientID, len(push.Events), size); retryAfter > 0 {
		pending.rateErr = &apiwire.Error{
			Status: http.StatusTooManyRequests, Code: wire.CodeRateLimited, RetryAfter: retryAfter,
			Message: fmt.Sprintf("client %q or store %q exceeds its push rate", push.ClientID, current.storeID),
		}
		if push.Turn == "" {
			return pending.rateErr
		}
		// The turn would expire during the delay. Only the leader can verify the token, so the push is charged once it has committed.
		release := s.config.Gateway.ReserveRateWaiver(current.storeID, push.ClientID, len(push.Events), size)
		if release == nil {
			return pending.rateErr
		}
		defer release()
		pending.request.RequiresTurn = true
	}
	if push.Turn == "" && pending.request.WaitForTurn {
		if err := current.moveWaitingMemory(push.WaitForTurn); err != nil {
			return err
		}
	}
	ctx, cancel := s.limitPushWait(ctx, current.storeID, &push)
	defer cancel()
	if push.WaitForTurn {
		// A turn for a client that has left would delay the store's other writers.
		defer context.AfterFunc(current.request.Context(), cancel)()
	}
	if push.BaseCursor != nil {
		if err := s.verifyBase(ctx, pending, &push); err != nil {
			return err
		}
	}
	pending.request.ChecksCut = push.BaseCursor == nil && !current.query.TrustsSeq
	if err := s.refuseForbiddenEvents(ctx, pending, push.Events, current.grant); err != nil {
		return err
	}
	if err := s.checkSchema(ctx, pending, push.Events); err != nil {
		return err
	}
	for len(pending.newIndexes) > 0 {
		if err := s.appendNewEvents(ctx, pending); err != nil {
			return err
		}
	}
	s.config.Gateway.ObserveHTTPPush(time.Since(arrivalTime))
	WriteJSON(current.response, apiwire.PushResponse{Results: pending.results})
	return nil
}

// verifyBase also binds pending to the generation in which its base is valid.
func (s *Server) verifyBase(ctx context.Context, pending *pendingPush, push *apiwire.Push) error {
	storeID, base := pending.storeID, *push.BaseCursor
	if err := pending.exchange.grant.CheckSubscription(storeID, push.Subscription); err != nil {
		return err
	}
	history, err := s.config.Backend.ReadHistory(ctx, storeID)
	if err != nil {
		return fmt.Errorf("read head of store %q: %w", storeID, err)
	}
	log := eventlog.LogID{StoreID: storeID, Generation: history.Generation}
	if pending.request.StoreGeneration = log.Generation; push.Subscription != nil {
		_, err = s.clusterLog.Unmask(ctx, log, push.Subscription, base.Cursor, history.Head)
		return err
	}
	return s.clusterLog.CheckProof(ctx, s.config.Backend, storeID, base, s.clusterLog.Verify(ctx, log, base.Cursor, history.Head))
}

// checkSeqExists returns a history mismatch if seq is beyond a fresh head of the store.
func (s *Server) checkSeqExists(ctx context.Context, storeID string, seq uint64) error {
	log, history, err := s.clusterLog.openLog(ctx, storeID)
	if err == nil && seq > history.Head.Seq {
		_, err = s.clusterLog.Resolve(ctx, log, seq, history.Head)
	}
	return err
}

func readPush(request *http.Request, reservation *memory.Reservation) (apiwire.Push, error) {
	waitsForTurn, err := apiwire.ParseWaitForTurn(request.URL.RawQuery)
	if err != nil {
		return apiwire.Push{}, err
	}
	body, err := readBody(request, apiwire.MaxPushBodySize, reservation)
	if err != nil {
		return apiwire.Push{}, err
	}
	// A conflict key or an event takes more memory than its shortest encoding.
	elementCount := min(bytes.Count(body, []byte(",")), eventlog.MaxPushEventCount*eventlog.MaxKeyCount)
	if err := reserveBuffer(reservation, max(pushMemoryFactor*len(body), pushElementSize*elementCount)); err != nil {
		return apiwire.Push{}, err
	}
	// curl sends a file as its editor saved it.
	push, err := apiwire.ParsePush(bytes.TrimPrefix(body, []byte("\uFEFF")))
	push.WaitForTurn = waitsForTurn
	return push, err
}

func newPendingPush(storeID string, push *apiwire.Push) (pending *pendingPush, size int) {
	// An independent push never gets a turn, but waits in the queue for as long. The flag lifts the backend's timeout.
	request := sequencer.AppendRequest{BaseSeq: push.BaseSeq, WaitForTurn: push.WaitForTurn || isIndependent(push), Turn: push.Turn}
	pending = &pendingPush{storeID: storeID, request: request}
	for index := range push.Events {
		record := eventlog.NewRecord(&push.Events[index])
		pending.records = append(pending.records, record)
		pending.results = append(pending.results, apiwire.PushResult{ID: record.ID})
		pending.newIndexes = append(pending.newIndexes, index)
		size += record.GetSize()
	}
	return pending, size
}

// appendNewEvents submits the events without a result. Unless it fails, one gets a result or the push loses its turn.
func (s *Server) appendNewEvents(ctx context.Context, push *pendingPush) error {
	request := push.request
	var topics eventlog.TopicListBuilder
	for _, index := range push.newIndexes {
		request.Records = append(request.Records, push.records[index].Bytes...)
		topics.AddEvent(push.records[index].Topics)
	}
	request.TopicLists = topics.Build()
	result, err := s.submitAppend(ctx, push, request, len(push.newIndexes))
	if err != nil {
		return fmt.Errorf("push to store %q: %w", push.storeID, err)
	}
	switch result.Status {
	case sequencer.AppendCommitted:
		for offset, index := range push.newIndexes {
			push.results[index].Seq = result.FirstSeq + uint64(offset)
		}
		if push.rateErr != nil {
			s.config.Gateway.ChargePush(push.storeID, push.clientID, len(push.results), push.size)
		}
		push.newIndexes = nil
		return nil
	case sequencer.AppendTurnInvalid:
		push.request.Turn = ""
		return push.rateErr
	case sequencer.AppendDuplicate:
		return s.resolveDuplicates(ctx, push, result)
	}
	return s.describeRejection(ctx, push.storeID, request.BaseSeq, result)
}

// submitAppend passes admission control. The store's other writers wait for a push with a turn,
// so it passes at once. Only the leader can verify the turn, and returns the push if that is invalid.
func (s *Server) submitAppend(ctx context.Context, push *pendingPush, request sequencer.AppendRequest, eventCount int) (sequencer.AppendResult, error) {
	g := s.config.Gateway
	if request.Turn == "" {
		g.WaitForStorage(ctx, len(request.Records))
	}
	work := g.DescribePush(push.exchange.grant.FindTenant(push.storeID), push.storeID, push.clientID, eventCount, len(request.Records)+len(request.TopicLists))
	grant, isAdmitted := g.Admission().TryAdmit(work)
	if !isAdmitted {
		var err error
		if work.IsBlocking = request.Turn != ""; work.IsBlocking {
			request.RequiresTurn = true
		} else {
			err = push.exchange.moveWaitingMemory(false)
		}
		if err == nil {
			grant, err = s.admitAppend(ctx, work, pushAdmissionTimeout)
		}
		if err != nil {
			return sequencer.AppendResult{}, err
		}
	}
	return s.startAppend(ctx, push.storeID, request, grant)()
}

func (s *Server) admitAppend(ctx context.Context, work admission.Work, timeout time.Duration) (admission.Grant, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, errNotAdmitted)
	defer cancel()
	return s.config.Gateway.Admission().Admit(ctx, work)
}

// startAppend ends grant at the receipt, or else when the returned function has the result.
func (s *Server) startAppend(ctx context.Context, storeID string, request sequencer.AppendRequest, grant admission.Grant) (wait func() (sequencer.AppendResult, error)) {
	var once sync.Once
	request.OnReceipt = func(receipt sequencer.Receipt) { once.Do(func() { grant.RecordReceipt(receipt) }) }
	waitForResult := s.config.Backend.StartAppend(ctx, storeID, request)
	return func() (sequencer.AppendResult, error) {
		defer request.OnReceipt(sequencer.ReceiptLost)
		return waitForResult()
	}
}

// describeRejection converts a result that is neither committed nor a duplicate.
func (s *Server) describeRejection(ctx context.Context, storeID string, baseSeq uint64, result sequencer.AppendResult) error {
	switch result.Status {
	case sequencer.AppendServerAhead:
		return &apiwire.Error{
			Status: http.StatusConflict, Code: wire.CodeServerAhead, HeadSeq: &result.HeadSeq, Turn: result.Turn,
			Message: fmt.Sprintf("store %q has committed or queued events after base seq %d; its head is %d", storeID, baseSeq, result.HeadSeq),
		}
	case sequencer.AppendBaseUnknown:
		// The author may have read an event from a follower that applied it before the leader.
		if err := s.checkSeqExists(ctx, storeID, baseSeq); err != nil {
			return err
		}
		return fmt.Errorf("leader of store %q was at seq %d, before base seq %d: %w", storeID, result.HeadSeq, baseSeq, backend.ErrUnavailable)
	case sequencer.AppendBaseBeyondCut:
		err := s.checkSeqExists(ctx, storeID, baseSeq)
		return cmp.Or(err, newCutError(storeID, "base_seq", "base_cursor", baseSeq, result.HeadSeq))
	case sequencer.AppendInvalid:
		return &apiwire.Error{Status: http.StatusBadRequest, Code: wire.CodeInvalidRequest, Message: result.Message}
	case sequencer.AppendRefused:
		return &apiwire.Error{Status: http.StatusServiceUnavailable, Code: result.Code, Message: result.Message, RetryAfter: refusalRetryDelay}
	}
	return fmt.Errorf("store %q: %s: %w", storeID, result.Message, errOverloaded)
}

func (s *Server) resolveDuplicates(ctx context.Context, push *pendingPush, answer sequencer.AppendResult) error {
	// The rest of the push builds on these sequence numbers.
	push.request.StoreGeneration = answer.StoreGeneration
	var committedIndexes []int
	for _, duplicate := range answer.Duplicates {
		index := push.newIndexes[duplicate.Index]
		result := &push.results[index]
		if duplicate.Outcome.IsRefused {
			return newRefusalError(result.ID, wire.EarlierRefusal)
		}
		if duplicate.Outcome.IsDropped() {
			return &apiwire.Error{
				Status: http.StatusConflict, Code: wire.CodeEventDropped, ID: result.ID,
				Message: fmt.Sprintf("event %q was dropped, and its ID cannot be used again", result.ID),
			}
		}
		result.Seq, result.IsDuplicate = duplicate.Outcome.Seq, true
		committedIndexes = append(committedIndexes, index)
	}
	if err := s.compareWithLog(ctx, push, committedIndexes); err != nil {
		return err
	}
	push.newIndexes = slices.DeleteFunc(push.newIndexes, func(index int) bool { return push.results[index].IsDuplicate })
	if baseSeq := advanceBase(push.request.BaseSeq, push.results); baseSeq > push.request.BaseSeq {
		// The new base is an event of this history.
		push.request.BaseSeq, push.request.ChecksCut = baseSeq, false
	}
	return nil
}

// compareWithLog checks that the duplicates at indexes have the committed content.
func (s *Server) compareWithLog(ctx context.Context, push *pendingPush, indexes []int) error {
	// In log order, each block is decoded once.
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(push.results[a].Seq, push.results[b].Seq) })
	var committed []eventlog.Record
	for _, index := range indexes {
		result := push.results[index]
		if len(committed) == 0 || result.Seq > committed[len(committed)-1].Seq {
			block, err := s.clusterLog.ReadBefore(ctx, eventlog.LogID{StoreID: push.storeID, Generation: push.request.StoreGeneration}, result.Seq)
			if err == nil {
				// The block replaces the parsed body. Beside it, a large retry would exceed its own share.
				err = reserveBuffer(&push.exchange.requestMemory, 2*push.size+estimateDecodedSize(block))
			}
			if err == nil {
				committed, err = block.AppendRecords(committed[:0], result.Seq-1)
			}
			if err != nil {
				return fmt.Errorf("read the committed version of event %q: %w", result.ID, err)
			}
		}
		stored, pushed := &committed[result.Seq-committed[0].Seq], &push.records[index]
		if !bytes.Equal(stored.Bytes, pushed.Bytes) || !slices.Equal(stored.Topics, pushed.Topics) {
			return &apiwire.Error{
				Status: http.StatusConflict, Code: wire.CodeEventIDConflict, ID: result.ID, Seq: result.Seq,
				Message: fmt.Sprintf("event %q is committed at seq %d with another type, data, conflict_keys or topics", result.ID, result.Seq),
			}
		}
	}
	return nil
}

// advanceBase moves baseSeq over the leading duplicates of a push that directly
// follow it in the log. The author replayed the new events on exactly those, in
// that order. A gap is a foreign event, and ends the advance.
func advanceBase(baseSeq uint64, results []apiwire.PushResult) uint64 {
	for _, result := range results {
		if !result.IsDuplicate || result.Seq > baseSeq+1 {
			break
		}
		baseSeq = max(baseSeq, result.Seq)
	}
	return baseSeq
}
