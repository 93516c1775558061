package apiclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// Push commits the events of push. A rejection is an *apiwire.Error.
func (c *Client) Push(ctx context.Context, storeID string, push apiwire.Push) ([]apiwire.PushResult, error) {
	request := call{method: http.MethodPost, path: FormatStorePath(storeID, "events"), contentType: "application/json", body: push.EncodeBody()}
	request.parameters = apiwire.Query{TrustsSeq: push.TrustsSeq}.Encode()
	if push.WaitForTurn {
		// A node that holds the push looks like a paused one. The retry keeps its position in the queue.
		request.parameters.Set("wait_for_turn", "true")
	}
	var response apiwire.PushResponse
	isResultOf := func(result apiwire.PushResult, event eventlog.Event) bool {
		return result.ID == event.ID && result.Seq > 0
	}
	request.checkResult = func() error {
		if !slices.EqualFunc(response.Results, push.Events, isResultOf) {
			return fmt.Errorf("its %d results do not confirm the events", len(response.Results))
		}
		return nil
	}
	for deadline, headSeq := time.Now().Add(apiwire.MaxTurnWait), push.BaseSeq; ; {
		err := c.fetchJSON(ctx, request, &response)
		if err == nil {
			return response.Results, nil
		}
		_, isSilent := errors.AsType[silenceError](err)
		if !isSilent || !push.WaitForTurn || time.Now().After(deadline) || !c.hasHeadAdvanced(ctx, storeID, &headSeq) {
			return nil, fmt.Errorf("push %d events to store %q: %w", len(push.Events), storeID, err)
		}
	}
}

// hasHeadAdvanced tells a queue that moves from a cluster that has stopped. It updates headSeq.
func (c *Client) hasHeadAdvanced(ctx context.Context, storeID string, headSeq *uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, c.config.SilenceTimeout/3)
	defer cancel()
	head, err := c.ReadHead(ctx, storeID)
	if err != nil || head.Seq <= *headSeq {
		return false
	}
	*headSeq = head.Seq
	return true
}

// ReadHead returns a position that includes every event acknowledged before the call.
func (c *Client) ReadHead(ctx context.Context, storeID string) (eventlog.Cursor, error) {
	return c.ReadMaskedHead(ctx, storeID, nil)
}

// ReadMaskedHead is ReadHead for a reader with subscription, which may be nil.
func (c *Client) ReadMaskedHead(ctx context.Context, storeID string, subscription *eventlog.Subscription) (head eventlog.Cursor, err error) {
	err = c.retry(ctx, func(current *attempt) error {
		head, err = current.readHead(ctx, storeID, subscription)
		return err
	})
	if err != nil {
		return eventlog.Cursor{}, fmt.Errorf("read head of store %q: %w", storeID, err)
	}
	return head, nil
}

// ReadSignedHead is ReadHead with a signature.
func (c *Client) ReadSignedHead(ctx context.Context, storeID string) (eventlog.SignedCursor, error) {
	var position apiwire.SignedPosition
	request := call{
		method: http.MethodGet, path: FormatStorePath(storeID, "head"), parameters: apiwire.Query{IsSigned: true}.Encode(), checkResult: requireCursor(&position.Cursor.Cursor),
	}
	if err := c.fetchJSON(ctx, request, &position); err != nil {
		return eventlog.SignedCursor{}, fmt.Errorf("read head of store %q: %w", storeID, err)
	}
	return position.Cursor, nil
}

func (a *attempt) readHead(ctx context.Context, storeID string, subscription *eventlog.Subscription) (eventlog.Cursor, error) {
	var position apiwire.Position
	request := call{method: http.MethodGet, path: FormatStorePath(storeID, "head"), checkResult: requireCursor(&position.Cursor)}
	request.parameters = apiwire.Query{Subscription: subscription}.Encode()
	err := a.fetchJSON(ctx, request, &position)
	return position.Cursor, err
}

// ReadPage returns one page of confirmed events, each with its cursor.
func (c *Client) ReadPage(ctx context.Context, storeID string, query apiwire.Query) (apiwire.Page, error) {
	query.HasEventCursors = true
	request := call{method: http.MethodGet, path: FormatStorePath(storeID, "events"), parameters: query.Encode(), holdDuration: query.Wait}
	var page apiwire.Page
	request.checkResult = func() error { return cmp.Or(requireCursor(&page.Cursor)(), checkPageContinuity(query, &page)) }
	if err := c.fetchJSON(ctx, request, &page); err != nil {
		return apiwire.Page{}, fmt.Errorf("read page of store %q: %w", storeID, err)
	}
	return page, nil
}

