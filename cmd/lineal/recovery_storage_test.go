package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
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
	device := old.openStepDevice("phone", ".db", options)
	old.commitEvents(device, 1)
	old.waitForSeq(device, 1)
	old.mustRun("", "backup", "nightly")
	_, err := device.Commit(event)
	require.NoError(t, err)
	old.waitForSeq(device, 2)
	require.NoError(t, device.Close())
	return old.restoreCluster()
}

func TestOldStorageStaysStoppedAfterItsHistoryIsReproduced(t *testing.T) {
	for _, isClosed := range []bool{false, true} {
		t.Run(fmt.Sprint("closed=", isClosed), func(t *testing.T) {
			t.Parallel()
			f := loseEvent(t, client.Options{}, newStep(0, nil))
			old := f.openStepDevice("phone", ".db", client.Options{})
			f.waitForStop(old, wire.CodeHistoryMismatch, 0)
			if isClosed {
				require.NoError(t, old.Close())
			}
			recovered := f.openStepDevice("phone", ".recovered.db", client.Options{Start: old.RecoverySnapshot()})
			f.waitForSeq(recovered, 2)
			require.Equal(t, old.Status().Cursor, recovered.Status().Cursor)
			for _, isOffline := range []bool{false, true} {
				require.NoError(t, old.Close())
				old = f.openStepDevice("phone", ".db", client.Options{StartOffline: isOffline})
				require.ErrorIs(t, old.Status().LastError, client.ErrHistoryMismatch)
				require.Equal(t, client.StateStopped, old.Status().State)
			}
		})
	}
}

func TestMismatchWithoutARecoverySnapshotIsNotStored(t *testing.T) {
	t.Parallel()
	f := newClusterFixture(t, t.TempDir(), testcluster.Options{NodeCount: 1})
	device := f.openStepDevice("phone", ".db", client.Options{})
	f.commitEvents(device, 1)
	f.waitForSeq(device, 1)
	require.Len(t, device.RecoverySnapshot().Pending, 1)
	require.NoError(t, device.Close())
	other := newClusterFixture(t, f.directory, testcluster.Options{NodeCount: 1})
	device = other.openStepDevice("phone", ".db", client.Options{})
	other.waitForStop(device, wire.CodeHistoryMismatch, 0)
	require.NoError(t, device.Close())
	require.NoError(t, f.openStepDevice("phone", ".db", client.Options{}).WaitUntilSynced(t.Context()))
}

func TestRecoveryKeepsTheStartView(t *testing.T) {
	t.Parallel()
	f := loseEvent(t, client.Options{Start: &client.Snapshot{View: map[string][]byte{"0": []byte("0")}}}, newStep(1, nil))
	recovered := f.recoverDevice("phone", client.Options{RecoveryTimeout: -1})
	require.NoError(t, recovered.WaitUntilSynced(t.Context()))
	assert.EqualValues(t, 2, recovered.Status().Cursor.Seq)
	data, err := json.Marshal(recovered.RecoverySnapshot().View)
	require.NoError(t, err)
	assert.JSONEq(t, `{"0":"MA=="}`, string(data))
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
	device := old.openStepDevice("phone", ".db", client.Options{Server: client.Server{Dial: route.dial}})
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
