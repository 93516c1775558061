package apiwire

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	// MaxFilterValueCount bounds the values of each kind in a Filter.
	MaxFilterValueCount = 64
	// MaxWait bounds Query.Wait.
	MaxWait = time.Minute
	// TokenParameter is read by the authenticator, for every endpoint.
	TokenParameter = "access_token"
)

// The query parameters of each endpoint.
var (
	rangeParameters        = []string{"cursor", "after_seq", "since", "from", "until_seq", "until", "trust_seq", "signed"}
	filterParameters       = []string{"type", "client_id", "conflict_key"}
	subscriptionParameters = []string{"topic", "topic_prefix", "author"}

	PageParameters   = slices.Concat(rangeParameters, filterParameters, subscriptionParameters, []string{"limit", "direction", "wait_ms", "event_cursors", "local"})
	StreamParameters = slices.Concat(rangeParameters, filterParameters, subscriptionParameters, []string{"signals"})
	BlockParameters  = slices.Concat(rangeParameters, []string{"local"})
	HeadParameters   = slices.Concat([]string{"cursor", "after_seq", "local", "trust_seq", "signed"}, subscriptionParameters)
	PushParameters   = []string{"wait_for_turn", "trust_seq"}
)

// Filter selects events. An event must match one value of every non-empty list.
type Filter struct {
	Types, ClientIDs []string
	// ConflictKeys matches the events that name a key, so never a whole-store event.
	ConflictKeys []string
}

// IsEmpty reports whether f matches every event.
func (f *Filter) IsEmpty() bool { return len(f.Types)+len(f.ClientIDs)+len(f.ConflictKeys) == 0 }

// Matches reports whether f selects event.
func (f *Filter) Matches(event *eventlog.Event) bool {
	isNamed := func(key string) bool { return slices.Contains(event.ConflictKeys, key) }
	return (len(f.Types) == 0 || slices.Contains(f.Types, event.Type)) &&
		(len(f.ClientIDs) == 0 || slices.Contains(f.ClientIDs, event.ClientID)) &&
		(len(f.ConflictKeys) == 0 || slices.ContainsFunc(f.ConflictKeys, isNamed))
}

func (f *Filter) getListsByParameter() map[string]*[]string {
	return map[string]*[]string{"type": &f.Types, "client_id": &f.ClientIDs, "conflict_key": &f.ConflictKeys}
}

// Query holds the parameters of a read.
type Query struct {
	// At most one of Cursor, AfterSeq, Since and IsFromHead sets the start position. The
	// default is the start of the log, or its head for a backward read.
	Cursor     *eventlog.Cursor
	AfterSeq   *uint64
	IsFromHead bool
	// Since selects the position before the first event that was committed at or after it.
	Since *time.Time
	// Signature is that of Cursor's token, if it has one.
	Signature eventlog.Signature
	// IsSigned asks for signed cursors in the response.
	IsSigned bool
	// TrustsSeq accepts AfterSeq beyond a store's cut: the caller has it from the current history, or checks the hashes.
	TrustsSeq bool
	// UntilSeq is the position at which the read ends. IsUntilHead sets it to the
	// head at the time of the request.
	UntilSeq    *uint64
	IsUntilHead bool
	// IsBackward pages through the events before the start position, newest first.
	IsBackward bool
	// Limit bounds the events of a page; 0 selects the server's default.
	Limit int
	// Wait holds a page that would be empty until an event matches.
	Wait   time.Duration
	Filter Filter
	// Subscription, if not nil, selects the events that Filter then narrows. All cursors are masked for it. It must have a value.
	Subscription *eventlog.Subscription
	// IsLocal reads the node's own replica, which may lag.
	IsLocal bool
	// HasEventCursors adds its cursor to each event of a page.
	HasEventCursors bool
	// HasSignals turns the signals of a stream from comments into named events.
	HasSignals bool
}

// ResumeAt returns q with cursor as its start position.
func (q Query) ResumeAt(cursor eventlog.Cursor) Query {
	return q.ResumeAtSigned(eventlog.SignedCursor{Cursor: cursor})
}

// ResumeAtSigned is ResumeAt for a cursor that may prove a loss.
func (q Query) ResumeAtSigned(signed eventlog.SignedCursor) Query {
	q.Cursor, q.Signature, q.AfterSeq, q.Since, q.IsFromHead = &signed.Cursor, signed.Signature, nil, nil, false
	return q
}

