package gateway

import (
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/pacing"
)

type congestedPeers struct{ writeCount atomic.Uint64 }

func (*congestedPeers) GetQueueDelay() time.Duration { return 10 * time.Millisecond }
func (p *congestedPeers) CountWrites() uint64        { return p.writeCount.Add(100_000) }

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
	f.gateway.scheduler.SetPeers(&congestedPeers{})
	require.Eventually(t, func() bool { return f.gateway.scheduler.GetInterval() >= pacing.BusyInterval }, time.Minute, time.Millisecond)
	require.Zero(t, countRedirects(false), "a device that cannot reach the replicas")
	count := countRedirects(true)
	require.Greater(t, count, deviceCount/2)
	require.Less(t, count, deviceCount)
}
