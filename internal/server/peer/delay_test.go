package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayMeter(t *testing.T) {
	var meter delayMeter
	now := time.Unix(1, 0)
	require.False(t, meter.takeProbe(now), "nobody has asked")
	require.Zero(t, meter.getDelay(now))
	require.True(t, meter.takeProbe(now))
	require.False(t, meter.takeProbe(now))

	for _, delay := range []time.Duration{90, 1, 30, 40, 60, 70} {
		meter.recordDelay(now, delay)
	}
	require.EqualValues(t, 1, meter.getDelay(now))
	meter.recordDelay(now, 50)
	require.EqualValues(t, 30, meter.getDelay(now))
	require.Zero(t, meter.getDelay(now.Add(2*probeDuration)))
}
