package main

import (
	"context"
	"slices"

	"github.com/wistera/lineal/client"
)

// timeline holds the latest confirmed events, followed by the pending ones.
type timeline struct {
	store              *client.Store
	filter             client.Filter
	confirmed, pending []client.LogEvent
	cursor             string
}

// loadTimeline starts with one backward page, whose newest cursor is where update continues.
func loadTimeline(ctx context.Context, store *client.Store, filter client.Filter) (*timeline, error) {
	t := &timeline{store: store, filter: filter, cursor: store.Status().Cursor.String()}
	page, err := store.ReadPage(ctx, client.PageOptions{Before: t.cursor, Limit: 20, Filter: filter})
	for _, message := range slices.Backward(page.Messages) {
		t.confirmed = append(t.confirmed, message.Event)
	}
	return t, err
}

// update applies the messages since the last call and returns the drops among them.
func (t *timeline) update(ctx context.Context) (drops []client.Message, err error) {
	for message, err := range t.store.Stream(ctx, client.StreamOptions{After: t.cursor, IncludePending: true, Filter: t.filter}) {
		if err != nil {
			return drops, err
		}
		switch message.Kind {
		case client.MessagePending:
			t.pending = append(t.pending, message.Event)
		case client.MessageRollback:
			t.pending = t.pending[:len(t.pending)-len(message.EventIDs)]
		case client.MessageConfirmed:
			// If any events are pending, this is the first of them, confirmed in place.
			t.pending = t.pending[min(1, len(t.pending)):]
			t.confirmed = append(t.confirmed, message.Event)
		case client.MessageDropped, client.MessageRefused:
			drops = append(drops, message)
		}
		t.cursor = message.Cursor
	}
	return drops, nil
}

func (t *timeline) listEvents() []client.LogEvent { return slices.Concat(t.confirmed, t.pending) }
