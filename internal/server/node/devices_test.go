package node_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/testcluster"
)

func openDevice(t *testing.T, storeID string, urls ...string) *client.Store {
	device, err := client.Open(client.Options{StoreID: storeID, Storage: client.InMemory(), Server: client.Server{URLs: urls}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, device.Close()) })
	return device
}

// commitEvent returns an error unless the event is confirmed.
func commitEvent(ctx context.Context, device *client.Store) (client.LogEvent, error) {
	ctx, cancel := context.WithTimeout(ctx, testcluster.Timeout)
	defer cancel()
	receipt, err := device.Commit(client.Event{Type: "noted", Data: []byte(`{}`)})
	if err != nil {
		return client.LogEvent{}, err
	}
	outcome, err := receipt.Wait(ctx)
	if err == nil && outcome.Kind != client.Confirmed {
		err = fmt.Errorf("outcome is %+v", outcome)
	}
	return outcome.Event, err
}

func TestRollingRestartFailsNoCommit(t *testing.T) {
	t.Parallel()
	c, writes := testcluster.Start(t, testcluster.Options{}), newLoad()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var devices errgroup.Group
	for index := range 12 {
		storeID := fmt.Sprint("store-", index%3)
		device := openDevice(t, storeID, c.URLs()...)
		devices.Go(func() error {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				event, err := commitEvent(t.Context(), device)
				if err != nil {
					return err
				}
				writes.record(ctx, storeID, event.ID, event.Seq, nil)
			}
			return nil
		})
	}
	for index := range 3 {
		writes.waitForProgress(c)
		c.ShutDown(index)
		writes.waitForProgress(c)
		c.Restart(index)
		c.WaitUntilReady()
	}
	cancel()
	require.NoError(t, devices.Wait())
	for storeID, seqs := range writes.acknowledged {
		eventIDs := readAgreedLog(t, c, storeID, 0, 1, 2)
		require.Len(t, eventIDs, len(seqs))
		requireAcknowledged(t, storeID, seqs, eventIDs)
	}
}
