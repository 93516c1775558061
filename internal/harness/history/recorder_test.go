package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func TestReplicasShareOnlyEqualEntries(t *testing.T) {
	store := new(Recorder).OpenStore("store", Preload{})
	logs := []string{"abcd", "ab", "aXcde", "abcd"}
	var recorders []*LogRecorder
	for _, ids := range logs {
		recorder := store.BeginLog(ids, false)
		for index, id := range ids {
			recorder.Add(&eventlog.Event{Seq: uint64(index + 1), ID: string(id)})
		}
		recorders = append(recorders, recorder)
	}
	for index, recorder := range recorders {
		ids := ""
		for _, entry := range recorder.log.Entries {
			ids += entry.ID
		}
		require.Equal(t, logs[index], ids)
	}
	require.Same(t, &recorders[0].log.Entries[0], &recorders[3].log.Entries[0])
}
