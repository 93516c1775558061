package main

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// reduceStep fails on a step whose predecessor is not in the view.
func reduceStep(transaction client.Transaction, event *client.Event) error {
	var step int
	if event.Type != "step" {
		return nil
	}
	if err := json.Unmarshal(event.Data, &step); err != nil {
		return err
	}
	if _, isFound := transaction.Get(fmt.Sprint(step - 1)); !isFound && step > 0 {
		return fmt.Errorf("step %d is missing", step-1)
	}
	transaction.Set(fmt.Sprint(step), event.Data)
	return nil
}

func newStep(step int, keys []string) client.Event {
	return client.Event{Type: "step", Data: fmt.Append(nil, step), ConflictKeys: keys}
}

func (f *clientFixture) openStepDevice(clientID string, options client.Options) *client.Store {
	options.StoreID, options.ClientID, options.Reduce, options.Server.URLs = "crew", clientID, reduceStep, f.URLs()
	options.Storage = client.SQLite(filepath.Join(f.directory, clientID+".db"))
	device, err := client.Open(options)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { assert.NoError(f.t, device.Close()) })
	return device
}

func (f *clientFixture) restoreCluster() *clientFixture {
	restored := newClusterFixture(f.t, f.directory, testcluster.Options{NodeCount: 1})
	restored.mustRun("", "restore", "nightly")
	return restored
}

func (f *clientFixture) recoverDevice(clientID string, options client.Options) *client.Store {
	device := f.openStepDevice(clientID, options)
	f.waitForStop(device, wire.CodeHistoryMismatch, 0)
	require.NoError(f.t, device.Recover(f.t.Context()))
	return device
}

func TestDependentEventsSurviveEveryOrderOfRecovery(t *testing.T) {
	for index, order := range []string{"abc", "acb", "bac", "bca", "cab", "cba"} {
		t.Run(order, func(t *testing.T) {
			t.Parallel()
			old := newClusterFixture(t, t.TempDir(), testcluster.Options{NodeCount: 1})
			var devices []*client.Store
			for _, clientID := range []string{"a", "b", "c"} {
				devices = append(devices, old.openStepDevice(clientID, client.Options{}))
			}
			for step := range 12 {
				if step == 3 {
					old.mustRun("", "backup", "nightly")
				}
				old.waitForSeq(devices[step%3], uint64(step))
				_, err := devices[step%3].Commit(newStep(step, [][]string{nil, {}, {fmt.Sprint(step)}}[step/3%3]))
				require.NoError(t, err)
				old.waitForSeq(devices[step%3], uint64(step+1))
			}
			expectedLog := old.mustRun("", "export", "crew")
			// In every second case, later events displace the steps from the retained log.
			photoCount := index % 2 * 5
			for photoIndex := range photoCount {
				old.mustRun(fmt.Sprintf(`{"id":"photo.%d","type":"photo","data":"%s"}`, photoIndex, strings.Repeat("x", 500_000)), "push", "crew")
			}
			for _, device := range devices {
				old.waitForSeq(device, uint64(12+photoCount))
				require.NoError(t, device.Close())
			}

			f := old.restoreCluster()
			for position, clientID := range strings.Split(order, "") {
				if devices[position] = f.recoverDevice(clientID, client.Options{}); position < 2 {
					waitUntil(t, func(t *assert.CollectT) { assert.Positive(t, devices[position].Status().UnresolvedCount) })
					require.NoError(t, devices[position].Close())
					devices[position] = f.openStepDevice(clientID, client.Options{})
				}
			}
			for _, device := range devices {
				f.waitForSeq(device, 12)
				assert.Zero(t, device.Status().UnrecoverableCount+device.Status().UnresolvedCount)
			}
			assert.Equal(t, removeCommitTimes(expectedLog), removeCommitTimes(f.mustRun("", "export", "crew")))
		})
	}
}

