package peer

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/wistera/lineal/internal/server/rawsocket"
)

const (
	readBufferSize = 32 << 10
	// maxHandshakeCount bounds the connections whose origin is not yet verified.
	maxHandshakeCount = 256
	acceptRetryDelay  = 50 * time.Millisecond
)

func (t *Transport) acceptConnections(listener net.Listener) {
	handshakeSlots := make(chan struct{}, maxHandshakeCount)
	logLimiter := &rate.Sometimes{Interval: 10 * time.Second}
	for {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			logLimiter.Do(func() { t.config.Logger.Warn("cannot accept a peer connection", "error", err) })
			time.Sleep(acceptRetryDelay)
			continue
		}
		handshakeSlots <- struct{}{}
		t.goroutines.Go(func() {
			defer socket.Close()
			keepOpen := context.AfterFunc(t.ctx, func() { socket.Close() })
			defer keepOpen()
			connection := socket
			if t.config.TLS != nil {
				connection = tls.Server(rawsocket.WrapForTLS(socket), t.config.TLS)
			}
			source := &progressReader{source: rawsocket.NewReader(connection), size: new(atomic.Uint64), hasCompleteFrame: true}
			reader := bufio.NewReaderSize(source, readBufferSize)
			hello, err := t.answerHandshake(connection, reader, keepOpen)
			<-handshakeSlots
			if errors.Is(err, errNotJoined) {
				t.config.ObserveCaller(hello.Address, hello.To)
			} else if errors.Is(err, ErrPredatesUpgrade) {
				t.config.ObserveOldDatabase(err)
			} else if err != nil {
				t.Counters.RefusedConnections.Add(1)
				logLimiter.Do(func() {
					t.config.Logger.Warn("refused a peer connection", "remote_address", socket.RemoteAddr().String(), "error", err)
				})
			} else if hello.Class != classRequest {
				if t.recordContact(hello); hello.Class == ClassBulk {
					source.size = t.getBulkCounter(hello.From)
				}
				defer t.watchCertificate(connection, hello.From, func() { _, _ = connection.Write([]byte{replyRenewal}) })()
				err = t.receiveMessages(hello, connection, reader, source)
				t.config.Logger.Debug("connection from peer ended", "peer", hello.From, "lane", hello.Class, "error", err)
			}
		})
	}
}

// answerHandshake calls keepOpen for a request, because that may make its Handler close the Transport.
func (t *Transport) answerHandshake(connection net.Conn, reader *bufio.Reader, keepOpen func() bool) (handshake, error) {
	var hello handshake
	if err := connection.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return hello, err
	}
	if err := readJSON(reader, maxHandshakeSize, &hello); err != nil {
		return hello, err
	}
	var reply handshakeReply
	err := hello.validate(&t.config)
	if err == nil && hello.Class == classRequest {
		keepOpen()
		ctx, cancel := context.WithTimeout(t.ctx, requestTimeout-handshakeTimeout)
		defer cancel()
		reply.Response, err = t.config.Handler.OnRequest(ctx, hello.Request)
	}
	if err != nil {
		reply.Error = err.Error()
	}
	return hello, errors.Join(err, connection.SetDeadline(time.Now().Add(handshakeTimeout)), writeJSON(connection, reply))
}

func (t *Transport) receiveMessages(hello handshake, connection net.Conn, reader *bufio.Reader, source *progressReader) error {
	t.Counters.OpenConnections.Add(1)
	defer t.Counters.OpenConnections.Add(-1)
	// TCP keep-alives end the connection if the sender's machine disappears.
	if err := connection.SetDeadline(time.Time{}); err != nil {
		return err
	}
	source.report = func(isPartialFrame bool) {
		reply := replyProgress
		if isPartialFrame {
			reply = replyPartialFrame
			t.reportPartialMessage(hello.From, hello.Class, true)
		}
		_, _ = connection.Write([]byte{reply}) // A failure also ends the reads.
	}
	handle := func(payload []byte) error {
		source.hasCompleteFrame = true
		if len(payload) == 0 {
			_, err := connection.Write([]byte{replyPong})
			return err
		}
		t.Counters.ReceivedBytes.Add(uint64(frameHeaderSize + len(payload)))
		return t.config.Handler.OnMessage(hello.From, hello.Class, payload)
	}
	for {
		if err := readFrame(reader, MaxMessageSize, handle); err != nil {
			return err
		}
	}
}
