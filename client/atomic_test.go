package client_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
)

func commitAtomic(t *testing.T, store *client.Store, events ...client.Event) []*client.Receipt {
	receipts, err := store.CommitAtomic(events)
	require.NoError(t, err)
	return receipts
}

func TestAtomicCommitIsDroppedWholeAfterRestart(t *testing.T) {
	cluster := startCluster(t)
	outcomes := make(chan client.Outcome, 4)
	options := client.Options{Storage: client.SQLite(newPath(t)), StartOffline: true, OnOutcome: func(outcome client.Outcome) { outcomes <- outcome }}
	store := openStore(t, cluster.URLs(), options)
	commitAtomic(t, store, newEvent("note", "atomic"), newClaim(1, "ann"))
	commit(t, store, newEvent("note", "bulk"), newClaim(1, "ann"))
	require.NoError(t, store.Close())
	confirm(t, openStore(t, cluster.URLs(), client.Options{}), newClaim(1, "bob"))

	store = openStore(t, cluster.URLs(), options)
	store.GoOnline()
	require.Len(t, checkConvergence(t, client.Server{URLs: cluster.URLs()}, store), 2)
	note, claim := <-outcomes, <-outcomes
	require.Equal(t, []client.OutcomeKind{client.Dropped, client.Dropped, client.Confirmed, client.Dropped},
		[]client.OutcomeKind{note.Kind, claim.Kind, (<-outcomes).Kind, (<-outcomes).Kind})
	require.Contains(t, claim.Reason, "bob")
	require.Equal(t, claim.Reason, note.Reason)
}

func TestCompetingAtomicCommitsDuringNodeRestarts(t *testing.T) {
	cluster := startCluster(t)
	var stores []*client.Store
	for range 4 {
		stores = append(stores, openStore(t, cluster.URLs(), client.Options{}))
	}
	const roundCount = 30
	var groups [][]*client.Receipt
	for round := range roundCount {
		// Each group shares a job with its two neighbors, so exactly two of the four are confirmed.
		for index, store := range stores {
			groups = append(groups, commitAtomic(t, store, newClaim(4*round+index, "a"), newEvent("stamp", 0), newClaim(4*round+(index+1)%4, "b")))
		}
		if round%10 == 5 {
			cluster.Stop(round / 10)
			cluster.Restart(round / 10)
		}
		waitForOutcome(t, groups[len(groups)-1][0])
	}
	for _, receipts := range groups {
		first := waitForOutcome(t, receipts[0])
		for offset, receipt := range receipts {
			outcome := waitForOutcome(t, receipt)
			require.Equal(t, first.Kind, outcome.Kind)
			if first.Kind == client.Confirmed {
				require.Equal(t, first.Event.Seq+uint64(offset), outcome.Event.Seq)
			}
		}
	}
	require.Len(t, checkConvergence(t, client.Server{URLs: cluster.URLs()}, stores...), roundCount*2*3)
}

func TestAtomicCommitLimits(t *testing.T) {
	store := openStore(t, startCluster(t).URLs(), client.Options{})
	_, err := store.CommitAtomic(newNotes(257))
	require.ErrorIs(t, err, client.ErrTooLarge)
	require.ErrorContains(t, err, "257 events, maximum 256")
	large := newEvent("note", strings.Repeat("x", 1<<19))
	_, err = store.CommitAtomic([]client.Event{large, large})
	require.ErrorIs(t, err, client.ErrTooLarge)
	require.ErrorContains(t, err, "bytes, maximum 1048576")
	require.Empty(t, commitAtomic(t, store))
	require.Zero(t, store.Status().PendingCount)

	events := newNotes(256)
	events[0] = newEvent("note", strings.Repeat("x", 1_000_000))
	require.EqualValues(t, 256, waitForOutcome(t, commitAtomic(t, store, events...)[255]).Event.Seq)
}
