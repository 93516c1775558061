package history

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func TestBatchesAreRecordedLikeSingleEvents(t *testing.T) {
	var shared []eventlog.Record
	for seq := range uint64(10) {
		shared = append(shared, eventlog.Record{Event: eventlog.Event{Seq: seq + 1, Data: []byte{byte(seq)}}})
	}
	altered, withGap := slices.Clone(shared), slices.Delete(slices.Clone(shared), 5, 6)
	altered[7].Data = []byte("other")
	var batches BatchDigests
	for _, records := range [][]eventlog.Record{shared, shared, shared[:6], shared[2:], altered, withGap, withGap, shared} {
		var actual, expected ActorRecorder
		actual.RecordDeliveries(0, records, &batches)
		for index := range records {
			expected.RecordDelivery(0, &records[index].Event)
		}
		require.Equal(t, expected.snapshot(), actual.snapshot())
	}
}
