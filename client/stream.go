package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/device/eventstream"
	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// The bounds of the confirmed events that a stream holds, or fetches in one request.
const (
	batchEventCount = 2048
	maxFetchSize    = 4 << 20
)

// maxStreamBacklogSize bounds the unread events that a device keeps for a live stream.
// A stream beyond it downloads events a second time, and never reaches the head on a
// link with less than twice the store's rate.
const maxStreamBacklogSize = 32 << 20

// storeSnapshot is what a read needs to know of a Store at one instant.
type storeSnapshot struct {
	Status
	// device is nil for a read without pending events.
	device *eventstream.Device
	// held is nil for the whole store. start is the position before the first event, and end that after the last.
	held       *syncstate.HeldLog
	start, end Cursor
	// hasSwitched makes a cursor that does not match cause a reset.
	hasSwitched bool
}

var errTopicsNeedReader = fmt.Errorf("the option Topics needs a Reader; a Store streams its own topics: %w", ErrInvalid)

// Stream yields the device's log as messages. A consumer that applies them always
// holds a prefix of the confirmed log followed by pending events, and the cursor
// of any message resumes there, also after a restart.
//
// A bounded stream ends at the device's state when it began, with MessageCaughtUp
// or MessageStale. Events that the device no longer retains come from the server.
// A slow consumer never delays sync. An error is the last item.
func (s *Store) Stream(ctx context.Context, options StreamOptions) iter.Seq2[Message, error] {
	return cloneStreamEvents(newStream(ctx, s.options.StoreID, options.Filter, func(c *consumer) (err error) {
		if options.Topics != nil {
			return errTopicsNeedReader
		}
		backlog := s.openBacklog(options.IsLive)
		defer s.closeBacklog(backlog)
		snapshot, changed := s.takeSnapshot(options.IncludePending)
		if c.position, err = s.resolvePosition(options.After, snapshot); err != nil {
			return err
		}
		for isStartTrusted := false; ; {
			isAtEnd, err := s.streamBatch(c, snapshot, backlog, options.IsLive)
			switch isStartTrusted = isStartTrusted && snapshot.held == nil; {
			case snapshot.needsReset(c.position, err) && !isStartTrusted:
				// Another mismatch in the whole store is the device's own.
				isStartTrusted, c.lastSignal = snapshot.held == nil, ""
				err = c.sendMessages(c.position.Reset(snapshot.start))
			case err == nil && isAtEnd && !options.IsLive:
				return signalFreshness(c, snapshot, true)
			case err == nil && isAtEnd:
				if err = signalFreshness(c, snapshot, false); err == nil {
					err = s.waitForChange(ctx, snapshot, changed)
				}
			case errors.Is(err, ErrOffline) && options.IsLive:
				if err = c.signal(MessageStale, err.Error()); err == nil {
					err = s.waitForChange(ctx, snapshot, changed)
				}
			case err != nil && !errors.Is(err, ErrOffline) && s.ctx.Err() == nil:
				err = c.waitAfterFailure(s.endpoint, err)
			}
			if err != nil {
				return err
			}
			if options.IsLive {
				snapshot, changed = s.takeSnapshot(options.IncludePending)
			}
		}
	}))
}

// openBacklog returns the retained events. If isLive, the Store adds new ones until closeBacklog.
func (s *Store) openBacklog(isLive bool) *retainedLog {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	backlog := s.retained.clone()
	if isLive {
		s.streamBacklogs = append(s.streamBacklogs, backlog)
	}
	return backlog
}

func (s *Store) closeBacklog(backlog *retainedLog) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.streamBacklogs = slices.DeleteFunc(s.streamBacklogs, func(other *retainedLog) bool { return other == backlog })
}

// takeSnapshot also returns a channel that the next change closes.
func (s *Store) takeSnapshot(includePending bool) (storeSnapshot, <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	snapshot := storeSnapshot{Status: s.getStatus(), held: s.machine.GetHeldLog(), hasSwitched: s.header.HasSwitched}
	if snapshot.start, snapshot.end = eventlog.StartCursor(s.options.StoreID), snapshot.Cursor; snapshot.held != nil {
		snapshot.start, snapshot.end = snapshot.held.GetCursor(0), snapshot.held.GetEnd()
	}
	if includePending {
		snapshot.device = &eventstream.Device{
			ClientID: s.options.ClientID, Cursor: snapshot.end, Pending: s.machine.PendingEvents(),
			Unsettled: s.listUnsettledIDs(), Drops: s.drops, IsCopyable: s.isCopyable, FindOwnTopics: s.findOwnTopics,
		}
	}
	return snapshot, s.getChangeSignal()
}

// needsReset reports whether err, from a read at position, may be due to a change of the topics.
func (s *storeSnapshot) needsReset(position *eventstream.Position, err error) bool {
	return (s.hasSwitched || eventlog.IsLocalCursor(position.Confirmed)) && errors.Is(err, ErrHistoryMismatch) && position.Confirmed != s.start
}

