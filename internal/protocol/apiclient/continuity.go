package apiclient

import (
	"fmt"

	"github.com/wistera/lineal/internal/protocol/apiwire"
)

// A response that skips or repeats events fails its attempt, and the next attempt starts at the
// last position that was delivered. A filter or a subscription may skip events, so only their order can be checked.

// getStartSeq returns the position at which query starts, unless the node determines it.
func getStartSeq(query apiwire.Query) (seq uint64, isKnown bool) {
	switch {
	case query.Cursor != nil:
		return query.Cursor.Seq, true
	case query.AfterSeq != nil:
		return *query.AfterSeq, true
	}
	return 0, query.Since == nil && !query.IsFromHead && !query.IsBackward
}

// checkStep returns an error unless a read of query that passes eventCount events can lead from fromSeq to toSeq.
func checkStep(query apiwire.Query, fromSeq, toSeq, eventCount uint64) error {
	lowSeq, highSeq := fromSeq, toSeq
	if query.IsBackward {
		lowSeq, highSeq = toSeq, fromSeq
	}
	if highSeq < lowSeq+eventCount || query.Filter.IsEmpty() && query.Subscription == nil && highSeq > lowSeq+eventCount {
		return fmt.Errorf("position moves from seq %d to seq %d with %d events", fromSeq, toSeq, eventCount)
	}
	return nil
}

// checkMessageContinuity checks the next message of a stream that is at query.Cursor.
func checkMessageContinuity(query apiwire.Query, message *apiwire.Message) error {
	if message.Kind != apiwire.KindEvent {
		return checkStep(query, query.Cursor.Seq, message.Cursor.Seq, 0)
	}
	if message.Event.Seq != message.Cursor.Seq {
		return fmt.Errorf("event %d has the cursor of seq %d", message.Event.Seq, message.Cursor.Seq)
	}
	return checkStep(query, query.Cursor.Seq, message.Cursor.Seq, 1)
}

func checkPageContinuity(query apiwire.Query, page *apiwire.Page) error {
	seq, isKnown := getStartSeq(query)
	for index := range page.Events {
		nextSeq := page.Events[index].Seq
		if query.IsBackward {
			nextSeq--
		}
		if err := checkStep(query, seq, nextSeq, 1); isKnown && err != nil {
			return err
		}
		seq, isKnown = nextSeq, true
	}
	if !isKnown {
		return nil
	}
	return checkStep(query, seq, page.Cursor.Seq, 0)
}
