package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/base/knownbug"
	"github.com/wistera/lineal/internal/harness/testcluster"
)

func TestKnownBugRecoveryCommitsRemovedEventsThatTheBackupLacks(t *testing.T) {
	knownbug.ExpectFailure(t, "K588", `(?s)actual +: 0x5\b.*the head after the recovery`)
	f := newClusterFixture(t, t.TempDir(), testcluster.Options{NodeCount: 1})
	device := f.openStepDevice("phone", client.Options{})
	f.commitEvents(device, 2)
	f.waitForSeq(device, 2)
	untilTime := time.Now().Add(time.Millisecond)
	time.Sleep(time.Until(untilTime.Add(time.Millisecond)))
	f.mustRun("", "backup", "complete")
	f.commitEvents(device, 3)
	f.waitForSeq(device, 5)
	require.NoError(t, device.Close())
	f.reviveCrew("complete", "--until="+untilTime.Format(time.RFC3339Nano))

	device = f.recoverDevice("phone", client.Options{})
	require.NoError(t, device.WaitUntilSynced(t.Context()))
	require.Equal(t, uint64(2), device.Status().Cursor.Seq, "the head after the recovery")
}
