package client_test

import (
	"encoding/json"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
)

// observedState is what an offline store shows. testdata/4a471a4/generate_test.go uses it too.
type observedState struct {
	ClientID, Cursor string
	View             map[string][]byte
	Retained         []client.LogEvent
	// MessagesByToken holds the streams that resume at tokens from before the store was closed.
	MessagesByToken map[string][]json.RawMessage
}

// quoteKeys lets JSON preserve keys that are not UTF-8.
func quoteKeys(values map[string][]byte) map[string][]byte {
	quoted := map[string][]byte{}
	for key, value := range values {
		quoted[strconv.Quote(key)] = value
	}
	return quoted
}

func observeState(t *testing.T, store *client.Store, tokens []string) []byte {
	state := observedState{
		ClientID: store.ClientID(), Cursor: store.Status().Cursor.String(), View: quoteKeys(readView(store)),
		MessagesByToken: map[string][]json.RawMessage{},
	}
	for _, record := range store.RetainedEvents() {
		state.Retained = append(state.Retained, record.Event)
	}
	for _, token := range tokens {
		for message, err := range store.Stream(newContext(t), client.StreamOptions{After: token, IncludePending: true}) {
			require.NoError(t, err)
			encoded, err := json.Marshal(message)
			require.NoError(t, err)
			state.MessagesByToken[token] = append(state.MessagesByToken[token], encoded)
		}
	}
	encoded, err := json.Marshal(state)
	require.NoError(t, err)
	return encoded
}
