package reads

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func TestReadEndsWithTheFirstReplicaThatHasTheEvents(t *testing.T) {
	const shortDelay = 300 * time.Millisecond
	expected := []eventlog.Block{{PlainSize: 1}}
	for _, test := range []struct{ localDelay, remoteDelay time.Duration }{{shortDelay, time.Hour}, {time.Hour, shortDelay}} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			blocks, err := readFirstAvailable(t.Context(), func() ([]eventlog.Block, error) {
				if time.Since(start) < test.localDelay {
					return nil, eventlog.ErrCorrupt
				}
				return expected, nil
			}, func(ctx context.Context) ([]eventlog.Block, error) {
				select {
				case <-time.After(test.remoteDelay):
					return expected, nil
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			})
			require.NoError(t, err)
			require.Equal(t, expected, blocks)
			require.Less(t, time.Since(start), 2*shortDelay)
		})
	}
}
