package apiwire

import (
	"cmp"
	"fmt"
	"strconv"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// MaxTurnWait is the longest time that a node holds a push with WaitForTurn.
const MaxTurnWait = 2 * time.Minute

// MaxPushBodySize bounds the JSON body of a push, in bytes. It leaves room for the
// syntax and escapes around eventlog.MaxPushSize bytes of records.
const MaxPushBodySize = 2 * eventlog.MaxPushSize

// Push is a request to commit events, together or not at all.
type Push struct {
	ClientID string
	// BaseSeq is the last event that the author replayed. BaseCursor replaces it.
	BaseSeq    uint64
	BaseCursor *eventlog.SignedCursor
	// Subscription is that of the reads behind the base, or nil. BaseCursor is masked for it.
	Subscription *eventlog.Subscription
	// Events need no ClientID.
	Events []eventlog.Event
	// WaitForTurn and TrustsSeq are query parameters, not parts of the body. See Query for TrustsSeq.
	WaitForTurn, TrustsSeq bool
	Turn                   string
}

// PushResult is the outcome of one event of a push.
type PushResult struct {
	ID          string `json:"id"`
	Seq         uint64 `json:"seq"`
	IsDuplicate bool   `json:"duplicate"`
}

// PushResponse is the body of a successful push.
type PushResponse struct {
	Results []PushResult `json:"results"`
}

// EncodeBody returns the JSON body of p.
func (p *Push) EncodeBody() []byte {
	body := appendString([]byte(`{"client_id":`), p.ClientID)
	if p.BaseCursor != nil {
		body = appendString(append(body, `,"base_cursor":`...), p.BaseCursor.String())
	} else {
		body = strconv.AppendUint(append(body, `,"base_seq":`...), p.BaseSeq, 10)
	}
	if p.Turn != "" {
		body = appendString(append(body, `,"turn":`...), p.Turn)
	}
	if s := p.Subscription; s != nil {
		body = appendStrings(append(body, `,"subscription":{"topics":`...), s.Names())
		body = appendStrings(append(body, `,"topic_prefixes":`...), s.Prefixes())
		body = append(appendStrings(append(body, `,"authors":`...), s.Authors()), '}')
	}
	body = append(body, `,"events":[`...)
	for index, event := range p.Events {
		if index > 0 {
			body = append(body, ',')
		}
		event.Seq, event.ClientID = 0, ""
		body = AppendEvent(body, &event, 0, nil, FramingDocument)
	}
	return append(body, "]}"...)
}

// ParsePush decodes and validates the body of a push. The result shares memory with
// body. Its BaseSeq and the ClientID of each event are always set.
func ParsePush(body []byte) (Push, error) {
	var push Push
	var hasBaseSeq bool
	err := scanObject(body, true, func(name, value []byte) (err error) {
		switch string(name) {
		case "client_id":
			push.ClientID, err = decodeString(value)
		case "base_seq":
			push.BaseSeq, err = decodeNumber(value)
			hasBaseSeq = !isNull(value)
		case "base_cursor":
			push.BaseCursor, err = decodeCursor(value)
		case "subscription":
			if !isNull(value) {
				push.Subscription, err = decodeSubscription(value)
			}
		case "turn":
			push.Turn, err = decodeString(value)
		case "events":
			push.Events, err = decodeList(value, eventlog.MaxPushEventCount, parsePushedEvent)
		default:
			err = errUnknownField
		}
		return err
	})
	switch {
	case err != nil:
		return Push{}, err
	case push.BaseCursor == nil && !hasBaseSeq:
		return Push{}, newInvalidError("push has neither base_seq nor base_cursor")
	case push.BaseCursor != nil && hasBaseSeq && push.BaseSeq != push.BaseCursor.Seq:
		return Push{}, newInvalidError("base_seq is %d, but base_cursor is at seq %d", push.BaseSeq, push.BaseCursor.Seq)
	case push.BaseCursor != nil:
		push.BaseSeq = push.BaseCursor.Seq
	}
	for index := range push.Events {
		event := &push.Events[index]
		event.Seq, event.ClientID = 0, cmp.Or(event.ClientID, push.ClientID)
	}
	return push, push.validate()
}

func (p *Push) validate() error {
	if err := eventlog.ValidateName("client_id", p.ClientID); err != nil {
		return err
	}
	if len(p.Events) == 0 {
		return newInvalidError("push has no events")
	}
	if p.Turn != "" {
		if err := eventlog.ValidateName("turn", p.Turn); err != nil {
			return err
		}
	}
	indexByID := make(map[string]int, len(p.Events))
	for index := range p.Events {
		event := &p.Events[index]
		if err := event.Validate(); err != nil {
			return fmt.Errorf("events: index %d: %w", index, err)
		}
		if err := p.Subscription.CheckScope(event.ConflictKeys); err != nil {
			return newInvalidError("events: index %d: %v", index, err)
		}
		if event.ClientID != p.ClientID {
			return newInvalidError("events: index %d has client_id %q, expected %q", index, event.ClientID, p.ClientID)
		}
		if firstIndex, isRepeated := indexByID[event.ID]; isRepeated {
			return newInvalidError("events: indexes %d and %d both have id %q", firstIndex, index, event.ID)
		}
		indexByID[event.ID] = index
	}
	return nil
}

func decodeSubscription(data []byte) (*eventlog.Subscription, error) {
	var names, prefixes, authors []string
	err := scanObject(data, true, func(name, value []byte) (err error) {
		switch string(name) {
		case "topics":
			names, err = decodeList(value, eventlog.MaxSubscriptionNameCount, decodeString)
		case "topic_prefixes":
			prefixes, err = decodeList(value, eventlog.MaxSubscriptionPrefixCount, decodeString)
		case "authors":
			authors, err = decodeList(value, eventlog.MaxSubscriptionAuthorCount, decodeString)
		default:
			err = errUnknownField
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return eventlog.NewSubscription(names, prefixes, authors)
}

// parsePushedEvent ignores the fields that the server assigns, so that an event from a read can be pushed.
func parsePushedEvent(data []byte) (eventlog.Event, error) {
	event, err := ParseEvent(data)
	return event.Event, err
}
