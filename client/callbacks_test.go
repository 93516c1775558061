package client_test

import (
	"errors"
	"os"
	"path/filepath"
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

func TestRefusalStaysOneForACopyThatWouldKeepTheEvent(t *testing.T) {
	t.Parallel()
	urls := testcluster.Start(t, testcluster.Options{NodeCount: 1}).URLs()
	path, copyDirectory := newPath(t), t.TempDir()
	device := openStore(t, urls, client.Options{Storage: client.SQLite(path), StartOffline: true})
	commit(t, device, newEvent("note", 0))
	require.NoError(t, device.Close())
	// The copy is what a crash before the checkpoint of the outcome leaves.
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(filepath.Dir(path))))

	outcomes := make(chan client.Outcome, 1)
	sendOutcome := func(outcome client.Outcome) { outcomes <- outcome }
	openStore(t, urls, client.Options{
		Storage: client.SQLite(path), OnOutcome: sendOutcome,
		Reduce: func(client.Transaction, *client.Event) error { return errors.New("out of stock") },
	})
	require.Equal(t, client.Refused, receiveValue(t, outcomes).Kind)
	openStore(t, urls, client.Options{Storage: client.SQLite(filepath.Join(copyDirectory, filepath.Base(path))), OnOutcome: sendOutcome})
	require.Equal(t, client.Refused, receiveValue(t, outcomes).Kind)
}
