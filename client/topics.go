package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// Topics is a part of a store: the events with one of these topics or conflict keys, those with the whole
// store as their scope, and a Store's own. It has up to 1,024 Names and 64 Prefixes.
type Topics struct {
	Names    []string `json:"names,omitempty"`
	Prefixes []string `json:"prefixes,omitempty"`
}

// newSubscription returns nil if t is nil.
func (t *Topics) newSubscription(authors ...string) (*eventlog.Subscription, error) {
	if t == nil {
		return nil, nil //nolint:nilnil // A nil subscription is the whole store.
	}
	return eventlog.NewSubscription(t.Names, t.Prefixes, authors)
}

func convertSubscription(subscription *eventlog.Subscription) *Topics {
	if subscription == nil {
		return nil
	}
	return &Topics{slices.Clone(subscription.Names()), slices.Clone(subscription.Prefixes())}
}

// topicState is guarded by the Store's mutex.
type topicState struct {
	// requested is that of the latest SetTopics, and storedRequest the one that the storage and the machine have.
	requested, storedRequest *eventlog.Subscription
	// activeTopics is Status.Topics.
	activeTopics *Topics
	// topicsErr is why the options exclude topics, or nil.
	topicsErr error
	// isTopicForbidden reports a topic_forbidden since the last Welcome.
	isTopicForbidden bool
	switchCount      int
	// backfillLimiter is nil before the first backfill. Only the sync goroutine uses it.
	backfillLimiter *rate.Limiter
}

// checkTopicOptions keeps a view of the whole store from a device that follows a part.
func checkTopicOptions(options *Options) error {
	if options.IsViewShared || options.MinSnapshotBacklog > 0 || options.Start != nil {
		return fmt.Errorf("topics exclude the options IsViewShared, MinSnapshotBacklog and Start: %w", ErrInvalid)
	}
	return nil
}

