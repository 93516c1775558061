package client_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/testcluster"
)

func TestCheckpointCoversEachCompletedCallback(t *testing.T) {
	t.Parallel()
	urls := testcluster.Start(t, testcluster.Options{NodeCount: 1}).URLs()
	var confirmedSeqs, outcomeSeqs []uint64
	failedSeq := uint64(3)
	options := client.Options{
		Storage: client.SQLite(newPath(t)),
		OnConfirmed: func(records []client.Record) {
			for _, record := range records {
				confirmedSeqs = append(confirmedSeqs, record.Seq)
			}
		},
		OnOutcome: func(outcome client.Outcome) {
			if outcome.Event.Seq == failedSeq {
				panic("bug")
			}
			outcomeSeqs = append(outcomeSeqs, outcome.Event.Seq)
		},
	}
	device := openStore(t, urls, options)
	_, err := device.CommitAtomic(newNotes(5))
	require.NoError(t, err)
	waitForStatus(t, device, func(status client.Status) bool { return errors.Is(status.LastError, client.ErrCallback) })
	require.NoError(t, device.Close())

	failedSeq = 0
	device = openStore(t, urls, options)
	require.NoError(t, device.WaitUntilSynced(newContext(t)))
	require.NoError(t, device.Close())
	require.Equal(t, []uint64{1, 2, 3, 4, 5}, confirmedSeqs)
	require.Equal(t, []uint64{1, 2, 3, 4, 5}, outcomeSeqs)
}
