package rawsocket

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWriteStateIsFoundInThisVersionOfTLS(t *testing.T) {
	near, _ := openTLSPair(t)
	var writer Writer
	writer.Open(near)
	for index, found := range writer.state {
		require.NotZero(t, found.size, "range %d", index)
	}
	writer.Prefetch()
	require.Zero(t, locateWriteState(tls.Client(nil, nil), &tlsTransport{})[1], "a connection without a cipher")
}

// BenchmarkFanOut writes to more connections than the processor's own caches hold.
func BenchmarkFanOut(b *testing.B) {
	const socketCount = 4000
	poller := NewPoller(func(time.Duration) {})
	defer poller.Close()
	writers, receivers, frame := make([]Writer, socketCount), make([]net.Conn, socketCount), make([]byte, 400)
	for index := range writers {
		near, far := openTLSPair(b)
		adopted, _ := poller.Adopt(near, func() {})
		defer Unwrap(adopted).Close()
		writers[index].OpenExclusive(adopted)
		receivers[index], _ = poller.Adopt(Unwrap(far), func() {})
		defer receivers[index].Close()
	}
	poller.SetPeriodic(true)
	for name, isPrefetched := range map[string]bool{"plain": false, "prefetched": true} {
		b.Run(name, func(b *testing.B) {
			buffer := make([]byte, 4096)
			for count := 0; b.Loop(); count++ {
				index := count * 1237 % socketCount
				if isPrefetched {
					writers[(index+1237)%socketCount].Prefetch()
				}
				if writers[index].TryWrite(frame[:2], frame[2:], nil) != len(frame) {
					b.Fatal("the socket is full")
				}
				if count%socketCount == socketCount-1 {
					b.StopTimer()
					for _, receiver := range receivers {
						_, _ = receiver.Read(buffer)
					}
					b.StartTimer()
				}
			}
		})
	}
}
