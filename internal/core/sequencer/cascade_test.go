package sequencer

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

func newCounterDevice(clientID string) *syncstate.Machine {
	return syncstate.New(syncstate.Config{
		StoreID: "store", ClientID: clientID,
		Reduce: func(transaction syncstate.Transaction, event *eventlog.Event) error {
			transaction.Set("last", event.Data)
			return nil
		},
		Rebase: func(view syncstate.View, event *eventlog.Event) syncstate.Decision {
			value, _ := view.Get("last")
			last, _ := strconv.Atoi(string(value))
			event.Data = []byte(strconv.Itoa(last + 1))
			return syncstate.Decision{Replacement: event}
		},
	}, syncstate.State{})
}

// Every event depends on the one before it, and each device commits one per round
// trip. A queue in arrival order would confirm one event per round trip.
func TestCascadeKeepsUpWithLoad(t *testing.T) {
	const deviceCount, loadRoundCount, drainRoundCount = 8, 200, 60
	store := newTestStore()
	s, now := store.sequencer, store.now
	devices := make([]*syncstate.Machine, deviceCount)
	broadcast := func(update *wire.Update) {
		data, err := proto.Marshal(update)
		require.NoError(t, err)
		for _, device := range devices {
			require.NoError(t, device.Receive(now, &wire.ServerMessage{Body: &wire.ServerMessage_Frame{Frame: &wire.Frame{Data: data}}}))
		}
	}
	for index := range devices {
		devices[index] = newCounterDevice(fmt.Sprint("device", index))
		require.NoError(t, devices[index].Receive(now, &wire.ServerMessage{Body: &wire.ServerMessage_Welcome{Welcome: &wire.Welcome{}}}))
	}
	broadcast(s.Snapshot())

	confirmedCount := 0
	for round := range loadRoundCount + drainRoundCount {
		now = now.Add(50 * time.Millisecond)
		for index, device := range devices {
			if round < loadRoundCount {
				device.Commit(eventlog.Event{ID: fmt.Sprint("e.", round), Type: "numbered", Data: []byte("0")})
			}
			effects := device.Flush(now)
			for _, record := range effects.Confirmed {
				require.Equal(t, fmt.Sprint(record.Seq), string(record.Data))
				confirmedCount = max(confirmedCount, int(record.Seq))
			}
			for _, message := range effects.Messages {
				s.Receive(now, Origin{ID: uint64(index)}, fmt.Sprint("device", index), 50*time.Millisecond, message)
			}
		}
		for hasInput := true; hasInput; {
			effects := s.Flush(now)
			if effects.Update != nil {
				broadcast(effects.Update)
			}
			for _, message := range effects.Messages {
				require.NoError(t, devices[message.To.ID].Receive(now, message.Message))
			}
			hasInput = store.completeEffects(t, effects)
		}
	}
	require.Equal(t, deviceCount*loadRoundCount, confirmedCount)
}
