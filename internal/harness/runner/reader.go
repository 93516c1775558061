package runner

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/app"
	"github.com/wistera/lineal/internal/harness/checker"
	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/harness/link"
	"github.com/wistera/lineal/internal/harness/report"
	"github.com/wistera/lineal/internal/harness/workload"
)

const (
	// readRetryDelay follows an error, and a page that reached the end of the log.
	readRetryDelay = 100 * time.Millisecond
	// pacingPeriod is the time whose events a rate-limited reader consumes at once.
	pacingPeriod = 10 * time.Millisecond
	// A reader pauses after a long rollback. It would otherwise see all those events again after
	// every frame, and take from the devices the CPU time that they need to resolve them.
	maxUnpacedRollbackCount, rollbackDelayPerEvent, maxRollbackDelay = 100, time.Millisecond, 2 * time.Second
)

// messageSource is a client.Store or a client.Reader.
type messageSource interface {
	Stream(ctx context.Context, options client.StreamOptions) iter.Seq2[client.Message, error]
	ReadPage(ctx context.Context, options client.PageOptions) (client.Page, error)
}

// reader consumes a live stream or pages, and resumes from its cursor after errors.
type reader struct {
	workload.Reader
	name   string
	store  *storeRun
	actor  *history.ActorRecorder
	source messageSource
	// link and ownClient are nil for a reader that reads through a device.
	link      *link.Link
	ownClient *client.Reader
	// limiter is nil for an unlimited reader.
	limiter *rate.Limiter
	// creditCount is the number of events that the limiter has already allowed.
	creditCount int
	cursor      string
	// statistics and lastError may be read once run has returned.
	statistics report.Readers
	lastError  error

	deliveredSeq atomic.Uint64
	// shownCount is the number of pending events that the consumer holds.
	shownCount atomic.Int64
}

// newReader requires the store's devices to be open.
func newReader(store *storeRun, index int, description workload.Reader) (_ *reader, err error) {
	rule, startSeq := description.Rule, app.GetReaderStartSeq(&description)
	r := &reader{Reader: description, name: "reader " + strconv.Itoa(index), store: store, cursor: store.cursors[startSeq].String()}
	r.deliveredSeq.Store(uint64(startSeq))
	r.statistics.ReaderCount = 1
	if rule.EventRate > 0 {
		r.limiter = rate.NewLimiter(rate.Limit(rule.EventRate), 2*r.getCreditSize())
	}
	authorID := ""
	if rule.IncludesPending {
		authorID = r.Device.ID
	}
	r.actor = store.recorder.AddReader(r.name, authorID, uint64(startSeq))
	if rule.Network == nil {
		r.source = store.devices[r.Device.Index].client.(sdkClient)
		return r, nil
	}
	r.link = link.New(link.NewModel(store.Store.Store, &r.Device), store.clock, store.selectLoop(index))
	server := store.endpoint.newServer(store.ID, r.Device.ID, r.link)
	server.URLs = store.listReaderURLs()
	if r.ownClient, err = client.NewReader(store.ID, server); err != nil {
		return nil, fmt.Errorf("open %s of store %q: %w", r.name, store.ID, err)
	}
	r.source = r.ownClient
	return r, nil
}

func (r *reader) isPaged() bool { return r.Rule.PageSize > 0 }

func (r *reader) getCreditSize() int {
	return int(min(max(1, r.Rule.EventRate*pacingPeriod.Seconds()), 1<<20))
}

// run reads from time 0 until ctx ends or, for pages, until the end of the load.
func (r *reader) run(ctx context.Context) {
	clock, read := r.store.clock, r.readStream
	if r.isPaged() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, r.store.Workload.Duration-clock.Now())
		defer cancel()
		read = r.readPages
	}
	for startTime := time.Duration(0); clock.SleepUntil(ctx, startTime); startTime = clock.Now() + readRetryDelay {
		err := read(ctx)
		if errors.Is(err, client.ErrHistoryMismatch) || errors.Is(err, client.ErrInvalid) {
			r.store.addViolation(checker.P4, r.name, "cannot resume from its own cursor %s: %v", r.cursor, err)
			return
		}
		if err != nil && ctx.Err() == nil {
			r.lastError = err
			r.statistics.ErrorCount++
		}
	}
}

func (r *reader) readStream(ctx context.Context) error {
	for message, err := range r.source.Stream(ctx, client.StreamOptions{After: r.cursor, IsLive: true, IncludePending: r.Rule.IncludesPending}) {
		if err == nil {
			err = r.consume(ctx, &message)
		}
		if err != nil {
			return err
		}
		r.cursor = message.Cursor
	}
	return nil
}

// readPages returns at the end of the log.
func (r *reader) readPages(ctx context.Context) error {
	for {
		page, err := r.source.ReadPage(ctx, client.PageOptions{After: r.cursor, Limit: r.Rule.PageSize, IncludePending: r.Rule.IncludesPending})
		if err != nil {
			return err
		}
		for index := range page.Messages {
			if err := r.consume(ctx, &page.Messages[index]); err != nil {
				// The rest of the page must not be mistaken for the next one.
				<-ctx.Done()
				return err
			}
		}
		if r.cursor = page.Cursor; page.IsEnd {
			return nil
		}
	}
}

// consume records message, unless ctx ends while it waits for the rate limit.
func (r *reader) consume(ctx context.Context, message *client.Message) error {
	if r.limiter != nil && (message.Kind == client.MessageConfirmed || message.Kind == client.MessagePending) {
		if r.creditCount == 0 {
			if err := r.limiter.WaitN(ctx, r.getCreditSize()); err != nil {
				return err
			}
			r.creditCount = r.getCreditSize()
		}
		r.creditCount--
	}
	switch now := r.store.clock.Now(); message.Kind {
	case client.MessageConfirmed:
		r.actor.RecordDelivery(now, &message.Event)
		r.shownCount.Store(max(0, r.shownCount.Load()-1))
		r.deliveredSeq.Store(message.Event.Seq)
		r.statistics.ConfirmedCount++
		if message.Event.Seq == uint64(r.Device.StartSeq) {
			r.statistics.BacklogS.Add(now.Seconds())
		}
	case client.MessagePending:
		r.actor.RecordPending(now, &message.Event)
		r.shownCount.Add(1)
		r.statistics.PendingCount++
	case client.MessageRollback:
		r.actor.RecordRollback(now, message.EventIDs)
		r.shownCount.Add(-int64(len(message.EventIDs)))
		r.statistics.RollbackCount++
		if excessCount := len(message.EventIDs) - maxUnpacedRollbackCount; excessCount > 0 {
			r.store.clock.SleepUntil(ctx, now+min(time.Duration(excessCount)*rollbackDelayPerEvent, maxRollbackDelay))
		}
	}
	return nil
}

// isDrained reports whether the reader has done all that the end of a run requires.
func (r *reader) isDrained(headSeq uint64) bool {
	return r.isPaged() || (r.deliveredSeq.Load() >= headSeq && r.shownCount.Load() <= 0)
}

func (r *reader) describeStatus() string {
	return fmt.Sprintf("seq %d, %d pending, last error: %v", r.deliveredSeq.Load(), r.shownCount.Load(), r.lastError)
}

func (r *reader) close() {
	if r.link != nil {
		r.link.Close()
		r.ownClient.Close()
	}
}
