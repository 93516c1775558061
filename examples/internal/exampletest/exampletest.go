// Package exampletest sets up the tests of the examples.
package exampletest

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/examples/jobs"
	"github.com/wistera/lineal/internal/harness/testcluster"
)

// StoreID is the store that OpenDevice opens.
const StoreID = "jobs"

// StartCluster starts three nodes and returns a context with the test's timeout.
func StartCluster(t *testing.T) (context.Context, client.Server) {
	urls := testcluster.Start(t, testcluster.Options{NodeCount: 3}).URLs()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx, client.Server{URLs: urls}
}

// OpenDevice opens the jobs app in memory.
func OpenDevice(t *testing.T, server client.Server, clientID string) *client.Store {
	store, err := client.Open(client.Options{
		StoreID: StoreID, ClientID: clientID, Storage: client.InMemory(), Server: server, Reduce: jobs.Reduce, Rebase: jobs.Rebase,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

// ClaimJobs claims each job for Alice and waits for the outcomes.
func ClaimJobs(ctx context.Context, t *testing.T, store *client.Store, jobNumbers ...int) {
	for _, job := range jobNumbers {
		_, err := store.Commit(jobs.NewEvent(jobs.Claimed, jobs.Payload{Job: job, Technician: "Alice"}))
		require.NoError(t, err)
	}
	require.NoError(t, store.WaitUntilSynced(ctx))
}
