package lean

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"os"
	"sync"

	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/harness/link"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// The parts of a frame's header, from RFC 6455.
const (
	finalBit, maskBit, opcodeMask                                = 0x80, 0x80, 0x0f
	opcodeContinuation, opcodeBinary, opcodeClose                = 0, 2, 8
	opcodePing, opcodePong                                       = 9, 10
	maxShortSize, sizeFollowsInTwoBytes, sizeFollowsInEightBytes = 125, 126, 127
)

const (
	maxMessageSize = 4 * eventlog.MaxPlainSize
	bufferSize     = 64 << 10
)

// buffers keeps read and write buffers out of idle connections.
var buffers = sync.Pool{New: func() any { return new([bufferSize]byte) }}

// socket is the client's end of a WebSocket. The libraries for that need a goroutine that blocks in Read.
type socket struct {
	raw link.PolledConn
	// secure is nil without TLS.
	secure *secureLayer
	// partial is the start of a frame, and fragments that of a message.
	partial, fragments []byte
}

// secureLayer runs TLS. After the handshake, conn reads only from ciphertext.
type secureLayer struct {
	net.Conn
	conn       *tls.Conn
	ciphertext []byte
	isPolled   bool
}

func (s *secureLayer) Read(buffer []byte) (int, error) {
	if !s.isPolled {
		return s.Conn.Read(buffer)
	}
	if len(s.ciphertext) == 0 {
		return 0, os.ErrDeadlineExceeded // crypto/tls keeps its state after a timeout of a read.
	}
	size := copy(buffer, s.ciphertext)
	s.ciphertext = s.ciphertext[size:]
	return size, nil
}

// dialSocket blocks until the handshakes have ended. The caller must then call setReceiver.
func dialSocket(ctx context.Context, config *Config, baseURL string, header http.Header) (_ *socket, err error) {
	request, err := http.NewRequest(http.MethodGet, baseURL+wire.Path, nil)
	if err != nil {
		return nil, err
	}
	host, port := request.URL.Hostname(), request.URL.Port()
	if port == "" {
		port = request.URL.Scheme
	}
	s := new(socket)
	if s.raw, err = config.Link.DialPolled(ctx, net.JoinHostPort(host, port)); err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, s.abort)()
	if request.URL.Scheme == "https" {
		tlsConfig := new(tls.Config)
		if config.TLSConfig != nil {
			tlsConfig = config.TLSConfig.Clone()
		}
		tlsConfig.ServerName, s.secure = host, &secureLayer{Conn: s.raw}
		s.secure.conn = tls.Client(s.secure, tlsConfig)
	}
	maps.Copy(request.Header, header)
	if err := s.upgrade(request); err != nil {
		s.abort()
		return nil, err
	}
	return s, nil
}

func (s *socket) getStream() io.ReadWriteCloser {
	if s.secure != nil {
		return s.secure.conn
	}
	return s.raw
}

func (s *socket) upgrade(request *http.Request) error {
	var key [16]byte
	_, _ = rand.Read(key[:]) // It never returns an error.
	for name, value := range map[string]string{
		"Connection": "Upgrade", "Upgrade": "websocket", "Accept-Encoding": "gzip", "Sec-WebSocket-Version": "13",
		"Sec-WebSocket-Key": base64.StdEncoding.EncodeToString(key[:]), "Sec-WebSocket-Protocol": wire.Subprotocol,
	} {
		request.Header.Set(name, value)
	}
	if err := request.Write(s.getStream()); err != nil {
		return err
	}
	reader := bufio.NewReaderSize(s.getStream(), 512)
	response, err := http.ReadResponse(reader, request) //nolint:bodyclose // Closing would wait for the body.
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusSwitchingProtocols {
		retryAfter := apiclient.ParseRetryAfter(response.Header)
		return &syncstate.ServerError{Code: wire.CodeUnavailable, Message: "WebSocket handshake: " + response.Status, RetryAfterMs: uint32(retryAfter.Milliseconds())}
	}
	s.partial, err = reader.Peek(reader.Buffered())
	return err
}

func (s *socket) setReceiver(receiver link.Task) {
	if s.raw.SetReceiver(receiver); s.secure != nil {
		s.secure.isPolled = true
	}
}

// abort may be concurrent with other calls.
func (s *socket) abort() { _ = s.raw.Close() } // It never fails.

func (s *socket) close() { _ = s.getStream().Close() } // The connection is no longer needed.

// messageHandler receives what a socket has read.
type messageHandler interface {
	// recordInput precedes the messages of any bytes that have arrived.
	recordInput()
	// handleMessage must not keep data.
	handleMessage(data []byte) error
}

