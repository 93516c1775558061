package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"

	"github.com/wistera/lineal/internal/server/certificates"
)

// renewalTimeout bounds the life of a connection whose certificate has lost its trust.
const renewalTimeout = time.Second

// watchCertificate ends connection if the authority of nodeID's certificate is removed before stop is called.
// The peer usually has a newer certificate by then, so requestRenewal first lets the sender reconnect without a loss.
func (t *Transport) watchCertificate(connection net.Conn, nodeID uint64, requestRenewal func()) (stop func()) {
	ctx, stop := context.WithCancel(t.ctx)
	if secured, isSecured := connection.(*tls.Conn); isSecured {
		t.goroutines.Go(func() {
			if err := certificates.WatchPeer(ctx, t.config.TLS, secured); err != nil {
				t.config.Logger.Info("renewing a peer connection", "peer", nodeID, "reason", err)
				time.AfterFunc(renewalTimeout, func() { secured.NetConn().Close() })
				requestRenewal()
			}
		})
	}
	return stop
}

// finishConnection returns nil once the receiver has read all that was written, and closed connection, which ends ctx.
func (s *sender) finishConnection(ctx context.Context, connection *tls.Conn) error {
	s.allowDirectWrites(nil, time.Time{})
	// The queue may start with the rest of a frame.
	frames, overflowSize := s.takeQueue()
	err := connection.SetDeadline(time.Now().Add(renewalTimeout))
	if err == nil {
		_, err = connection.Write(frames)
	}
	if s.releaseFrames(frames, overflowSize); err == nil {
		err = connection.CloseWrite()
	}
	if err != nil {
		return err
	}
	select {
	case <-ctx.Done():
	case <-time.After(renewalTimeout):
		return errors.New("the peer did not close a connection that is being renewed")
	}
	if err := context.Cause(ctx); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}
