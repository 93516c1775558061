package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRefusedChainIsNotChargedAgain(t *testing.T) {
	f := startFixture(t, Config{ClientEventRate: 100})
	device, records := f.connect(startCursor, ""), f.backend.newRecords(401, 10)
	device.send(newPush(records[:400]...), newPush(records[400:]...))
	time.Sleep(time.Duration(device.waitForRestart().GetRetryAfterMs()) * time.Millisecond)

	repeated := newPush(records...)
	repeated.GetPush().Chain = 2
	device.send(repeated)
	// The test's backend commits every record that it gets.
	f.waitUntil(func() bool { return f.backend.getHead().Seq == 801 })
	require.Zero(t, f.gateway.AdmitPush(testStoreID, "device", 1, 1))
}
