package httpapi

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

const (
	// minTransferRate, in bytes per second, is well below that of the poorest mobile link.
	minTransferRate = 4 << 10
	// stallTimeout is how far a transfer may fall behind minTransferRate.
	stallTimeout = 30 * time.Second
	// writeChunkSize is the part of a response that must be written within stallTimeout.
	writeChunkSize = minTransferRate * int(stallTimeout/time.Second)
	// unreservedSize is the buffer that any request may hold, so that large transfers
	// cannot block ordinary pushes and live streams. The connection limit bounds their sum.
	unreservedSize = 16 << 10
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

// reservation is a request's share of a memory budget.
type reservation struct {
	budget *semaphore.Weighted
	size   int
}

// growTo refuses instead of waiting: requests that each hold a part could deadlock.
func (r *reservation) growTo(size int) error {
	if size <= max(r.size, unreservedSize) {
		return nil
	}
	if !r.budget.TryAcquire(int64(size - r.size)) {
		return fmt.Errorf("no memory for a buffer of %d bytes: %w", size, errOverloaded)
	}
	r.size = size
	return nil
}

func (r *reservation) release() {
	r.budget.Release(int64(r.size))
	r.size = 0
}

// readBody reserves memory as bytes arrive, so that a mere Content-Length costs nothing.
func readBody(request *http.Request, maxSize int, memory *reservation) ([]byte, error) {
	if request.ContentLength > int64(maxSize) {
		return nil, fmt.Errorf("request body has %d bytes, maximum %d: %w", request.ContentLength, maxSize, eventlog.ErrTooLarge)
	}
	var body []byte
	for {
		if len(body) == cap(body) {
			capacity := min(max(2*len(body), 1<<10), maxSize+1)
			if err := memory.growTo(capacity); err != nil {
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
type pacedWriter struct{ http.ResponseWriter }

func (w pacedWriter) Write(data []byte) (writtenSize int, err error) {
	controller := http.NewResponseController(w.ResponseWriter)
	for chunk := range slices.Chunk(data, writeChunkSize) {
		_ = controller.SetWriteDeadline(time.Now().Add(stallTimeout)) // If the connection is closed, the write fails too.
		size, err := w.ResponseWriter.Write(chunk)
		if writtenSize += size; err != nil {
			return writtenSize, err
		}
	}
	return writtenSize, nil
}

// writeBody sends the next part of a response, which holds its share of the memory
// budget for as long as the client takes to read it.
func (e *exchange) writeBody(data []byte) error {
	if err := e.responseMemory.growTo(cap(data)); err != nil {
		return err
	}
	defer e.responseMemory.release()
	e.beginBody()
	_, err := pacedWriter{e.response}.Write(data)
	return err
}
