package peer

import (
	"context"
	"crypto/tls"
	"net"

	"github.com/wistera/lineal/internal/server/certificates"
)

// watchCertificate closes connection if the authority of nodeID's certificate is removed before stop is called.
func (t *Transport) watchCertificate(connection net.Conn, nodeID uint64) (stop func()) {
	ctx, stop := context.WithCancel(t.ctx)
	if secured, isSecured := connection.(*tls.Conn); isSecured {
		t.goroutines.Go(func() {
			if err := certificates.WatchPeer(ctx, t.config.TLS, secured); err != nil {
				t.config.Logger.Warn("closed a peer connection", "peer", nodeID, "error", err)
				secured.NetConn().Close()
			}
		})
	}
	return stop
}