// resumableRead is the position of a read that spans connections.
type resumableRead struct {
	query   apiwire.Query
	headSeq uint64
	isOpen  bool
}

// open sends the request, and fixes the bounds of the read that were relative to the head.
func (r *resumableRead) open(ctx context.Context, current *attempt, path string) (*http.Response, error) {
	response, err := current.send(ctx, call{method: http.MethodGet, path: path, parameters: r.query.Encode()})
	if err != nil {
		return nil, err
	}
	start, cursorError := eventlog.ParseSignedCursor(response.Header.Get(apiwire.StartCursorHeader))
	headSeq, headError := strconv.ParseUint(response.Header.Get(apiwire.HeadSeqHeader), 10, 64)
	if cursorError != nil || headError != nil {
		response.Body.Close()
		return nil, fmt.Errorf("response to GET %s%s lacks a node's headers %s and %s", current.baseURL, path, apiwire.StartCursorHeader, apiwire.HeadSeqHeader)
	}
	if startSeq, isKnown := getStartSeq(r.query); isKnown && start.Seq != startSeq || r.query.Cursor != nil && start.Cursor != *r.query.Cursor {
		response.Body.Close()
		return nil, fmt.Errorf("response to GET %s%s starts at cursor %s (seq %d), not at the requested position after seq %d", current.baseURL, path, start, start.Seq, startSeq)
	}
	r.query, r.headSeq, r.isOpen = r.query.ResumeAtSigned(start), max(r.headSeq, headSeq), true
	if r.query.IsUntilHead {
		r.query.UntilSeq, r.query.IsUntilHead = &headSeq, false
	}
	return response, nil
}

func (r *resumableRead) isComplete() bool {
	return r.query.UntilSeq != nil && r.query.Cursor.Seq >= *r.query.UntilSeq
}

// Stream yields the confirmed events that query selects, each exactly once, until
// query's end or else for ever. The first message is a KindProgress with the start
// position. A lost connection yields a KindStale. An error is the last item.
func (c *Client) Stream(ctx context.Context, storeID string, query apiwire.Query) iter.Seq2[apiwire.Message, error] {
	query.HasSignals, query.IsSigned = true, true
	return func(yield func(apiwire.Message, error) bool) {
		stream := &eventStream{resumableRead: resumableRead{query: query}, yield: yield}
		err := c.retry(ctx, func(current *attempt) error {
			err := stream.follow(ctx, current, FormatStorePath(storeID, "stream"))
			if err != nil && ctx.Err() == nil && stream.isOpen && !stream.isStale {
				if !stream.deliver(apiwire.Message{Kind: apiwire.KindStale, Cursor: *stream.query.Cursor, Signature: stream.query.Signature}) {
					return nil
				}
			}
			return err
		})
		if err != nil {
			yield(apiwire.Message{}, fmt.Errorf("stream store %q: %w", storeID, err))
		}
	}
}

type eventStream struct {
	resumableRead
	yield   func(apiwire.Message, error) bool
	isStale bool
}

// follow reads one connection. It returns nil if the stream or its consumer has finished.
func (s *eventStream) follow(ctx context.Context, current *attempt, path string) error {
	wasOpen := s.isOpen
	response, err := s.open(ctx, current, path)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if !wasOpen && !s.deliver(apiwire.Message{Kind: apiwire.KindProgress, Cursor: *s.query.Cursor, Signature: s.query.Signature}) {
		return nil
	}
	for reader := apiwire.NewStreamReader(response.Body); !s.isComplete(); {
		message, err := reader.ReadMessage()
		switch {
		case err != nil:
			return fmt.Errorf("connection to %s ended at seq %d: %w", current.baseURL, s.query.Cursor.Seq, err)
		case message.Kind == apiwire.KindStale:
			// Another node may still reach a majority.
			return fmt.Errorf("%s has no contact with a majority of the replicas", current.baseURL)
		case message.Kind == apiwire.KindProgress && message.Cursor == *s.query.Cursor:
			continue
		}
		if err := checkMessageContinuity(s.query, &message); err != nil {
			return fmt.Errorf("stream from %s: %w", current.baseURL, err)
		}
		current.hasProgressed = true
		if !s.deliver(message) {
			return nil
		}
	}
	return nil
}

func (s *eventStream) deliver(message apiwire.Message) bool {
	*s.query.Cursor, s.query.Signature, s.headSeq = message.Cursor, message.Signature, max(s.headSeq, message.HeadSeq, message.Cursor.Seq)
	if message.Kind == apiwire.KindStale || message.Kind == apiwire.KindCaughtUp {
		s.isStale = message.Kind == apiwire.KindStale
	}
	message.HeadSeq = s.headSeq
	return s.yield(message, nil)
}
