package gateway

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

// openTestSocket returns a socket whose every write is queued, and its peer.
func openTestSocket(t *testing.T) (*connection, net.Conn) {
	local, peer := net.Pipe()
	owner := &connection{gateway: New(nil, Config{})}
	owner.socket.open(local, owner)
	t.Cleanup(owner.socket.abort)
	return owner, peer
}

func TestSocketCloseSendsQueuedFrames(t *testing.T) {
	owner, peer := openTestSocket(t)
	owner.socket.sendFrame(binaryFrame, []byte("a"), []byte("b"))
	owner.socket.sendFrame(closeFrame, nil, nil)
	owner.socket.sendFrame(binaryFrame, []byte("too late"), nil)
	require.NoError(t, owner.socket.Close())
	data, err := io.ReadAll(peer)
	require.NoError(t, err)
	require.Equal(t, []byte{binaryFrame, 2, 'a', 'b', closeFrame, 0}, data)
}

func TestSocketDisconnectsPeerThatNeverReads(t *testing.T) {
	for _, payload := range [][]byte{make([]byte, 1), make([]byte, 1<<20)} {
		owner, peer := openTestSocket(t)
		for range 2 * maxQueuedChunkCount {
			owner.socket.sendFrame(binaryFrame, payload, nil)
			require.Less(t, owner.gateway.queuedSize.Load(), int64(maxQueuedSize+2*len(payload)))
		}
		_, err := peer.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	}
}
