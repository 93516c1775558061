package client

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/wistera/lineal/internal/device/eventstream"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

var errPendingNeedsStore = fmt.Errorf("IncludePending needs a Store: %w", ErrInvalid)

// Reader reads a store's confirmed events from the server and keeps no state. It
// needs only read rights. Reads continue on another address after a failure.
type Reader struct{ endpoint *endpoint }

// NewReader returns a Reader. It opens no connection.
func NewReader(storeID string, server Server) (*Reader, error) {
	endpoint, err := newEndpoint(storeID, server)
	if err == nil && len(server.URLs) == 0 {
		err = fmt.Errorf("Server.URLs is empty: %w", ErrInvalid)
	}
	if err != nil {
		return nil, fmt.Errorf("create a reader of store %q: %w", storeID, err)
	}
	return &Reader{endpoint}, nil
}

// Close releases idle connections. A stream ends with its context.
func (r *Reader) Close() { r.endpoint.close() }

// Stream yields each confirmed event that options select exactly once, in order.
// A bounded stream includes every event acknowledged before it began and ends
// with MessageCaughtUp. While the cluster is unreachable, a stream yields
// MessageStale and keeps trying. An error is the last item.
func (r *Reader) Stream(ctx context.Context, options StreamOptions) iter.Seq2[Message, error] {
	return newStream(ctx, r.endpoint.storeID, options.Filter, func(c *consumer) (err error) {
		if options.IncludePending {
			return errPendingNeedsStore
		}
		subscription, err := newReadSubscription(options.Topics)
		if err != nil {
			return err
		}
		if options.After != Head {
			if c.position, err = r.resolvePosition(ctx, options.After, subscription); err != nil {
				return err
			}
		}
		read := &streamRead{Reader: r, consumer: c, isLive: options.IsLive, subscription: subscription}
		for {
			if err = read.follow(); err == nil {
				return c.signal(MessageCaughtUp, "")
			}
			if err = c.waitAfterFailure(r.endpoint, err); err != nil {
				return err
			}
		}
	})
}

// streamRead is the state of one stream that outlasts its attempts.
type streamRead struct {
	*Reader
	consumer     *consumer
	isLive       bool
	subscription *eventlog.Subscription
	// untilSeq is the end of a bounded stream, once a node has reported the head.
	untilSeq *uint64
}

func (r *streamRead) follow() error {
	c := r.consumer
	if c.position != nil {
		// A cursor from a stream with pending events needs their rollback.
		if err := c.advance(nil); err != nil {
			return err
		}
	}
	if c.position == nil || (!r.isLive && r.untilSeq == nil) {
		head, err := r.resolvePosition(c.ctx, Head, r.subscription)
		if err != nil {
			return err
		}
		if c.position = cmp.Or(c.position, head); !r.isLive {
			// The next request reports a cursor beyond the head as a history mismatch.
			r.untilSeq = new(max(head.Confirmed.Seq, c.position.Confirmed.Seq))
		}
	}
	// The stored blocks are the cheapest way to the head, but only the event
	// stream can filter on the server.
	if c.filter.IsEmpty() && r.subscription == nil {
		if err := r.followBlocks(c); err != nil || !r.isLive {
			return err
		}
	}
	return r.followEvents(c)
}

func (r *streamRead) followBlocks(c *consumer) error {
	query := apiwire.Query{UntilSeq: r.untilSeq}.ResumeAt(c.position.Confirmed)
	return r.endpoint.readRecords(c.ctx, query, func(_ eventlog.Block, records []Record) error { return c.advance(records) })
}

func (r *streamRead) followEvents(c *consumer) error {
	query := apiwire.Query{Filter: c.filter, Subscription: r.subscription, UntilSeq: r.untilSeq}.ResumeAt(c.position.Confirmed)
	for message, err := range r.endpoint.getAPI().Stream(c.ctx, r.endpoint.storeID, query) {
		if err != nil {
			return err
		}
		hasMoved := message.Cursor != c.position.Confirmed
		c.position.Confirmed = message.Cursor
		if message.Kind == apiwire.KindEvent {
			err = c.send(Message{Kind: MessageConfirmed, Event: message.Event, Cursor: c.position.String()})
		} else if hasMoved {
			err = c.send(Message{Kind: MessageProgress, Cursor: c.position.String()})
		}
		if err == nil && message.Kind == apiwire.KindStale {
			err = c.signal(MessageStale, "the node is unreachable or has lost the majority")
		} else if err == nil && message.Kind == apiwire.KindCaughtUp && r.isLive {
			err = c.signal(MessageCaughtUp, "")
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ReadPage returns one page. A page with IsEnd includes every event acknowledged
// before the call. It fails if no node has answered for a few seconds.
func (r *Reader) ReadPage(ctx context.Context, options PageOptions) (Page, error) {
	page, err := r.readPage(ctx, options)
	return wrapPageError(r.endpoint.storeID, page, err)
}

func (r *Reader) readPage(ctx context.Context, options PageOptions) (Page, error) {
	if options.IncludePending {
		return Page{}, errPendingNeedsStore
	}
	if err := options.normalize(); err != nil {
		return Page{}, err
	}
	subscription, err := newReadSubscription(options.Topics)
	if err != nil {
		return Page{}, err
	}
	position, err := r.resolvePosition(ctx, options.After+options.Before, subscription)
	if err != nil {
		return Page{}, err
	}
	query := apiwire.Query{IsBackward: options.Before != "", Limit: options.Limit, Filter: apiwire.Filter(options.Filter), Subscription: subscription}
	if !query.IsBackward {
		if rollback := slices.Collect(position.Advance(nil, nil, query.Filter)); len(rollback) > 0 {
			return Page{Messages: rollback, Cursor: position.String()}, nil
		}
	}
	response, err := r.endpoint.getAPI().ReadPage(ctx, r.endpoint.storeID, query.ResumeAt(position.Confirmed))
	if err != nil {
		return Page{}, err
	}
	page := Page{Messages: make([]Message, len(response.Events)), Cursor: response.Cursor.String(), IsEnd: !response.HasMore}
	for index, event := range response.Events {
		page.Messages[index] = Message{Kind: MessageConfirmed, Event: event.Event, Cursor: event.Cursor.String()}
	}
	return page, nil
}

func (r *Reader) resolvePosition(ctx context.Context, cursor string, subscription *eventlog.Subscription) (*eventstream.Position, error) {
	return parsePosition(subscription.MaskCursor(eventlog.StartCursor(r.endpoint.storeID)), cursor, func() (Cursor, error) {
		return r.endpoint.getAPI().ReadMaskedHead(ctx, r.endpoint.storeID, subscription)
	})
}

// newReadSubscription refuses empty topics, which a request cannot tell from the whole store.
func newReadSubscription(topics *Topics) (*eventlog.Subscription, error) {
	if topics != nil && len(topics.Names)+len(topics.Prefixes) == 0 {
		return nil, fmt.Errorf("the option Topics has neither Names nor Prefixes: %w", ErrInvalid)
	}
	return topics.newSubscription()
}
