package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFailoverGetsTheBurstAndAStormDoesNot(t *testing.T) {
	const coreCount, deviceCount, cost = 4, 700, time.Millisecond
	connectDevices := func(hasBacklog func(index int) bool) (duration time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			controller, start := New(congestedNode{}, coreCount), time.Now()
			defer controller.Close()
			for index := range deviceCount {
				grant, err := controller.Admit(t.Context(), Work{Class: ClassHandshake, Cost: cost})
				require.NoError(t, err)
				if grant.Finish(cost); hasBacklog(index) {
					controller.ChargeReturningDevice()
				}
			}
			duration = time.Since(start)
		})
		return duration
	}
	require.Zero(t, connectDevices(func(int) bool { return false }))
	require.Less(t, connectDevices(func(index int) bool { return index < 2 }), 200*time.Millisecond)
	stormDuration := connectDevices(func(int) bool { return true })
	require.InEpsilon(t, deviceCount*(cost+returningDeviceCost)/(HandshakeShare*coreCount), stormDuration, 0.1)
	require.Less(t, stormDuration, 3*time.Second, "the last devices would time out, and repeat their handshakes")
}

func TestDevicesThatAreChargedAtOnceDelayOthersOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller, start := New(congestedNode{}, 1), time.Now()
		defer controller.Close()
		for range 2000 {
			controller.ChargeReturningDevice()
		}
		_, err := controller.Admit(t.Context(), Work{Class: ClassHandshake, StoreID: "other"})
		require.NoError(t, err)
		require.InEpsilon(t, maxReturningDelay, time.Since(start), 0.1)
	})
}
