package client_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
)

func TestPendingEventsOfManyOpensShareOneAuthorsRequest(t *testing.T) {
	f := newSnapshotFixture(t)
	confirm(t, f.writer, newSlotEvents(50, slotCount)...)
	const openCount = 20
	for range openCount {
		device := f.openDevice(client.Options{StartOffline: true})
		commit(t, device, client.Event{Type: "note", Data: []byte("1"), ConflictKeys: []string{}})
		require.NoError(t, device.Close())
	}
	// Without the log, only the answer about the authors permits the push.
	f.withholdsLog.Store(true)
	f.openDevice(client.Options{})
	waitForSeq(t, f.writer, 50+openCount)
	// A new connection repeats the request.
	requests := f.takeRequests("/authors/")
	require.Len(t, slices.Compact(requests), 1)
}
