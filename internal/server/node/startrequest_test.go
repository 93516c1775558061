package node_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/server/node"
	"github.com/wistera/lineal/internal/server/peer"
)

// seedProxy forwards the requests of a starting node, and keeps its last request to join.
type seedProxy struct {
	peer.Handler
	address     atomic.Pointer[string]
	lastRequest atomic.Pointer[[]byte]
}

func (p *seedProxy) OnRequest(ctx context.Context, data []byte) ([]byte, error) {
	if strings.Contains(string(data), `"kind":"join"`) {
		p.lastRequest.Store(&data)
	}
	return peer.SendRequest(ctx, *p.address.Load(), nil, data)
}

func TestLateJoinDoesNotRegisterARemovedNodeAgain(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	proxy := &seedProxy{}
	transport := peer.NewTransport(peer.Config{Handler: proxy, Logger: slog.New(slog.DiscardHandler)})
	transport.Serve(listener)
	defer transport.Close()
	c := testcluster.Start(t, testcluster.Options{SpareNodeCount: 1, PartitionCount: 1, IsInMemory: true, Configure: func(config *node.Config) {
		if len(config.SeedAddresses) > 0 {
			proxy.address.Store(&config.SeedAddresses[0])
			config.NodeID, config.SeedAddresses = 0, []string{listener.Addr().String()}
		}
	}})
	c.Restart(3)
	changeNode(c, 0, placement.ActionDrain, 3)
	changeNode(c, 0, placement.ActionRemove, 3)
	c.WaitUntil(func(ctx context.Context) error {
		_, err := proxy.OnRequest(ctx, *proxy.lastRequest.Load())
		if require.Error(t, err); errors.Is(err, peer.ErrRefused) && strings.Contains(err.Error(), "has changed") {
			return nil
		}
		return err
	})
}
