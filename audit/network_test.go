package main

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProxyAppliesLinkFaults(t *testing.T) {
	const faultDuration = 200 * time.Millisecond
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var upstream, downstream link
	address, err := startProxy(t.Context(), listener.Addr().String(), &upstream, &downstream)
	require.NoError(t, err)
	source, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer source.Close()
	target, err := listener.Accept()
	require.NoError(t, err)
	defer target.Close()
	transferBytes := func(from, to net.Conn, timeout time.Duration) error {
		data := make([]byte, 1000)
		_, err := from.Write(data)
		require.NoError(t, err)
		require.NoError(t, to.SetReadDeadline(time.Now().Add(timeout)))
		_, err = io.ReadFull(to, data)
		return err
	}

	for _, applyFault := range []func(){func() { upstream.delay.Store(int64(faultDuration)) }, func() { upstream.bytesPerSecond.Store(5000) }} {
		applyFault()
		start := time.Now()
		require.NoError(t, transferBytes(source, target, time.Minute))
		require.GreaterOrEqual(t, time.Since(start), faultDuration)
		upstream.restore()
	}

	upstream.isCut.Store(true)
	require.ErrorIs(t, transferBytes(source, target, faultDuration), os.ErrDeadlineExceeded)
	require.NoError(t, transferBytes(target, source, time.Minute), "the other direction is not cut")
	upstream.restore()
	require.NoError(t, target.SetReadDeadline(time.Time{}))
	_, err = io.ReadFull(target, make([]byte, 1000))
	require.NoError(t, err, "the bytes that were held back arrive")
}
