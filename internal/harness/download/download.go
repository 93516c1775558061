// Package download opens many device connections that read whole logs without
// applying them. It loads a server's catch-up path far beyond what simulated
// devices on the same machine can, because it decodes each distinct block once
// and compares only the hashes of its copies.
package download

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/device/decoding"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/structure"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// Config describes the connections. They are spread evenly over URLs and Stores.
type Config struct {
	URLs            []string      `name:"urls" required:"" placeholder:"URL" help:"Nodes of a cluster without authentication."`
	Stores          []string      `required:"" placeholder:"STORE" help:"Stores to read, from their first event."`
	ConnectionCount int           `default:"200" help:"Number of connections, which all start at once."`
	MbitS           float64       `name:"mbit-s" help:"Rate at which each connection reads. Default: unlimited."`
	Hold            time.Duration `help:"Keep the connections open for this long after the last one has finished."`
}

// Result sums the connections of a run.
type Result struct {
	EventCount, Size, RefusalCount atomic.Uint64
	// Durations holds the time that each connection took to reach the head, ascending.
	Durations []time.Duration
}

// maxCachedSize bounds the decoded blocks, in bytes.
const maxCachedSize = 1 << 30

type run struct {
	config Config
	result Result
	cache  *decoding.Cache
}

// Run returns when every connection has reached the head that it saw when it connected.
func Run(ctx context.Context, config Config) (*Result, error) {
	if config.ConnectionCount < 1 {
		return nil, fmt.Errorf("connection count is %d, minimum 1", config.ConnectionCount)
	}
	r := &run{config: config, cache: decoding.NewCache(maxCachedSize, 0), result: Result{Durations: make([]time.Duration, config.ConnectionCount)}}
	holdCtx, endHold := context.WithCancel(ctx)
	defer endHold()
	group, groupCtx := errgroup.WithContext(holdCtx)
	var finishedCount atomic.Int64
	start := time.Now()
	for index := range config.ConnectionCount {
		finish := sync.OnceFunc(func() {
			r.result.Durations[index] = time.Since(start)
			if finishedCount.Add(1) == int64(config.ConnectionCount) {
				time.AfterFunc(config.Hold, endHold)
			}
		})
		group.Go(func() error {
			storeID := config.Stores[index%len(config.Stores)]
			reader := &reader{run: r, storeID: storeID, cursor: eventlog.StartCursor(storeID), finish: finish}
			err := reader.readWithRetries(groupCtx, config.URLs[index/len(config.Stores)%len(config.URLs)])
			if holdCtx.Err() != nil {
				return ctx.Err()
			}
			return err
		})
	}
	err := group.Wait()
	slices.Sort(r.result.Durations)
	return &r.result, err
}

type reader struct {
	*run
	storeID string
	cursor  eventlog.Cursor
	headSeq uint64
	decoder decoding.Decoder
	finish  func()
}

// retryError is a refusal. The reader keeps its delay exactly, without jitter.
type retryError time.Duration

func (e retryError) Error() string { return "retry after " + time.Duration(e).String() }

func (r *reader) readWithRetries(ctx context.Context, url string) error {
	for {
		err := r.readConnection(ctx, url)
		var delay retryError
		if !errors.As(err, &delay) {
			return err
		}
		r.result.RefusalCount.Add(1)
		time.Sleep(time.Duration(delay))
	}
}

