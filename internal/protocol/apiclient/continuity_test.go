package apiclient

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func newTestCursor(seq uint64) eventlog.Cursor { return eventlog.Cursor{Seq: seq, Hash: seq + 1} }

func newTestEvent(seq uint64) *eventlog.Event {
	return &eventlog.Event{Seq: seq, ClientID: "c", ID: fmt.Sprint(seq), Type: "t", Data: []byte("1")}
}

func TestStreamReconnectsAtAGap(t *testing.T) {
	serve := func(startSeq uint64, seqs []uint64, progressSeq uint64) http.HandlerFunc {
		return func(response http.ResponseWriter, _ *http.Request) {
			response.Header().Set(apiwire.StartCursorHeader, newTestCursor(startSeq).String())
			response.Header().Set(apiwire.HeadSeqHeader, "5")
			var text []byte
			for _, seq := range seqs {
				text = apiwire.AppendStreamEvent(text, newTestEvent(seq), 0, eventlog.SignedCursor{Cursor: newTestCursor(seq)})
			}
			_, _ = response.Write(apiwire.AppendStreamSignal(text, apiwire.KindProgress, apiwire.SignedPosition{Cursor: eventlog.SignedCursor{Cursor: newTestCursor(progressSeq)}}, true))
		}
	}
	client := newTestClient(t, Config{},
		serve(0, []uint64{1, 3, 4, 5}, 5), serve(1, []uint64{2, 2}, 2), serve(2, []uint64{3}, 5), serve(4, []uint64{5}, 5), serve(3, []uint64{4, 5}, 5))
	var seqs []uint64
	for message, err := range client.Stream(t.Context(), "s", apiwire.Query{IsUntilHead: true}) {
		require.NoError(t, err)
		if message.Kind == apiwire.KindEvent {
			seqs = append(seqs, message.Event.Seq)
		}
	}
	assert.Equal(t, []uint64{1, 2, 3, 4, 5}, seqs)
}

func TestPageWithAGapIsRequestedAgain(t *testing.T) {
	serve := func(endSeq uint64, seqs ...uint64) http.HandlerFunc {
		var events []json.RawMessage
		for _, seq := range seqs {
			events = append(events, apiwire.AppendEvent(nil, newTestEvent(seq), 0, nil, apiwire.FramingDocument))
		}
		body, err := json.Marshal(map[string]any{"events": events, "cursor": newTestCursor(endSeq)})
		require.NoError(t, err)
		return respondWith(http.StatusOK, string(body))
	}
	client := newTestClient(t, Config{}, serve(3, 2, 3), serve(3, 1, 3), serve(3, 1, 2), serve(3, 1, 2, 3))
	page, err := client.ReadPage(t.Context(), "s", apiwire.Query{})
	require.NoError(t, err)
	assert.Len(t, page.Events, 3)
}
