package apiclient

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// importWithInterruptions imports three blocks into a node that stores one block of each request, up to maxSeq.
// The node fails each request that leaves blocks missing, later than the retry timeout.
func importWithInterruptions(t *testing.T, maxSeq uint64) error {
	const blockCount, retryTimeout = 3, 200 * time.Millisecond
	var head atomic.Pointer[eventlog.Cursor]
	head.Store(new(eventlog.StartCursor("s")))
	var pollCount atomic.Int64
	client := newTestClient(t, Config{RetryTimeout: retryTimeout, SilenceTimeout: 5 * time.Second}, func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			block, err := apiwire.ReadBlock(bufio.NewReader(request.Body), apiwire.MaxImportBlockSize)
			assert.NoError(t, err)
			_, _ = io.Copy(io.Discard, request.Body)
			if assert.Equal(t, *head.Load(), block.Start) && block.End.Seq <= maxSeq {
				head.Store(&block.End)
			}
			if head.Load().Seq < blockCount {
				// The second poll proves that the client has the answer to the first.
				for endCount := pollCount.Load() + 2; pollCount.Load() < endCount && request.Context().Err() == nil; {
					time.Sleep(retryTimeout)
				}
				respondWith(http.StatusServiceUnavailable, `{"error":{"code":"unavailable"}}`)(response, request)
				return
			}
		} else if request.URL.Path == FormatStorePath("s", "head") {
			pollCount.Add(1)
		}
		cursor := *head.Load()
		_ = json.NewEncoder(response).Encode(apiwire.Position{Cursor: cursor, HeadSeq: cursor.Seq})
	})
	importer, err := client.NewImporter(t.Context(), "s", 0)
	require.NoError(t, err)
	for index := range blockCount {
		require.NoError(t, importer.Add(&eventlog.Event{ClientID: "c", ID: strconv.Itoa(index), Type: "t", Data: bytes.Repeat([]byte("1"), eventlog.TargetBlockSize)}))
	}
	_, err = importer.Close()
	return err
}

func TestInterruptedImportResumesWhileTheHeadAdvances(t *testing.T) {
	t.Parallel()
	require.NoError(t, importWithInterruptions(t, 3))
}

func TestInterruptedImportFailsOnceTheHeadStops(t *testing.T) {
	t.Parallel()
	require.ErrorContains(t, importWithInterruptions(t, 1), "no progress after 2 attempts")
}