// readConnection returns nil once it has finished, unless the connection is to be held.
func (r *reader) readConnection(ctx context.Context, url string) error {
	conn, response, err := websocket.Dial(ctx, url+wire.Path, &websocket.DialOptions{Subprotocols: []string{wire.Subprotocol}}) //nolint:bodyclose // Dial closes it
	if response != nil && response.StatusCode == http.StatusServiceUnavailable {
		seconds, _ := strconv.Atoi(response.Header.Get("Retry-After"))
		return retryError(time.Duration(max(seconds, 1)) * time.Second)
	}
	if err != nil {
		return err
	}
	defer conn.CloseNow() //nolint:errcheck // nothing remains to be sent
	r.decoder = decoding.Decoder{Cache: r.cache}
	conn.SetReadLimit(2 * eventlog.MaxPlainSize)
	hello := &wire.Hello{StoreId: r.storeID, ClientId: "download", CursorSeq: r.cursor.Seq, CursorHash: r.cursor.Hash, AcceptsPartialBlocks: true, StructureVersion: structure.Version}
	for replies := []*wire.ClientMessage{{Body: &wire.ClientMessage_Hello{Hello: hello}}}; ; {
		if len(replies) > 0 {
			data, err := proto.Marshal(&wire.ClientEnvelope{Messages: replies})
			if err := errors.Join(err, conn.Write(ctx, websocket.MessageBinary, data)); err != nil {
				return err
			}
		}
		if replies, err = r.readEnvelope(ctx, conn); err != nil {
			return err
		}
		if r.cursor.Seq >= r.headSeq {
			if r.finish(); r.config.Hold == 0 {
				return nil
			}
		}
	}
}

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func (r *reader) readEnvelope(ctx context.Context, conn *websocket.Conn) (replies []*wire.ClientMessage, err error) {
	_, body, err := conn.Reader(ctx)
	if err != nil {
		return nil, err
	}
	buffer, envelope := buffers.Get().(*bytes.Buffer), &wire.ServerEnvelope{}
	buffer.Reset()
	size, err := buffer.ReadFrom(body)
	if err == nil {
		err = proto.Unmarshal(buffer.Bytes(), envelope)
	}
	buffers.Put(buffer)
	if err != nil {
		return nil, err
	}
	r.result.Size.Add(uint64(size))
	if r.config.MbitS > 0 {
		time.Sleep(time.Duration(float64(size) * 8 / r.config.MbitS * float64(time.Microsecond)))
	}
	for _, message := range envelope.GetMessages() {
		switch body := message.GetBody().(type) {
		case *wire.ServerMessage_Welcome:
			r.headSeq = body.Welcome.GetHeadSeq()
		case *wire.ServerMessage_Heartbeat:
			if pingID := body.Heartbeat.GetPingId(); pingID != 0 {
				replies = append(replies, &wire.ClientMessage{Body: &wire.ClientMessage_Pong{Pong: &wire.Pong{PingId: pingID}}})
			}
		case *wire.ServerMessage_Block:
			if err := r.verifyBlock(body.Block); err != nil {
				return nil, fmt.Errorf("store %q at seq %d: %w", r.storeID, r.cursor.Seq, err)
			}
			replies = append(replies, &wire.ClientMessage{Body: &wire.ClientMessage_Progress{Progress: &wire.Progress{Seq: body.Block.GetEndSeq()}}})
		case *wire.ServerMessage_Error:
			if code := body.Error.GetCode(); code != wire.CodeOverloaded && code != wire.CodeUnavailable {
				return nil, fmt.Errorf("store %q: %s: %s", r.storeID, code, body.Error.GetMessage())
			}
			return nil, retryError(time.Duration(max(body.Error.GetRetryAfterMs(), 100)) * time.Millisecond)
		}
	}
	return replies, nil
}

// verifyBlock ignores the blocks after the head, because the reader skips frames.
func (r *reader) verifyBlock(message *wire.Block) error {
	if r.cursor.Seq >= r.headSeq {
		return nil
	}
	block, err := r.decoder.ConvertBlock(message)
	if err != nil || block.End.Seq <= r.cursor.Seq {
		return err
	}
	if _, err = r.decoder.DecodeBlock(block); err == nil && block.Start != r.cursor {
		_, err = block.ResumeAt(r.cursor)
	}
	if err != nil {
		return err
	}
	r.result.EventCount.Add(block.End.Seq - r.cursor.Seq)
	r.cursor = block.End
	return nil
}
