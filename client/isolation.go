package client

import (
	"bytes"
	"iter"
	"slices"

	"github.com/wistera/lineal/internal/device/decoding"
	"github.com/wistera/lineal/internal/device/instrument"
	"github.com/wistera/lineal/internal/device/keyvalue"
	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// Go has no read-only slices, so every slice that passes between a Store and the app
// is copied. Otherwise a write to one would escape rollbacks and checkpoints, or change
// an event before it is pushed. See journal/sdk-parity.md.

func init() {
	instrument.SetLastURL = func(options any, url string) { options.(*Options).lastURL = url }
	instrument.ObserveView = func(options any, observeSnapshot func(Cursor, []keyvalue.Entry)) {
		options.(*Options).observeSnapshot = observeSnapshot
	}
	instrument.ShareEvents = func(options any, reduce syncstate.Reducer, rebase syncstate.RebaseFunc, cache *decoding.Cache) {
		o := options.(*Options)
		o.sharesEvents, o.reduce, o.rebase, o.decodeCache = true, reduce, rebase, cache
	}
}

// isolateFunctions makes the app's functions in o work on copies, and sets their internal forms.
// The devices of the harness, which share even their decoded events, are exempt.
func (o *Options) isolateFunctions() {
	if o.sharesEvents {
		return
	}
	if reduce := o.Reduce; reduce != nil {
		o.reduce = func(transaction Transaction, event *LogEvent) error {
			call := newReducerCall(transaction, event)
			defer func() { call.transaction = nil }()
			return reduce(call, &call.event)
		}
	}
	if rebase := o.Rebase; rebase != nil {
		o.rebase = func(view View, event *LogEvent) Decision {
			return rebase(copyingView{view}, new(ToEvent(cloneEvent(*event))))
		}
	}
	if skipEvent := o.SkipEvent; skipEvent != nil {
		o.skipEvent = func(event *LogEvent, err error) bool {
			return skipEvent(new(ToEvent(cloneEvent(*event))), &ReducerError{Seq: event.Seq, Err: err})
		}
	}
	if onConfirmed := o.OnConfirmed; onConfirmed != nil {
		o.OnConfirmed = func(records []Record) { onConfirmed(cloneRecords(records)) }
	}
	if onOutcome := o.OnOutcome; onOutcome != nil {
		o.OnOutcome = func(outcome Outcome) { onOutcome(cloneOutcome(outcome)) }
	}
}

// copyingView returns copies of the values of view, and hides its other methods.
type copyingView struct{ view View }

func (c copyingView) Get(key string) ([]byte, bool) {
	value, isFound := c.view.Get(key)
	return bytes.Clone(value), isFound
}

func (c copyingView) Scan(prefix string, options ...ScanOption) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for key, value := range c.view.Scan(prefix, options...) {
			if !yield(key, bytes.Clone(value)) {
				return
			}
		}
	}
}

func (c copyingView) Count(prefix string, options ...ScanOption) int {
	return c.view.Count(prefix, options...)
}

// reducerCall holds both arguments of one call of the Reducer.
type reducerCall struct {
	// transaction is nil after the call.
	transaction Transaction
	event       Event
	// original is the event that the app cannot reach.
	original *LogEvent
}

func newReducerCall(transaction Transaction, event *LogEvent) *reducerCall {
	arena := callArenas.Get().(*callArena)
	call := arena.allocateCall()
	*call = reducerCall{transaction, ToEvent(*event), event}
	call.event.Data, call.event.ConflictKeys = arena.cloneBytes(event.Data), slices.Clone(event.ConflictKeys)
	callArenas.Put(arena)
	return call
}

func (c *reducerCall) getTransaction() Transaction {
	if c.transaction == nil {
		panic("client: the Transaction is used after its Reducer has returned")
	}
	return c.transaction
}

func (c *reducerCall) Get(key string) ([]byte, bool) { return copyingView{c.getTransaction()}.Get(key) }

// Scan hides the writes of the loop's body from the loop, as the TypeScript SDK does.
func (c *reducerCall) Scan(prefix string, options ...ScanOption) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		var entries []keyvalue.Entry
		for key, value := range c.getTransaction().Scan(prefix, options...) {
			entries = append(entries, keyvalue.Entry{Key: key, Value: value})
		}
		for _, entry := range entries {
			if !yield(entry.Key, bytes.Clone(entry.Value)) {
				return
			}
		}
	}
}

func (c *reducerCall) Count(prefix string, options ...ScanOption) int {
	return c.getTransaction().Count(prefix, options...)
}

func (c *reducerCall) Set(key string, value []byte) {
	// Many reducers store the payload, which needs no second copy.
	stored := c.original.Data
	if !bytes.Equal(value, stored) {
		stored = bytes.Clone(value)
	}
	c.getTransaction().Set(key, stored)
}

func (c *reducerCall) Delete(key string) { c.getTransaction().Delete(key) }

func (c *reducerCall) GetSeq() uint64 { return c.getTransaction().GetSeq() }

func cloneEvent(event LogEvent) LogEvent {
	event.Data, event.ConflictKeys, event.Topics = bytes.Clone(event.Data), slices.Clone(event.ConflictKeys), slices.Clone(event.Topics)
	return event
}

func cloneOutcome(outcome Outcome) Outcome {
	outcome.Event = cloneEvent(outcome.Event)
	return outcome
}

func cloneRecords(records []Record) []Record {
	clones := slices.Clone(records)
	for index := range clones {
		clones[index] = eventlog.NewRecord(&records[index].Event)
	}
	return clones
}

func cloneStreamEvents(stream iter.Seq2[Message, error]) iter.Seq2[Message, error] {
	return func(yield func(Message, error) bool) {
		stream(func(message Message, err error) bool {
			message.Event = cloneEvent(message.Event)
			return yield(message, err)
		})
	}
}
