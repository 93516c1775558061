package syncstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

func TestPausedCatchUpHasNoProgressAndNoTimeout(t *testing.T) {
	record := eventlog.NewRecord(&eventlog.Event{ClientID: "other", ID: "1", Type: "note", Data: []byte("0")})
	block, now := wire.EncodeBlock(eventlog.NewBlock(eventlog.StartCursor("store"), record.Bytes, 1)), time.Unix(1, 0)
	for _, isPaused := range []bool{false, true} {
		machine := New(Config{StoreID: "store", ClientID: "client"}, State{})
		require.NoError(t, machine.Receive(now, &wire.ServerMessage{Body: &wire.ServerMessage_Welcome{Welcome: &wire.Welcome{HeadSeq: 9}}}))
		if isPaused {
			machine.PauseCatchUp()
		}
		require.NoError(t, machine.Receive(now, &wire.ServerMessage{Body: &wire.ServerMessage_Block{Block: block}}))
		effects := machine.Flush(now)
		require.Len(t, effects.Confirmed, 1)
		require.Equal(t, isPaused, len(effects.Messages) == 0)
		require.Equal(t, isPaused, machine.Flush(now.Add(time.Hour)).Err == nil)
	}
}
