package client

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReducerMayKeepAndExtendItsEvents(t *testing.T) {
	var kept []*Event
	options := Options{Reduce: func(_ Transaction, event *Event) error {
		kept = append(kept, event)
		return nil
	}}
	options.isolateFunctions()
	newPayload := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, index) }
	for index := range arenaBufferSize / 4 {
		require.NoError(t, options.reduce(nil, &LogEvent{Data: newPayload(index)}))
	}
	for _, event := range kept {
		event.Data = append(event.Data, "suffix"...)
	}
	for index, event := range kept {
		require.Equal(t, &Event{Data: append(newPayload(index), "suffix"...)}, event)
	}
}
