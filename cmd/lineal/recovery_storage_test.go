package main

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// loseEvent returns a restored cluster that lacks the last event of the closed device "phone".
func loseEvent(t *testing.T, options client.Options, event client.Event) *clientFixture {
	old := newClusterFixture(t, t.TempDir(), testcluster.Options{NodeCount: 1})
	device := old.openStepDevice("phone", options)
	old.commitEvents(device, 1)
	old.waitForSeq(device, 1)
	old.mustRun("", "backup", "nightly")
	_, err := device.Commit(event)
	require.NoError(t, err)
	old.waitForSeq(device, 2)
	require.NoError(t, device.Close())
	return old.restoreCluster()
}

func TestMismatchIsNotStored(t *testing.T) {
	t.Parallel()
	f := newClusterFixture(t, t.TempDir(), testcluster.Options{NodeCount: 1})
	device := f.openStepDevice("phone", client.Options{})
	f.commitEvents(device, 1)
	f.waitForSeq(device, 1)
	require.NoError(t, device.Recover(t.Context()))
	require.EqualValues(t, 1, device.Status().Cursor.Seq, "Recover has acted without a mismatch")
	require.NoError(t, device.Close())
	other := newClusterFixture(t, f.directory, testcluster.Options{NodeCount: 1})
	device = other.openStepDevice("phone", client.Options{})
	other.waitForStop(device, wire.CodeHistoryMismatch, 0)
	require.NoError(t, device.Close())
	require.NoError(t, f.openStepDevice("phone", client.Options{}).WaitUntilSynced(t.Context()))
}

func TestRecoveryKeepsTheStartView(t *testing.T) {
	t.Parallel()
	f := loseEvent(t, client.Options{Start: &client.Snapshot{View: map[string][]byte{"0": []byte("0")}}}, newStep(1, nil))
	recovered := f.recoverDevice("phone", client.Options{})
	require.NoError(t, recovered.WaitUntilSynced(t.Context()))
	assert.EqualValues(t, 2, recovered.Status().Cursor.Seq)
}

func TestRestoreResumesADeviceThatIsStoppedOnARemovedEvent(t *testing.T) {
	t.Parallel()
	old := newClusterFixture(t, t.TempDir(), testcluster.Options{NodeCount: 1})
	old.mustRun("", "push", "crew", "--type=step", "--data=0")
	old.mustRun("", "backup", "nightly")
	old.mustRun("", "push", "crew", "--type=step", "--data=7")
	restored := old.restoreCluster()
	restored.mustRun("", "push", "crew", "--type=step", "--data=1")

	route := newSwitchableRoute(old.URL(0))
	device := old.openStepDevice("phone", client.Options{Server: client.Server{Dial: route.dial}})
	waitUntil(t, func(t *assert.CollectT) { assert.Equal(t, client.StateStopped, device.Status().State) })
	_, isReducerErr := errors.AsType[*client.ReducerError](device.Status().LastError)
	require.True(t, isReducerErr)
	_, err := device.Commit(newStep(2, nil))
	require.NoError(t, err)
	route.url.Store(new(restored.URL(0)))
	device.GoOffline()
	device.GoOnline()
	restored.waitForSeq(device, 3)
}

// switchableRoute sends every new connection to the node at url.
type switchableRoute struct{ url atomic.Pointer[string] }

func newSwitchableRoute(url string) *switchableRoute {
	route := &switchableRoute{}
	route.url.Store(&url)
	return route
}

func (r *switchableRoute) dial(ctx context.Context, network, _ string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, network, strings.TrimPrefix(*r.url.Load(), "http://"))
}
