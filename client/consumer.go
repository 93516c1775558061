package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/wistera/lineal/internal/device/eventstream"
	"github.com/wistera/lineal/internal/protocol/apiwire"
)

const (
	defaultPageLimit = 100
	// maxPageLimit bounds the memory of a page, whatever its Limit.
	maxPageLimit = 10_000
)

// errConsumerStopped ends a stream whose consumer has left its loop.
var errConsumerStopped = errors.New("consumer stopped")

// consumer is the receiving end of a stream, through a Store or a Reader.
type consumer struct {
	ctx      context.Context
	position *eventstream.Position
	filter   apiwire.Filter
	yield    func(Message, error) bool
	// lastSignal is MessageCaughtUp, MessageStale or empty.
	lastSignal MessageKind
	// isTokenRejected describes the latest failure.
	isTokenRejected bool
}

// newStream returns an iterator that calls run with a new consumer, whose
// position run must set. An error is the iterator's last item.
func newStream(ctx context.Context, storeID string, filter Filter, run func(c *consumer) error) iter.Seq2[Message, error] {
	return func(yield func(Message, error) bool) {
		err := run(&consumer{ctx: ctx, filter: apiwire.Filter(filter), yield: yield})
		if err != nil && !errors.Is(err, errConsumerStopped) {
			yield(Message{}, fmt.Errorf("stream store %q: %w", storeID, exposeServerError(err)))
		}
	}
}

func (c *consumer) send(message Message) error {
	if c.ctx.Err() != nil {
		return context.Cause(c.ctx)
	}
	if !c.yield(message, nil) {
		return errConsumerStopped
	}
	return nil
}

func (c *consumer) advance(confirmed []Record) error {
	return c.sendMessages(c.position.Advance(confirmed, nil, c.filter))
}

func (c *consumer) sendMessages(messages iter.Seq[Message]) error {
	for message := range messages {
		if err := c.send(message); err != nil {
			return err
		}
	}
	return nil
}

// signal reports a change between caught up and stale.
func (c *consumer) signal(kind MessageKind, reason string) error {
	if kind == c.lastSignal {
		return nil
	}
	c.lastSignal = kind
	message := Message{Kind: kind, Reason: reason}
	if c.position != nil {
		message.Cursor = c.position.String()
	} else {
		message.Cursor = Head // The server has not told its head yet.
	}
	return c.send(message)
}

// waitAfterFailure returns nil if the read that failed with err should be repeated.
func (c *consumer) waitAfterFailure(endpoint *endpoint, err error) error {
	_, hasSyncStopped := errors.AsType[*ReducerError](err)
	if errors.Is(err, errConsumerStopped) || c.ctx.Err() != nil || hasSyncStopped || endpoint.isPermanent(err) {
		return err
	}
	// The first failure after a token's expiry is only the end of the response.
	wasTokenRejected := c.isTokenRejected
	if c.isTokenRejected = isAuthenticationError(exposeServerError(err)); c.isTokenRejected && !wasTokenRejected {
		c.lastSignal = ""
	}
	if err := c.signal(MessageStale, err.Error()); err != nil {
		return err
	}
	select {
	case <-time.After(getBackoff(maxReadBackoffExponent)):
		return nil
	case <-c.ctx.Done():
		return context.Cause(c.ctx)
	}
}

// parsePosition calls readHead only for the cursor Head.
func parsePosition(start Cursor, cursor string, readHead func() (Cursor, error)) (*eventstream.Position, error) {
	switch cursor {
	case "":
		return &eventstream.Position{Confirmed: start}, nil
	case Head:
		head, err := readHead()
		if err != nil {
			return nil, err
		}
		return &eventstream.Position{Confirmed: head}, nil
	}
	return eventstream.ParsePosition(cursor)
}

// normalize validates o and applies the default and the maximum of Limit.
func (o *PageOptions) normalize() error {
	switch {
	case o.Limit < 0:
		return fmt.Errorf("the option Limit is %d, minimum 0: %w", o.Limit, ErrInvalid)
	case o.Before != "" && (o.After != "" || o.IncludePending):
		return fmt.Errorf("the option Before excludes After and IncludePending: %w", ErrInvalid)
	case o.Limit == 0:
		o.Limit = defaultPageLimit
	}
	o.Limit = min(o.Limit, maxPageLimit)
	return nil
}

func wrapPageError(storeID string, page Page, err error) (Page, error) {
	if err != nil {
		return Page{}, fmt.Errorf("read a page of store %q: %w", storeID, exposeServerError(err))
	}
	return page, nil
}
