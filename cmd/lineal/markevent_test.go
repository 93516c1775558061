package main

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/testcluster"
)

func TestDevicesPassAMarkedEvent(t *testing.T) {
	t.Parallel()
	f := newClusterFixture(t, t.TempDir(), testcluster.Options{})
	// Step 7 lacks its predecessor.
	for _, step := range []string{"0", "7", "1"} {
		f.mustRun("", "push", "crew", "--type=step", "--data", step)
	}
	export := f.mustRun("", "export", "crew")
	stopped, offline := f.openStepDevice("stopped", client.Options{ReducerVersion: 4}), f.openStepDevice("offline", client.Options{})
	for _, device := range []*client.Store{stopped, offline} {
		require.ErrorAs(t, device.WaitUntilSynced(t.Context()), new(*client.ReducerError))
	}
	offline.GoOffline()
	receipt, err := stopped.Commit(newStep(0, nil))
	require.NoError(t, err)
	_, err = receipt.Wait(t.Context())
	require.ErrorAs(t, err, new(*client.ReducerError))
	waitForListing := func(pattern string) {
		waitUntil(t, func(t *assert.CollectT) {
			output, _ := f.run("", "status", "crew")
			assert.Regexp(t, pattern, output)
		})
	}
	waitForListing(`stopped +\d +stopped +2 +4 +\S+ "reduce event seq 2: step 6 is missing"`)

	f.requireFailure(`type "step" and data "7"; pass --yes`, "", "admin", "mark-event", "crew", "2")
	f.requireFailure("no event with seq 9", "", "admin", "mark-event", "crew", "9", "--yes")
	// The mark on event 3 has no effect, because the reducer accepts it.
	for _, seq := range []string{"3", "2", "2"} {
		f.mustRun("", "admin", "mark-event", "crew", seq, "--yes")
	}
	f.waitForSeq(stopped, 4)
	outcome, err := receipt.Wait(t.Context())
	require.NoError(t, err)
	assert.EqualValues(t, 4, outcome.Event.Seq)
	waitForListing(`(?s)Marked events: \[2 3\].*stopped +\d +live +0 +4 +\S+ "passed marked event seq 2`)
	assert.Equal(t, export, f.mustRun("", "export", "crew", "--until-seq=3"))

	requirePass := func(device *client.Store) {
		require.NoError(t, device.WaitUntilSynced(t.Context()))
		require.Equal(t, 1, device.Status().PassedEventCount)
		assert.EqualValues(t, 2, device.PassedEvents()[0].Seq)
		device.Query(func(view client.View) {
			_, hasMalformed := view.Get("7")
			_, hasValid := view.Get("1")
			assert.True(t, hasValid && !hasMalformed)
		})
		require.NoError(t, device.Close())
	}
	offline.GoOnline()
	f.waitForSeq(offline, 4)
	requirePass(offline)
	requirePass(stopped)

	f.mustRun("", "backup", "nightly")
	restored := f.restoreCluster()
	requirePass(restored.openStepDevice("new", client.Options{RetainedSize: -1}))
	// These rebuild their views from the server and from retained events.
	requirePass(restored.openStepDevice("new", client.Options{ReducerVersion: 2}))
	requirePass(restored.openStepDevice("stopped", client.Options{ReducerVersion: 5}))
}