// Encode returns q as URL parameters.
func (q Query) Encode() url.Values {
	values := url.Values{}
	setIf := func(condition bool, name, value string) {
		if condition {
			values.Set(name, value)
		}
	}
	if q.Cursor != nil {
		values.Set("cursor", eventlog.SignedCursor{Cursor: *q.Cursor, Signature: q.Signature}.String())
	}
	if q.AfterSeq != nil {
		values.Set("after_seq", strconv.FormatUint(*q.AfterSeq, 10))
	}
	if q.Since != nil {
		values.Set("since", q.Since.Format(time.RFC3339Nano))
	}
	if q.UntilSeq != nil {
		values.Set("until_seq", strconv.FormatUint(*q.UntilSeq, 10))
	}
	setIf(q.IsFromHead, "from", "head")
	setIf(q.IsSigned, "signed", "true")
	setIf(q.TrustsSeq, "trust_seq", "true")
	setIf(q.IsUntilHead, "until", "head")
	setIf(q.IsBackward, "direction", "backward")
	setIf(q.Limit != 0, "limit", strconv.Itoa(q.Limit))
	setIf(q.Wait > 0, "wait_ms", strconv.FormatInt(q.Wait.Milliseconds(), 10))
	setIf(q.IsLocal, "local", "true")
	setIf(q.HasEventCursors, "event_cursors", "true")
	setIf(q.HasSignals, "signals", "true")
	for name, list := range q.Filter.getListsByParameter() {
		if len(*list) > 0 {
			values[name] = *list
		}
	}
	if s := q.Subscription; s != nil {
		values["topic"], values["topic_prefix"], values["author"] = s.Names(), s.Prefixes(), s.Authors()
	}
	return values
}

// ParseQuery decodes and validates the query string of an endpoint that takes parameterNames.
func ParseQuery(rawQuery string, parameterNames []string) (Query, error) {
	parser := newParameterParser(rawQuery)
	parser.refuseUnknown(parameterNames)
	query := Query{
		AfterSeq:        parser.parseNumber("after_seq"),
		Since:           parser.parseTime("since"),
		IsFromHead:      parser.parseChoice("from", "start", "head"),
		UntilSeq:        parser.parseNumber("until_seq"),
		IsUntilHead:     parser.parseChoice("until", "never", "head"),
		IsBackward:      parser.parseChoice("direction", "forward", "backward"),
		IsSigned:        parser.parseFlag("signed"),
		TrustsSeq:       parser.parseFlag("trust_seq"),
		IsLocal:         parser.parseFlag("local"),
		HasEventCursors: parser.parseFlag("event_cursors"),
		HasSignals:      parser.parseFlag("signals"),
	}
	if token, isPresent := parser.getValue("cursor"); isPresent {
		signed, err := eventlog.ParseSignedCursor(token)
		query.Cursor, query.Signature = &signed.Cursor, signed.Signature
		parser.recordError(err)
	}
	query.Limit, query.Wait = parser.parseLimit(), parser.parseWait()
	for name, list := range query.Filter.getListsByParameter() {
		*list = parser.parseNames(name)
	}
	query.Subscription = parser.parseSubscription()
	parser.refuseCombination("cursor", "after_seq", "since", "from")
	parser.refuseCombination("until_seq", "until")
	if query.Wait > 0 && (query.IsBackward || query.IsLocal) {
		parser.recordError(newInvalidError("wait_ms applies neither to direction=backward nor to local=true"))
	}
	if query.IsBackward && (query.IsUntilHead || parser.values.Get("from") == "start") {
		parser.recordError(newInvalidError("from=start and until=head do not apply to direction=backward"))
	}
	return query, parser.err
}

// ParseWaitForTurn decodes the query string of a push.
func ParseWaitForTurn(rawQuery string) (bool, error) {
	parser := newParameterParser(rawQuery)
	waitsForTurn := parser.parseFlag("wait_for_turn")
	return waitsForTurn, parser.err
}

// parameterParser keeps its first error.
type parameterParser struct {
	values url.Values
	err    error
}

func newParameterParser(rawQuery string) *parameterParser {
	values, err := url.ParseQuery(rawQuery)
	if err != nil {
		// Skipping a malformed pair would silently change the start or the filter.
		err = newInvalidError("query string: %v", err)
	}
	return &parameterParser{values, err}
}

func (p *parameterParser) recordError(err error) { p.err = cmp.Or(p.err, err) }

