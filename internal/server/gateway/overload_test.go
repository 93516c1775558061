package gateway

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/pacing"
)

func TestBusyNodeRepeatsMostRedirects(t *testing.T) {
	f := startFixture(t, Config{Steering: fixedSteering{replicaURL: "http://replica.test"}})
	const deviceCount = 150
	countRedirects := func(acceptsRepeat bool) (count int) {
		for index := range deviceCount {
			device, hello := f.dial(), newHello(startCursor, "")
			hello.GetHello().AcceptsRepeatedRedirect, hello.GetHello().ClientId = acceptsRepeat, strconv.Itoa(index)
			device.send(hello)
			if device.receive().GetError().GetRedirectUrl() != "" {
				count++
			}
		}
		return count
	}
	require.Zero(t, countRedirects(true), "an idle node")
	f.gateway.scheduler.Observe(func(load pacing.Load) {
		for range 100 * load.CoreCount {
			f.gateway.scheduler.RecordFlush(0, load.Duration/100)
		}
	})
	require.Eventually(t, func() bool { return f.gateway.scheduler.GetEpochLength() >= pacing.BusyEpochLength }, time.Minute, time.Millisecond)
	require.Zero(t, countRedirects(false), "a device that cannot reach the replicas")
	count := countRedirects(true)
	require.Greater(t, count, deviceCount/2)
	require.Less(t, count, deviceCount)
}
