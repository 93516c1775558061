package link

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGateAdmitsABurstAndThenAFewDialsInEachTick(t *testing.T) {
	loop := &Loop{IsBatching: true}
	loop.Close() // The test runs the ticks.
	for range batchingDialBurst {
		require.Nil(t, loop.requestDial())
	}
	var permits []<-chan struct{}
	for range 3 * dialsPerTick {
		permits = append(permits, loop.requestDial())
	}
	for tickCount := range 4 {
		for index, permit := range permits {
			select {
			case <-permit:
				require.Less(t, index, tickCount*dialsPerTick)
			default:
				require.GreaterOrEqual(t, index, tickCount*dialsPerTick)
			}
		}
		(*gateTimer)(loop).admitDials(loop.gate.tickTime.Add(batchingTickInterval))
	}
	require.Nil(t, loop.requestDial())

	for len(loop.gate.waiters) < 100 {
		loop.requestDial()
	}
	(*gateTimer)(loop).admitDials(loop.gate.tickTime.Add(60 * maxDialInterval))
	require.Len(t, loop.gate.waiters, 40, "a long tick")
}
