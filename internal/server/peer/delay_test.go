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

	meter.recordDelay(now, 1, 900)
	meter.recordDelay(now, 2, 1)
	require.EqualValues(t, 1, meter.getDelay(now), "one of two peers is degraded")
	meter.recordDelay(now, 2, 30)
	meter.recordDelay(now, 3, 40)
	require.EqualValues(t, 40, meter.getDelay(now))
	require.Zero(t, meter.getDelay(now.Add(2*probeDuration)))
}
