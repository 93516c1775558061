package syncstate

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/tentative"
)

// BenchmarkReplayOnQueue follows a busy store: between two replays, 300 events are
// confirmed and 300 join a queue of 1,200, and before every third one an event in
// the queue changes. The reducer writes one key, so the time is the machine's own.
func BenchmarkReplayOnQueue(b *testing.B) {
	const queueLength, stepCount = 1200, 300
	m := New(Config{StoreID: "store", ClientID: "device", Reduce: func(transaction Transaction, event *eventlog.Event) error {
		transaction.Set(event.Type, event.Data)
		return nil
	}}, State{})
	entries := make([]tentative.Entry, 3*queueLength+queueLength)
	for index := range 3 * queueLength {
		key := "counter"
		if index%7 == 0 {
			key = "job" + strconv.Itoa(index)
		}
		entries[index].Record = new(eventlog.NewRecord(&eventlog.Event{ClientID: "other", ID: fmt.Sprint(index), Type: key, Data: []byte("1")}))
	}
	copy(entries[3*queueLength:], entries)
	b.ReportAllocs()
	for round := 0; b.Loop(); round++ {
		queue := entries[round*stepCount%(3*queueLength):][:queueLength]
		if changed := &queue[stepCount/2]; round%3 == 0 {
			changed.Record = new(*changed.Record)
		}
		if _, err := m.replayChain(queue, 0, true); err != nil {
			b.Fatal(err)
		}
		for _, entry := range queue[:stepCount] {
			m.scratch.confirm(entry.Record)
		}
	}
}
