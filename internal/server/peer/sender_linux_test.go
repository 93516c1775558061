package peer

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestKernelHoldsLittleUnsentDataOfALiveConnection(t *testing.T) {
	t.Parallel()
	sender, receiver := startPairWithoutTimeouts(t)
	require.True(t, sender.Send(2, ClassLive, rawMessage("entry")))
	receive(t, receiver.received[ClassLive])
	segments := &sender.getSender(senderKey{2, ClassLive}).segments
	segments.mutex.Lock()
	defer segments.mutex.Unlock()
	raw, err := segments.connection.(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	var limit int
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		limit, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT)
	}))
	require.NoError(t, err)
	require.Equal(t, 128<<10, limit)
}