// SetTopics changes the part of the store that the device follows. Nil is the whole store. It returns once
// the request is stored, and does not wait for the network. If ctx ends first, the request still applies.
//
// The view keeps its topics until it has been rebuilt for the new ones; see WaitForTopics. A removed
// conflict key stays until its pending events have their outcomes.
func (s *Store) SetTopics(ctx context.Context, topics *Topics) error {
	group, err := s.enqueueRequest(topics)
	if group != nil {
		select {
		case <-group.saved:
			err = group.err
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
	if err != nil {
		return fmt.Errorf("set the topics of store %q: %w", s.options.StoreID, err)
	}
	return nil
}

// enqueueRequest returns nil if there is nothing to wait for.
func (s *Store) enqueueRequest(topics *Topics) (*commitGroup, error) {
	requested, err := topics.newSubscription(s.options.ClientID)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case err != nil:
		return nil, err
	case topics != nil && s.topicsErr != nil:
		return nil, s.topicsErr
	case s.isClosed:
		return nil, ErrClosed
	}
	if s.requested = requested; s.database == nil {
		s.applyRequest(requested)
		return nil, nil //nolint:nilnil // As documented.
	}
	group := s.addToGroup(nil)
	group.hasRequest = true
	return group, nil
}

// applyRequest hands a durable request to the machine, after the commits that preceded it.
func (s *Store) applyRequest(requested *eventlog.Subscription) {
	if requested.Equal(s.storedRequest) {
		return
	}
	s.storedRequest = requested
	s.machine.RequestSubscription(requested)
	// A new token saves the connection which a node would refuse.
	if token := s.endpoint.token.Load(); token != nil && requested != nil {
		if limits := parseTokenLimits(*token, s.options.StoreID); slices.ContainsFunc(requested.Names(), limits.readableTopics.forbids) {
			s.endpoint.discardToken()
		}
	}
	// The event that Reduce has failed on may leave the view. This also disconnects.
	if s.mismatchErr == nil {
		s.resumeAfterFailure()
	}
	s.flush()
	sendSignal(s.wakeup)
}

// WaitForTopics waits until the view has been rebuilt for the requested topics, so that their keys are
// writable. It does not wait for pending events. Added topics need the server. It fails when ctx ends or sync stops.
func (s *Store) WaitForTopics(ctx context.Context) error {
	for {
		s.mutex.Lock()
		isDone, changed := s.machine.IsAtTarget() && s.machineStatus.Subscription.Covers(s.requested), s.getChangeSignal()
		s.mutex.Unlock()
		if isDone {
			return nil
		}
		if err := s.waitForSignal(ctx, changed); err != nil {
			return fmt.Errorf("wait for the topics of store %q: %w", s.options.StoreID, errors.Join(err, s.Status().LastError))
		}
	}
}

// switchIfReady adds the new view and its subscription to one checkpoint. The caller is the
// sync goroutine or Open, holds the mutex and has no connection.
func (s *Store) switchIfReady() {
	if s.reducerErr != nil || !s.machine.IsSwitchReady() {
		return
	}
	s.flush()
	// The callbacks release the mutex.
	s.deliverEffects()
	// So does this wait, after which the target has the keys of those commits.
	for group := s.findUnfollowedCommits(); group != nil; group = s.findUnfollowedCommits() {
		s.mutex.Unlock()
		<-group.saved
		s.mutex.Lock()
		s.deliverEffects()
	}
	if s.ctx.Err() != nil || !s.machine.IsSwitchReady() {
		return
	}
	if err := s.machine.SwitchSubscription(); s.recordReducerError(err) {
		return
	}
	if s.rebuildView != nil {
		s.openCheckpoint().rebuild.tableChange = tableChange{isCleared: true}
		s.header.ReducerVersion, s.header.RebuildVersion, s.header.RebuildCursor, s.rebuildView = s.options.ReducerVersion, 0, Cursor{}, nil
	}
	if s.selection, s.isLoadingSnapshot = nil, false; s.header.manifest != nil {
		s.resetDownload(nil)
	}
	s.discardRetainedEvents()
	s.activeTopics, s.header.HasSwitched, s.switchCount = convertSubscription(s.machine.GetSubscription()), true, s.switchCount+1
	s.flush()
	s.deliverEffects()
	s.resumeSkippedEvents()
	s.deliverEffects()
}

// findUnfollowedCommits returns a group with an unsaved commit that only a later request than the stored one follows, or nil.
func (s *Store) findUnfollowedCommits() *commitGroup {
	isUnfollowed := func(receipt *Receipt) bool { return s.storedRequest.CheckScope(receipt.record.ConflictKeys) != nil }
	for _, group := range []*commitGroup{s.group, s.savingGroup} {
		if group != nil && slices.ContainsFunc(group.receipts, isUnfollowed) {
			return group
		}
	}
	return nil
}

// waitForBackfill protects the nodes from an app whose view and topics change each other in a loop.
func (s *Store) waitForBackfill(ctx context.Context) error {
	const backfillsPerSecond, burstCount = 1, 8
	if s.backfillLimiter == nil {
		s.backfillLimiter = rate.NewLimiter(backfillsPerSecond, burstCount)
	}
	return s.backfillLimiter.Wait(ctx)
}

// backfillWholeStore reads the log up to the cursor for a Store that leaves its topics, and switches.
func (s *Store) backfillWholeStore(ctx context.Context) error {
	s.mutex.Lock()
	start, isNeeded := s.machine.GetWholeStoreBackfill()
	untilSeq, startTime := s.machineStatus.Cursor.Seq, time.Now()
	s.mutex.Unlock()
	if !isNeeded {
		return nil
	}
	end := start
	err := s.endpoint.readRecords(ctx, apiwire.Query{UntilSeq: &untilSeq}.ResumeAt(start), func(block eventlog.Block, records []Record) error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		end = block.End
		return s.machine.AddWholeStoreRecords(block.Start, records, end)
	})
	if err == nil && end.Seq < untilSeq {
		err = fmt.Errorf("the log ends at seq %d, before the cursor at seq %d: %w", end.Seq, untilSeq, ErrHistoryMismatch)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil {
		s.switchIfReady()
	} else if end != start {
		s.planner.ResetBackoffIfStable(time.Since(startTime))
	}
	return exposeServerError(err)
}

// releaseForbiddenKeys takes a topic_forbidden, and reports whether the next Hello omits what it names.
func (s *Store) releaseForbiddenKeys(failed *connection, err error) bool {
	refusal, _ := errors.AsType[*ServerError](err)
	s.isTopicForbidden = true
	return failed.hasRenewedToken && failed.ctx.Err() == nil && s.machine.ReleasePendingKeys(refusal.ForbiddenTopics)
}

// getLocalCursor returns the machine's cursor as streams know it.
func (s *Store) getLocalCursor() Cursor {
	cursor := s.machineStatus.Cursor
	if held := s.machine.GetHeldLog(); held != nil {
		cursor.Hash = held.GetEnd().Hash
	}
	return cursor
}

// findOwnTopics is eventstream.Device.FindOwnTopics. A stream can precede the callbacks of an event.
func (s *Store) findOwnTopics(seq uint64) []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	topics, isFound := syncstate.FindOwnTopics(s.own.Events, seq)
	for index := 0; index < len(s.undelivered) && !isFound; index++ {
		if checkpoint := s.undelivered[index].Checkpoint; checkpoint != nil {
			topics, isFound = syncstate.FindOwnTopics(checkpoint.OwnEvents, seq)
		}
	}
	return topics
}

// readHeldPage is readBackwardPage for a filtered Store.
func readHeldPage(held *syncstate.HeldLog, before Cursor, options PageOptions) (page Page, err error) {
	index, isFound := held.FindCursor(before)
	if !isFound {
		return Page{}, fmt.Errorf("cursor at seq %d belongs to other topics or another history: %w", before.Seq, ErrHistoryMismatch)
	}
	for filter := apiwire.Filter(options.Filter); index > 0 && len(page.Messages) < options.Limit; index-- {
		if event := &held.Records[index-1].Event; filter.Matches(event) {
			page.Messages = append(page.Messages, Message{Kind: MessageConfirmed, Event: *event, Cursor: held.GetCursor(index).String()})
		}
	}
	page.Cursor, page.IsEnd = held.GetCursor(index).String(), index == 0
	return page, nil
}