// waitForChange fails once the consumer has everything from before sync stopped.
func (s *Store) waitForChange(ctx context.Context, snapshot storeSnapshot, changed <-chan struct{}) error {
	if snapshot.State == StateStopped {
		return snapshot.LastError
	}
	select {
	case <-changed:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (s *Store) resolvePosition(cursor string, snapshot storeSnapshot) (*eventstream.Position, error) {
	return parsePosition(snapshot.start, cursor, func() (Cursor, error) { return snapshot.end, nil })
}

func (s *Store) streamBatch(c *consumer, snapshot storeSnapshot, backlog *retainedLog, isLive bool) (isAtEnd bool, err error) {
	s.mutex.Lock()
	backlog.discardThrough(c.position.Confirmed.Seq)
	s.mutex.Unlock()
	records, err := s.readAfter(c.ctx, c.position, snapshot, batchEventCount, backlog)
	if err == nil {
		err = c.sendMessages(s.advancePosition(c.ctx, c.position, records, snapshot, c.filter, isLive))
	}
	if err != nil {
		return false, err
	}
	return checkEnd(c.position.Confirmed, snapshot)
}

// checkEnd reports whether position has reached the device's cursor.
func checkEnd(position Cursor, snapshot storeSnapshot) (isAtEnd bool, err error) {
	if position.Seq == snapshot.end.Seq {
		return true, checkCursor(position, snapshot.end)
	}
	return position.Seq > snapshot.end.Seq, nil
}

// signalFreshness tells a consumer that has the device's events whether those are
// the server's too. A live stream says nothing while sync is making progress.
func signalFreshness(c *consumer, snapshot storeSnapshot, isFinal bool) error {
	isProgressing := snapshot.State == StateCatchingUp || (snapshot.State == StateConnecting && snapshot.LastError == nil)
	switch {
	case snapshot.State.isAtHead():
		return c.signal(MessageCaughtUp, "")
	case isProgressing && !isFinal && c.lastSignal == "":
		return nil
	}
	return c.signal(MessageStale, "the store is "+string(snapshot.State))
}

// readAfter is readConfirmed for any Store. It moves a position among held events to the event before it.
func (s *Store) readAfter(ctx context.Context, position *eventstream.Position, snapshot storeSnapshot, maxCount int, backlog *retainedLog) ([]Record, error) {
	held := snapshot.held
	if position.IsLocal = held != nil; held == nil {
		return s.readConfirmed(ctx, position.Confirmed, snapshot, maxCount, backlog)
	}
	if position.Confirmed.Seq > snapshot.Cursor.Seq && !snapshot.State.isAtHead() {
		return nil, nil // After a crash the device is behind its consumers for a while.
	}
	index, isFound := held.FindCursor(position.Confirmed)
	if !isFound {
		return nil, ErrHistoryMismatch
	}
	position.Confirmed = held.GetCursor(index)
	return held.Records[index:min(index+maxCount, len(held.Records))], nil
}

// readConfirmed returns up to maxCount of the events from after to the snapshot's
// cursor, and at least one if there are any. backlog may hold more than the Store retains.
func (s *Store) readConfirmed(ctx context.Context, after Cursor, snapshot storeSnapshot, maxCount int, backlog *retainedLog) ([]Record, error) {
	if after.Seq > snapshot.Cursor.Seq && snapshot.State.isAtHead() {
		// After a crash the device is behind its consumers for a while. If it is live
		// and still behind, only the server can tell whether the cursor is foreign.
		if _, err := s.fetchBatches(ctx, after, after.Seq); errors.Is(err, ErrHistoryMismatch) {
			return nil, err
		}
	}
	if isAtEnd, err := checkEnd(after, snapshot); isAtEnd {
		return nil, err
	}
	untilSeq := min(snapshot.Cursor.Seq, after.Seq+uint64(maxCount))
	batches := s.findBatches(after.Seq, untilSeq, backlog)
	if batches == nil {
		s.yieldToSync(ctx)
		startTime := time.Now()
		// Fetching more than a small page lets the next pages share the request.
		fetched, err := s.fetchBatches(ctx, after, min(snapshot.Cursor.Seq, max(untilSeq, after.Seq+batchEventCount)))
		if err != nil {
			return nil, err
		}
		s.recordFetch(startTime)
		batches = fetched.selectBatches(after.Seq, untilSeq)
		if maxCount < batchEventCount {
			s.mutex.Lock()
			s.fetched = fetched
			s.mutex.Unlock()
		}
	}
	start, records := decodeBatches(batches, after.Seq, untilSeq)
	return records, checkCursor(after, start)
}

// findBatches returns nil if the device does not have event afterSeq+1.
func (s *Store) findBatches(afterSeq, untilSeq uint64, backlog *retainedLog) []confirmedBatch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, log := range []*retainedLog{backlog, &s.retained, &s.fetched} {
		if log.containsEvent(afterSeq + 1) {
			return log.selectBatches(afterSeq, untilSeq)
		}
	}
	return nil
}

func (s *Store) fetchBatches(ctx context.Context, after Cursor, untilSeq uint64) (fetched retainedLog, err error) {
	err = s.callServer(ctx, after.Seq+1, func(ctx context.Context) error {
		query := apiwire.Query{UntilSeq: &untilSeq}.ResumeAt(after)
		for block, err := range s.endpoint.getAPI().ReadBlocks(ctx, s.options.StoreID, query) {
			var records []Record
			if err == nil {
				records, err = block.AppendRecords(nil, block.Start.Seq)
			}
			if err != nil {
				return err
			}
			if fetched.appendBatch(newConfirmedBatch(block.Start, block.End, records)); fetched.size >= maxFetchSize {
				break
			}
		}
		return nil
	})
	return fetched, err
}

// callServer runs read, which needs event seq, unless the Store is offline or stopped.
func (s *Store) callServer(ctx context.Context, seq uint64, read func(ctx context.Context) error) error {
	switch status := s.Status(); status.State {
	case StateOffline:
		return fmt.Errorf("the device no longer retains event %d: %w", seq, ErrOffline)
	case StateStopped:
		return fmt.Errorf("the device no longer retains event %d: %w", seq, status.LastError)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	if err := read(ctx); err != nil {
		return cmp.Or(context.Cause(s.ctx), err)
	}
	return nil
}

// ReadPage returns the next messages of the stream that options describe, or a
// backward page. Head is the device's cursor. A page that needs events which the
// device no longer retains fails with ErrOffline while the Store is offline.
func (s *Store) ReadPage(ctx context.Context, options PageOptions) (Page, error) {
	page, err := s.readPage(ctx, options)
	for index, message := range page.Messages {
		page.Messages[index].Event = cloneEvent(message.Event)
	}
	return wrapPageError(s.options.StoreID, page, err)
}

func (s *Store) readPage(ctx context.Context, options PageOptions) (page Page, err error) {
	if err := options.normalize(); err != nil {
		return Page{}, err
	} else if options.Topics != nil {
		return Page{}, errTopicsNeedReader
	}
	snapshot, _ := s.takeSnapshot(options.IncludePending)
	position, err := s.resolvePosition(options.After+options.Before, snapshot)
	if err != nil {
		return Page{}, err
	}
	filter, scanCount := apiwire.Filter(options.Filter), options.Limit
	if !filter.IsEmpty() {
		scanCount = max(scanCount, batchEventCount)
	}
	if options.Before != "" && snapshot.held != nil {
		return readHeldPage(snapshot.held, position.Confirmed, options)
	} else if options.Before != "" {
		return s.readBackwardPage(ctx, position.Confirmed, options, scanCount)
	}
	records, err := s.readAfter(ctx, position, snapshot, scanCount, &retainedLog{})
	messages := s.advancePosition(ctx, position, records, snapshot, filter, false)
	if snapshot.needsReset(position, err) {
		messages, snapshot.end.Seq = position.Reset(snapshot.start), math.MaxUint64
	} else if err != nil {
		return Page{}, err
	}
	for message := range messages {
		if message.Kind == MessageProgress {
			continue
		}
		if len(page.Messages) == options.Limit {
			return page, nil
		}
		page.Messages, page.Cursor = append(page.Messages, message), message.Cursor
	}
	page.Cursor = position.String()
	page.IsEnd, err = checkEnd(position.Confirmed, snapshot)
	return page, err
}

func (s *Store) readBackwardPage(ctx context.Context, before Cursor, options PageOptions, scanCount int) (page Page, err error) {
	if before.Seq == 0 {
		return Page{Cursor: before.String(), IsEnd: true}, checkCursor(before, eventlog.StartCursor(s.options.StoreID))
	}
	s.mutex.Lock()
	afterSeq := max(before.Seq-min(before.Seq, uint64(scanCount)), s.retained.getStartSeq())
	isRetained, batches := s.retained.containsEvent(before.Seq), s.retained.selectBatches(afterSeq, before.Seq)
	s.mutex.Unlock()
	if !isRetained {
		options.Before = before.String()
		err = s.callServer(ctx, before.Seq, func(ctx context.Context) (err error) {
			page, err = (&Reader{s.endpoint}).readPage(ctx, options)
			return err
		})
		return page, err
	}

	start, records := decodeBatches(batches, afterSeq, before.Seq)
	cursors := []Cursor{start}
	for index := range records {
		cursors = append(cursors, cursors[index].Advance(records[index].Bytes, 1))
	}
	filter, index := apiwire.Filter(options.Filter), len(records)
	for ; index > 0 && len(page.Messages) < options.Limit; index-- {
		if event := &records[index-1].Event; filter.Matches(event) {
			page.Messages = append(page.Messages, Message{Kind: MessageConfirmed, Event: *event, Cursor: cursors[index].String()})
		}
	}
	page.Cursor, page.IsEnd = cursors[index].String(), cursors[index].Seq == 0
	return page, checkCursor(before, cursors[len(records)])
}