func TestRecoveryReportsWhatItCannotRecover(t *testing.T) {
	t.Parallel()
	old := newClusterFixture(t, t.TempDir(), testcluster.Options{NodeCount: 1})
	options := client.Options{RecoverySize: 336}
	device := old.openStepDevice("phone", options)
	old.commitEvents(device, 20)
	old.waitForSeq(device, 20)
	old.mustRun("", "backup", "nightly")
	old.mustRun("", "push", "crew", "--type=step", "--data=0")
	old.commitEvents(device, 20)
	old.waitForSeq(device, 41)
	_, err := device.CommitAtomic([]client.Event{{Type: "noted", Data: []byte("1")}, newStep(1, nil)})
	require.NoError(t, err)
	old.waitForSeq(device, 43)
	require.NoError(t, device.Close())

	// The device has retained 10 of its 22 lost events, and the author of step 0 never recovers.
	var kinds []client.OutcomeKind
	options.OnOutcome = func(outcome client.Outcome) { kinds = append(kinds, outcome.Kind) }
	f := old.restoreCluster()
	device = f.recoverDevice("phone", options)
	f.commitEvents(device, 1)
	f.waitForSeq(device, 29)
	require.NoError(t, device.Close())
	device = f.openStepDevice("phone", options)
	assert.Equal(t, 12, device.Status().UnrecoverableCount)
	assert.Equal(t, 2, device.Status().UnresolvedCount)
	assert.Equal(t, []client.OutcomeKind{client.Confirmed}, kinds)
}

func TestDeletedStoreRefusesCommitsUntilItIsRestored(t *testing.T) {
	t.Parallel()
	f := newClusterFixture(t, t.TempDir(), testcluster.Options{NodeCount: 1})
	device := f.openStepDevice("phone", client.Options{})
	f.commitEvents(device, 1)
	f.waitForSeq(device, 1)
	f.mustRun("", "backup", "nightly")
	f.mustRun("", "admin", "delete-store", "crew", "--yes")
	f.waitForStop(device, wire.CodeStoreDeleted, 0)
	f = f.restoreCluster()
	for _, isOffline := range []bool{true, false} {
		_, err := device.Commit(newStep(0, nil))
		require.ErrorContains(t, err, wire.CodeStoreDeleted)
		require.NoError(t, device.Close())
		device = f.openStepDevice("phone", client.Options{StartOffline: isOffline})
	}
	require.NoError(t, device.WaitUntilSynced(t.Context()))
	f.commitEvents(device, 1)
	f.waitForSeq(device, 2)
}

func TestRecoveryKeepsRemovedEventsUnresolved(t *testing.T) {
	for name, isRestoredAgain := range map[string]bool{"revived": false, "restored from a later backup": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newClusterFixture(t, t.TempDir(), testcluster.Options{NodeCount: 1})
			device := f.openStepDevice("phone", client.Options{})
			f.commitEvents(device, 2)
			f.waitForSeq(device, 2)
			var page struct {
				Events []struct {
					CommittedAt time.Time `json:"committed_at"`
				}
			}
			require.NoError(t, json.Unmarshal([]byte(f.requireCode("ok", "/v1/stores/crew/events?after_seq=1", "")), &page))
			untilTime := page.Events[0].CommittedAt
			time.Sleep(time.Until(untilTime.Add(time.Millisecond)))
			f.commitEvents(device, 3)
			f.waitForSeq(device, 5)
			require.NoError(t, device.Close())
			f.mustRun("", "backup", "complete")
			f.reviveCrew("complete", "--until="+untilTime.Format(time.RFC3339Nano))
			if isRestoredAgain {
				f.mustRun("", "backup", "nightly")
				f = f.restoreCluster()
				f.Restart(0)
			}

			device = f.recoverDevice("phone", client.Options{})
			require.NoError(t, device.WaitUntilSynced(t.Context()))
			assert.EqualValues(t, 2, device.Status().Cursor.Seq)
			require.Len(t, device.UnresolvedEvents(), 3)
			assert.Equal(t, wire.RemovalRefusal, device.UnresolvedEvents()[0].Reason)

			// The operator can change that decision.
			f.mustRun("", "restore", "complete", "--store=crew")
			f.waitForSeq(device, 5)
			assert.Empty(t, device.UnresolvedEvents())
			f.commitEvents(device, 1)
			f.waitForSeq(device, 6)
		})
	}
}
