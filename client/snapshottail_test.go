package client_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
)

func TestEventsBeforeASnapshotAreReadableOffline(t *testing.T) {
	// An event has about 1,100 bytes.
	for retainedSize, eventCount := range map[int]int{0: 650, 200_000: 180, 1 << 30: 650} {
		t.Run(fmt.Sprint(retainedSize), func(t *testing.T) {
			f := newSnapshotFixture(t)
			options, usesSnapshot := client.Options{RetainedSize: retainedSize, ClientID: f.writer.ClientID()}, retainedSize < 1<<30
			syncDevice := func() {
				device := f.openDevice(options)
				require.NoError(t, device.WaitUntilSynced(newContext(t)))
				require.NoError(t, device.Close())
			}
			confirm(t, f.writer, newSlotEvents(50, slotCount)...)
			syncDevice()
			confirm(t, f.writer, newSlotEvents(600, slotCount)...)
			f.publishSnapshot(1)
			f.withholdsLog.Store(usesSnapshot)
			syncDevice()
			require.Equal(t, usesSnapshot, len(f.takeRequests("/snapshot-parts/")) > 0)

			options.StartOffline = true
			device := f.openDevice(options)
			page, err := device.ReadPage(newContext(t), client.PageOptions{Before: client.Head, Limit: eventCount})
			require.NoError(t, err)
			require.Equal(t, eventCount, len(page.Messages))
			require.Equal(t, readLog(t, f.server)[650-eventCount], page.Messages[eventCount-1].Event)
			if usesSnapshot {
				require.Equal(t, 50, len(device.RecoverySnapshot().Pending))
			}
		})
	}
}