func (p *parameterParser) getValue(name string) (value string, isPresent bool) {
	if valueCount := len(p.values[name]); valueCount > 1 {
		p.recordError(newInvalidError("parameter %s is given %d times", name, valueCount))
	}
	return p.values.Get(name), p.values.Has(name)
}

func (p *parameterParser) parseNumber(name string) *uint64 {
	value, isPresent := p.getValue(name)
	if !isPresent {
		return nil
	}
	number, err := strconv.ParseUint(value, 10, 64)
	if err != nil {
		p.recordError(newInvalidError("%s is %.64q, expected a non-negative integer", name, value))
	}
	return &number
}

func (p *parameterParser) parseTime(name string) *time.Time {
	value, isPresent := p.getValue(name)
	if !isPresent {
		return nil
	}
	// An unescaped plus sign of an offset arrives as a space.
	parsed, err := parseTime(name, strings.ReplaceAll(value, " ", "+"))
	p.recordError(err)
	return &parsed
}

func (p *parameterParser) parseChoice(name, falseValue, trueValue string) bool {
	value, isPresent := p.getValue(name)
	if isPresent && value != falseValue && value != trueValue {
		p.recordError(newInvalidError("%s is %.64q, expected %s or %s", name, value, falseValue, trueValue))
	}
	return value == trueValue
}

func (p *parameterParser) parseLimit() int {
	limit := p.parseNumber("limit")
	if limit == nil {
		return 0
	}
	if *limit == 0 {
		p.recordError(newInvalidError("limit is 0, minimum 1"))
	}
	return int(min(*limit, math.MaxInt32))
}

func (p *parameterParser) parseWait() time.Duration {
	if wait := p.parseNumber("wait_ms"); wait != nil {
		return time.Duration(min(*wait, uint64(MaxWait.Milliseconds()))) * time.Millisecond
	}
	return 0
}

func (p *parameterParser) parseFlag(name string) bool { return p.parseChoice(name, "false", "true") }

func (p *parameterParser) parseNames(name string) []string {
	names := p.values[name]
	if len(names) > MaxFilterValueCount {
		p.recordError(fmt.Errorf("%s has %d values, maximum %d: %w", name, len(names), MaxFilterValueCount, eventlog.ErrTooLarge))
	}
	for _, value := range names {
		p.recordError(eventlog.ValidateName(name, value))
	}
	return names
}

func (p *parameterParser) parseSubscription() *eventlog.Subscription {
	if !slices.ContainsFunc(subscriptionParameters, p.values.Has) {
		return nil
	}
	subscription, err := eventlog.NewSubscription(p.parseNames("topic"), p.parseNames("topic_prefix"), p.parseNames("author"))
	p.recordError(err)
	return subscription
}

// refuseUnknown keeps a misspelled start position or filter from selecting the whole log.
func (p *parameterParser) refuseUnknown(knownNames []string) {
	for _, name := range slices.Sorted(maps.Keys(p.values)) {
		if name != TokenParameter && !slices.Contains(knownNames, name) {
			p.recordError(newInvalidError("unknown parameter %.64q; this endpoint takes %s", name, cmp.Or(strings.Join(knownNames, ", "), "none")))
		}
	}
}

func (p *parameterParser) refuseCombination(names ...string) {
	names = slices.DeleteFunc(names, func(name string) bool { return !p.values.Has(name) })
	if len(names) > 1 {
		p.recordError(newInvalidError("parameters %s and %s exclude each other", names[0], names[1]))
	}
}

// Page is the response to a read of events.
type Page struct {
	Events []Event `json:"events"`
	PageEnd
}

// PageEnd tells the reader of a page how to continue.
type PageEnd = pageEnd[eventlog.Cursor]

// SignedPageEnd is a PageEnd as a node sends it.
type SignedPageEnd = pageEnd[eventlog.SignedCursor]

type pageEnd[Cursor any] struct {
	// Cursor is past every event that the page returned or its filter skipped.
	Cursor  Cursor `json:"cursor"`
	HeadSeq uint64 `json:"head_seq"`
	// HasMore reports whether confirmed events remain between Cursor and the end of the read.
	HasMore bool `json:"has_more"`
}

// Position describes a reader's position. It is also the response to a read of the
// head and to an import.
type Position = position[eventlog.Cursor]

// SignedPosition is a Position as a node sends it.
type SignedPosition = position[eventlog.SignedCursor]

type position[Cursor any] struct {
	Cursor  Cursor `json:"cursor"`
	HeadSeq uint64 `json:"head_seq"`
}
