package rawsocket

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestIdleTLSConnectionHoldsNoReadBuffer(t *testing.T) {
	near, far := openTLSPair(t)
	_, err := far.Write(make([]byte, 20_000))
	require.NoError(t, err)
	_, err = io.ReadFull(near, make([]byte, 20_000))
	require.NoError(t, err)
	buffers, isFound := findEmptyBuffers(near)
	require.True(t, isFound, "the fields of tls.Conn have changed")
	require.Positive(t, min(buffers.records.Cap(), buffers.handshake.Cap()))
	ReclaimReadBuffers(near)
	require.Zero(t, buffers.records.Cap()+buffers.handshake.Cap())
}

func TestTLSConnectionsThatShareReadBuffersKeepTheirInput(t *testing.T) {
	var transfers errgroup.Group
	var expected, received [4][]byte
	for index := range expected {
		near, far := openTLSPair(t)
		source := rand.NewChaCha8([32]byte{byte(index)})
		expected[index] = make([]byte, 1<<20)
		_, _ = source.Read(expected[index]) // It never fails.
		transfers.Go(func() (err error) {
			for rest, random := expected[index], rand.New(source); len(rest) > 0 && err == nil; {
				size := min(1+random.IntN(20_000), len(rest))
				_, err = far.Write(rest[:size])
				rest = rest[size:]
			}
			return far.CloseWrite()
		})
		transfers.Go(func() error {
			for buffer, random := make([]byte, 20_000), rand.New(rand.NewPCG(1, uint64(index))); ; {
				LendReadBuffer(near)
				size, err := near.Read(buffer[:1+random.IntN(len(buffer))])
				ReclaimReadBuffers(near)
				if received[index] = append(received[index], buffer[:size]...); err != nil {
					return nil // The comparison reports it.
				}
			}
		})
	}
	require.NoError(t, transfers.Wait())
	for index := range expected {
		require.True(t, bytes.Equal(expected[index], received[index]))
	}
}
