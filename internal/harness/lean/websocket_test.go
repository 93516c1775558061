package lean

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/harness/link"
	"github.com/wistera/lineal/internal/harness/workload"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

type messageRecorder struct {
	messages [][]byte
	arrivals chan struct{}
}

func (r *messageRecorder) recordInput() {}

func (r *messageRecorder) handleMessage(data []byte) error {
	r.messages = append(r.messages, slices.Clone(data))
	return nil
}

func (r *messageRecorder) Run() { r.arrivals <- struct{}{} }

func newTestConfig(t *testing.T, server *httptest.Server) *Config {
	w, err := workload.Load("../../../workloads/lan.json")
	require.NoError(t, err)
	store := workload.NewGenerator(w).NewStore(0, 0)
	config := &Config{Link: link.New(link.NewModel(store, new(store.GetDevice(0))), link.NewClock(), new(link.Loop))}
	t.Cleanup(config.Link.Close)
	if server.TLS != nil {
		config.TLSConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		config.TLSConfig.RootCAs.AddCert(server.Certificate())
	}
	return config
}

func TestSocketExchangesMessagesOfAllSizesWithLibrary(t *testing.T) {
	var sent [][]byte
	for _, size := range []int{0, 1, 125, 126, 1<<16 - 1, 1 << 16, 4 * link.QueueSize} {
		sent = append(sent, make([]byte, size))
		_, _ = rand.NewChaCha8([32]byte{}).Read(sent[len(sent)-1])
	}
	echoInFragments := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		conn, err := websocket.Accept(writer, request, &websocket.AcceptOptions{Subprotocols: []string{wire.Subprotocol}})
		assert.NoError(t, err)
		conn.SetReadLimit(-1)
		for range sent {
			_, data, err := conn.Read(context.Background())
			assert.NoError(t, err)
			message, err := conn.Writer(context.Background(), websocket.MessageBinary)
			assert.NoError(t, err)
			for fragment := range slices.Chunk(data, 100_000) {
				_, _ = message.Write(fragment)
			}
			assert.NoError(t, message.Close())
		}
		assert.NoError(t, conn.Ping(conn.CloseRead(context.Background())))
		_ = conn.Close(websocket.StatusNormalClosure, "") // The device does not answer.
	})
	for _, server := range []*httptest.Server{httptest.NewServer(echoInFragments), httptest.NewTLSServer(echoInFragments)} {
		defer server.Close()
		s, err := dialSocket(t.Context(), newTestConfig(t, server), server.URL, nil)
		require.NoError(t, err)
		recorder := &messageRecorder{arrivals: make(chan struct{}, 1)}
		s.setReceiver(recorder)
		for _, message := range sent {
			s.writeFrame(opcodeBinary, message)
		}
		for err = s.receive(recorder); err == nil; err = s.receive(recorder) {
			<-recorder.arrivals
		}
		require.ErrorIs(t, err, io.EOF)
		require.True(t, slices.EqualFunc(sent, recorder.messages, bytes.Equal))
		s.close()
	}
}

func TestFramesMayBeSplitAtAnyByte(t *testing.T) {
	long := bytes.Repeat([]byte("x"), 126)
	stream := slices.Concat([]byte("\x82\x01a\x02\x01b\x80\x01c\x82\x7e\x00\x7e"), long, []byte("\x82\x00"))
	for size := 1; size <= len(stream); size++ {
		var s socket
		var recorder messageRecorder
		for part := range slices.Chunk(slices.Clone(stream), size) {
			require.NoError(t, s.splitFrames(part, &recorder))
			clear(part)
		}
		require.Equal(t, [][]byte{[]byte("a"), []byte("bc"), long, {}}, recorder.messages)
	}
	for frame, expected := range map[string]error{
		"\x81\x01a": eventlog.ErrInvalid, "\x82\x81": eventlog.ErrInvalid, "\x82\x7f\xff\x00\x00\x00\x00\x00\x00\x00": eventlog.ErrTooLarge,
	} {
		require.ErrorIs(t, new(socket).splitFrames([]byte(frame), new(messageRecorder)), expected)
	}
}

func TestRefusedUpgradeGivesRetryDelay(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Retry-After", "2")
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer server.Close()
	_, err := dialSocket(t.Context(), newTestConfig(t, server), server.URL, nil)
	var refusal *syncstate.ServerError
	require.ErrorAs(t, err, &refusal)
	require.EqualValues(t, 2000, refusal.RetryAfterMs)
}
