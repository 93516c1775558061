package peerwire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/sequencer"
)

func TestLeaderThatIgnoresRequiresTurnSeesNoRecords(t *testing.T) {
	for _, requiresTurn := range []bool{false, true} {
		request := sequencer.AppendRequest{Records: []byte("records"), Turn: "1.1", RequiresTurn: requiresTurn}
		message := NewAppendRequest("crew", request).GetAppend()
		require.Equal(t, request, message.Decode())
		require.Equal(t, requiresTurn, len(message.GetRecords()) == 0)
	}
}
