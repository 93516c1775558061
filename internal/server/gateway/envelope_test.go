package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// FuzzDecodeEnvelope compares the incremental decoder with the library's.
func FuzzDecodeEnvelope(f *testing.F) {
	seed, err := proto.Marshal(&wire.ClientEnvelope{Messages: []*wire.ClientMessage{newHello(startCursor, "token"), newPush([]byte("record"))}})
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, expected := &wire.ClientEnvelope{}, &wire.ClientEnvelope{}
		err := decodeEnvelope(data, func(message *wire.ClientMessage, _ int) error {
			decoded.Messages = append(decoded.Messages, message)
			return nil
		})
		if err != nil {
			require.Contains(t, []string{wire.CodeInvalidRequest, wire.CodeTooLarge}, encodeError(err).GetCode())
		} else if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, expected) == nil {
			require.True(t, proto.Equal(expected, decoded))
		}
	})
}

func TestOriginalScopeIsBoundedBeforeItIsDecoded(t *testing.T) {
	versions := []*wire.Version{{OriginalScope: &wire.Scope{Keys: make([]string, 100_000)}}}
	for _, message := range []*wire.ClientMessage{
		{Body: &wire.ClientMessage_Push{Push: &wire.Push{Versions: versions}}},
		{Body: &wire.ClientMessage_Replay{Replay: &wire.Replay{Versions: versions}}},
	} {
		encoded, err := message.MarshalVT()
		require.NoError(t, err)
		require.ErrorIs(t, decodeMessage(encoded, func(*wire.ClientMessage, int) error { return nil }), eventlog.ErrTooLarge)
	}
}
