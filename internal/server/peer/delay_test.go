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

	meter.recordAnswer(now, 1, 905, 5)
	meter.recordAnswer(now, 2, 6, 5)
	require.EqualValues(t, 1, meter.getDelay(now), "one of two peers is degraded")
	meter.recordAnswer(now, 2, 35, 5)
	meter.recordAnswer(now, 3, 45, 5)
	require.EqualValues(t, 40, meter.getDelay(now))
	meter.recordPing(now, 2)
	require.Equal(t, time.Second-5, meter.getDelay(now.Add(time.Second)), "a ping counts while it waits, and answers expire")
	require.Zero(t, meter.getDelay(now.Add(time.Minute)))
}
