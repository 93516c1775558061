package tentative

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

func TestSnapshotRestoresQueueFromOneBuffer(t *testing.T) {
	var changes ChangeList
	for index := range uint64(1000) {
		record := eventlog.AppendRecord(nil, &eventlog.Event{ClientID: "writer", ID: strconv.FormatUint(index, 10), Type: "note", Data: []byte("1")})
		if ref := index + index/300; index < 900 { // each gap in the refs starts a change
			changes.AddEnqueue(ref, record)
		} else {
			changes.AddStage(ref, record)
		}
	}
	var original, restored Queue
	_, err := original.Apply(&wire.Update{ResetTerm: 1, Changes: changes.Take(), Revision: 7}, nil)
	require.NoError(t, err)
	_, err = restored.Apply(original.Snapshot(), nil)
	require.NoError(t, err)
	require.Len(t, restored.Entries, 900)
	require.Equal(t, original, restored)
	require.LessOrEqual(t, testing.AllocsPerRun(10, func() { original.Snapshot() }), 10.0)
}
