package node_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/testcluster"
)

func TestDeviceWithBatchesGetsEventsLaterButAnswersAtOnce(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{IsFaultFree: true})
	writer, background := openDevice(t, testStoreID, c.URL(0)), openDevice(t, testStoreID, c.URL(0))
	require.ErrorIs(t, background.SetContactInterval(time.Hour), client.ErrInvalid)
	waitForSeq := func(seq uint64) {
		c.WaitUntil(func(context.Context) error {
			if actualSeq := background.Status().Cursor.Seq; actualSeq < seq {
				return fmt.Errorf("the device is at seq %d, expected %d", actualSeq, seq)
			}
			return nil
		})
	}
	// commitUntilPaused returns the last of twenty events that the device has not received.
	commitUntilPaused := func() (seq uint64) {
		require.NoError(t, background.SetContactInterval(time.Minute))
		c.WaitUntil(func(ctx context.Context) error {
			event, err := commitEvent(ctx, writer)
			require.NoError(t, err)
			if seq = event.Seq; background.Status().Cursor.Seq+20 > seq {
				return fmt.Errorf("the device follows seq %d", seq)
			}
			return nil
		})
		return seq
	}
	seq := commitUntilPaused()
	require.NoError(t, background.SetContactInterval(0))
	waitForSeq(seq)

	seq = commitUntilPaused()
	ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
	defer cancel()
	event, err := commitEvent(ctx, background)
	require.NoError(t, err)
	require.Equal(t, seq+1, event.Seq)

	seq = commitUntilPaused()
	require.NoError(t, background.SetContactInterval(5*time.Second))
	waitForSeq(seq)
	event, err = commitEvent(t.Context(), writer)
	require.NoError(t, err)
	waitForSeq(event.Seq)
}