// receive reads up to bufferSize bytes without blocking. The receiver runs again if more have arrived.
func (s *socket) receive(handler messageHandler) error {
	buffer := buffers.Get().(*[bufferSize]byte)
	defer buffers.Put(buffer)
	size, err := s.raw.ReadArrived(buffer[:])
	if size > 0 {
		handler.recordInput()
	}
	// Bytes that came with the handshake's response precede an error.
	if handleErr := s.decrypt(buffer[:size], handler); handleErr != nil {
		return handleErr
	}
	return err
}

func (s *socket) decrypt(data []byte, handler messageHandler) error {
	if s.secure == nil {
		return s.splitFrames(data, handler)
	}
	plaintext := buffers.Get().(*[bufferSize]byte)
	defer buffers.Put(plaintext)
	for s.secure.ciphertext = data; ; {
		size, err := s.secure.conn.Read(plaintext[:])
		if handleErr := s.splitFrames(plaintext[:size], handler); handleErr != nil {
			return handleErr
		}
		if errors.Is(err, os.ErrDeadlineExceeded) {
			s.secure.ciphertext = nil
			return nil
		} else if err != nil {
			return err
		}
	}
}

// parseHeader returns a headerSize of 0 if data lacks a part of the header.
func parseHeader(data []byte) (headerSize int, payloadSize uint64) {
	switch {
	case len(data) >= 2 && data[1] <= maxShortSize:
		return 2, uint64(data[1])
	case len(data) >= 4 && data[1] == sizeFollowsInTwoBytes:
		return 4, uint64(binary.BigEndian.Uint16(data[2:]))
	case len(data) >= 10:
		return 10, binary.BigEndian.Uint64(data[2:])
	}
	return 0, 0
}

func (s *socket) splitFrames(data []byte, handler messageHandler) error {
	isOwned := len(s.partial) > 0
	if isOwned {
		data = append(s.partial, data...)
	}
	for s.partial = nil; len(data) > 0; isOwned = false {
		headerSize, payloadSize := parseHeader(data)
		if len(data) >= 2 && data[1]&maskBit != 0 {
			return fmt.Errorf("WebSocket frame from the node is masked: %w", eventlog.ErrInvalid)
		}
		if payloadSize > uint64(maxMessageSize-len(s.fragments)) {
			return fmt.Errorf("WebSocket frame has %d bytes, maximum %d: %w", payloadSize, maxMessageSize-len(s.fragments), eventlog.ErrTooLarge)
		}
		frameSize := headerSize + int(payloadSize)
		if headerSize == 0 || len(data) < frameSize {
			if s.partial = data; !isOwned {
				s.partial = append(make([]byte, 0, max(frameSize, len(data))), data...)
			}
			return nil
		}
		if err := s.handleFrame(data[0], data[headerSize:frameSize], handler); err != nil {
			return err
		}
		data = data[frameSize:]
	}
	return nil
}

func (s *socket) handleFrame(flags byte, payload []byte, handler messageHandler) error {
	switch opcode := flags & opcodeMask; opcode {
	case opcodeBinary, opcodeContinuation:
		if flags&finalBit == 0 {
			s.fragments = append(s.fragments, payload...)
			return nil
		}
		if s.fragments != nil {
			payload, s.fragments = append(s.fragments, payload...), nil
		}
		return handler.handleMessage(payload)
	case opcodePing:
		s.writeFrame(opcodePong, payload)
		return nil
	case opcodeClose:
		return fmt.Errorf("the node has closed the WebSocket: %w", io.EOF)
	default:
		return fmt.Errorf("WebSocket frame has opcode %d: %w", opcode, eventlog.ErrInvalid)
	}
}

func (s *socket) writeFrame(opcode byte, payload []byte) {
	buffer := buffers.Get().(*[bufferSize]byte)
	defer buffers.Put(buffer)
	frame := append(buffer[:0], finalBit|opcode)
	switch size := len(payload); {
	case size <= maxShortSize:
		frame = append(frame, maskBit|byte(size))
	case size < 1<<16:
		frame = binary.BigEndian.AppendUint16(append(frame, maskBit|sizeFollowsInTwoBytes), uint16(size))
	default:
		frame = binary.BigEndian.AppendUint64(append(frame, maskBit|sizeFollowsInEightBytes), uint64(size))
	}
	mask := mathrand.Uint32()
	frame = append(binary.LittleEndian.AppendUint32(frame, mask), payload...)
	rest := frame[len(frame)-len(payload):]
	for ; len(rest) >= 4; rest = rest[4:] {
		binary.LittleEndian.PutUint32(rest, binary.LittleEndian.Uint32(rest)^mask)
	}
	for index := range rest {
		rest[index] ^= byte(mask >> (8 * index))
	}
	_, _ = s.getStream().Write(frame) // The next read reports why the connection has ended.
}
