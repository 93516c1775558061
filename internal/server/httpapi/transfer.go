package httpapi

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/base/deadline"
	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/auth"
)

const (
	// minTransferRate, in bytes per second, is well below that of the poorest mobile link.
	minTransferRate = 4 << 10
	// stallTimeout is how far a transfer may fall behind minTransferRate.
	stallTimeout = 30 * time.Second
	// writeChunkSize is the part of a response that must be written within stallTimeout.
	writeChunkSize = minTransferRate * int(stallTimeout/time.Second)
	// contendedStallTimeout replaces stallTimeout for a response whose memory others wait for.
	contendedStallTimeout = 3 * time.Second
)

// pacedBody fails once the time spent waiting for a request body exceeds what its
// size justifies. The time that the handler spends between reads does not count.
type pacedBody struct {
	io.ReadCloser
	controller *http.ResponseController
	allowance  time.Duration
	// err is kept because a deadline set after the end of the body would cancel the request.
	err error
}

func paceBody(response http.ResponseWriter, request *http.Request) *http.Request {
	if request.ContentLength == 0 {
		return request
	}
	controller := http.NewResponseController(response)
	// This deadline bounds the server's own read of a body that the handler ignores.
	_ = controller.SetReadDeadline(time.Now().Add(stallTimeout))
	paced := *request
	paced.Body = &pacedBody{ReadCloser: request.Body, controller: controller, allowance: stallTimeout}
	return &paced
}

func (b *pacedBody) Read(buffer []byte) (size int, err error) {
	if b.err != nil {
		return 0, b.err
	}
	startTime := time.Now()
	_ = b.controller.SetReadDeadline(startTime.Add(b.allowance)) // If the connection is closed, so is the read.
	size, b.err = b.ReadCloser.Read(buffer)
	b.allowance = min(b.allowance-time.Since(startTime)+time.Duration(size)*time.Second/minTransferRate, stallTimeout)
	return size, b.err
}

// describeBodyError attributes a failed read of the request body to the client.
func describeBodyError(err error) error {
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return &apiwire.Error{
			Status: http.StatusRequestTimeout, Code: wire.CodeInvalidRequest,
			Message: fmt.Sprintf("request body is slower than %d bytes per second", minTransferRate),
		}
	case errors.Is(err, eventlog.ErrTooLarge) || errors.Is(err, eventlog.ErrInvalid):
		return err
	}
	return fmt.Errorf("read request body (%w): %w", err, eventlog.ErrInvalid)
}

// ReadBody reads the body of a request that the Server does not handle itself.
func ReadBody(request *http.Request, maxSize int, reservation *memory.Reservation) ([]byte, error) {
	return readBody(request, maxSize, reservation)
}

// WriteJSONText responds with body and the status 200. The transfer ends with grant.
func WriteJSONText(response http.ResponseWriter, body []byte, grant *auth.Grant) {
	setContentHeaders(response, jsonContentType)
	response.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = pacedWriter{ResponseWriter: response, expiresAt: grant.ExpiresAt, key: grant.Key}.Write(body) // It fails only if the client is gone.
}

// readBody reserves memory as bytes arrive, so that a mere Content-Length costs nothing.
func readBody(request *http.Request, maxSize int, reservation *memory.Reservation) ([]byte, error) {
	if request.ContentLength > int64(maxSize) {
		return nil, fmt.Errorf("request body has %d bytes, maximum %d: %w", request.ContentLength, maxSize, eventlog.ErrTooLarge)
	}
	var body []byte
	for {
		if len(body) == cap(body) {
			capacity := min(max(2*len(body), 1<<10), maxSize+1)
			if err := reserveBuffer(reservation, capacity); err != nil {
				return nil, err
			}
			body = append(make([]byte, 0, capacity), body...)
		}
		size, err := request.Body.Read(body[len(body):cap(body)])
		switch body = body[:len(body)+size]; {
		case len(body) > maxSize:
			return nil, fmt.Errorf("request body has more than %d bytes: %w", maxSize, eventlog.ErrTooLarge)
		case errors.Is(err, io.EOF):
			return body, nil
		case err != nil:
			return nil, describeBodyError(err)
		}
	}
}

// pacedWriter disconnects a client that reads a response too slowly.
type pacedWriter struct {
	http.ResponseWriter
	// isContended, unless it is nil, reports whether others wait for the response's memory.
	isContended func() bool
	// expiresAt, unless it is zero, ends the transfer, and so does the withdrawal of key.
	expiresAt time.Time
	key       *auth.KeyStatus
}

func (w pacedWriter) Write(data []byte) (writtenSize int, err error) {
	for chunk := range slices.Chunk(data, writeChunkSize) {
		size, err := w.writeChunk(chunk)
		if writtenSize += size; err != nil {
			return writtenSize, err
		}
	}
	return writtenSize, nil
}

func (w pacedWriter) writeChunk(chunk []byte) (int, error) {
	if CheckTokenExpiry(w.expiresAt) != nil || w.key.IsWithdrawn() {
		return 0, errTokenExpired
	}
	controller, writeDeadline := http.NewResponseController(w.ResponseWriter), time.Now().Add(stallTimeout)
	if len(chunk) > unreservedSize {
		// A small write may finish, so that a stream can still report why it ends.
		writeDeadline = deadline.Earliest(writeDeadline, w.expiresAt)
	}
	_ = controller.SetWriteDeadline(writeDeadline) // If the connection is closed, the write fails too.
	if w.isContended != nil || w.key != nil && len(chunk) > unreservedSize {
		stop := callPeriodically(contendedStallTimeout, func() {
			if w.key.IsWithdrawn() || w.isContended != nil && w.isContended() {
				_ = controller.SetWriteDeadline(time.Now())
			}
		})
		defer stop()
	}
	return w.ResponseWriter.Write(chunk)
}

// callPeriodically needs no goroutine between the calls of action. None runs after stop has returned.
func callPeriodically(interval time.Duration, action func()) (stop func()) {
	var mutex sync.Mutex
	var timer *time.Timer
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(interval, func() {
		mutex.Lock()
		defer mutex.Unlock()
		if timer != nil {
			action()
			timer.Reset(interval)
		}
	})
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		timer.Stop()
		timer = nil
	}
}

// newBodyWriter returns a writer for a buffer of size bytes.
func (e *exchange) newBodyWriter(size int) pacedWriter {
	writer := pacedWriter{ResponseWriter: e.response, expiresAt: e.expiresAt}
	if e.grant != nil && !e.expiresAt.IsZero() {
		writer.key = e.grant.Key
	}
	if size > unreservedSize {
		writer.isContended = e.responseMemory.IsContended
	}
	return writer
}

// writeBody sends the next parts of a response, whose memory the caller has reserved.
func (e *exchange) writeBody(parts ...[]byte) error {
	e.beginBody()
	for _, part := range parts {
		if _, err := e.newBodyWriter(cap(part)).Write(part); err != nil {
			return err
		}
	}
	return nil
}
