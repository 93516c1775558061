package gateway

import (
	"testing"
	"time"
)

func TestSweepClosesOnlySilentConnections(t *testing.T) {
	f := startFixture(t, Config{})
	device := f.connect(startCursor, "")
	device.waitUntilLive()
	f.gateway.closeIdleConnections(time.Now())
	f.backend.commit(false, f.backend.newRecords(1, 10)...)
	device.waitUntilLive()

	f.waitUntil(func() bool {
		f.gateway.closeIdleConnections(time.Now().Add(idleTimeout))
		return f.gateway.ConnectionCount() == 0
	})
}

func TestSweepAllowsForTheTransferOfALargeMessage(t *testing.T) {
	f := startFixture(t, Config{})
	device := f.connect(startCursor, "")
	device.waitUntilLive()
	f.backend.commit(false, f.backend.newRecords(4, 400_000)...)
	device.waitUntilLive()
	f.gateway.closeIdleConnections(time.Now().Add(idleTimeout + time.Minute))
	f.backend.commit(false, f.backend.newRecords(1, 10)...)
	device.waitUntilLive()

	f.waitUntil(func() bool {
		f.gateway.closeIdleConnections(time.Now().Add(time.Hour))
		return f.gateway.ConnectionCount() == 0
	})
}
