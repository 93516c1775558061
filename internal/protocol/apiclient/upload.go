package apiclient

import (
	"context"
	"crypto/rand"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/wistera/lineal/internal/protocol/apiwire"
)

// uploadPollCount divides Config.SilenceTimeout into poll intervals. Behind a load balancer, most polls reach another node.
const uploadPollCount = 60

// watchUpload counts the bytes of upload that reach the node as progress, until stop is called.
// A buffering tunnel accepts a body at once, and may then take minutes to forward it.
func (a *attempt) watchUpload(upload *http.Request, watchdog *watchdog) (stop func()) {
	uploadID := rand.Text()
	upload.Header.Set(apiwire.UploadIDHeader, uploadID)
	ctx, cancel := context.WithCancel(upload.Context())
	isDone := make(chan struct{})
	go func() {
		defer close(isDone)
		receivedSize := 0
		for {
			select {
			case <-time.After(a.config.SilenceTimeout / uploadPollCount):
			case <-ctx.Done():
				return
			}
			// Polls take bandwidth from the upload, so they wait for a third of the timeout.
			if watchdog.getSilenceDuration() < a.config.SilenceTimeout/3 {
				continue
			}
			if size := a.fetchReceivedSize(ctx, uploadID); size > receivedSize {
				receivedSize = size
				watchdog.arm()
			}
		}
	}()
	return func() {
		cancel()
		<-isDone
	}
}

// fetchReceivedSize returns 0 unless the node that has the upload answers.
func (a *attempt) fetchReceivedSize(ctx context.Context, uploadID string) int {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, a.baseURL+"/healthz", nil)
	if err != nil {
		return 0
	}
	request.Header.Set(apiwire.UploadIDHeader, uploadID)
	a.setAuthorization(request) // A proxy may require it.
	response, err := a.config.HTTPClient.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxErrorBodySize) // This only lets the connection be reused.
	size, _ := strconv.Atoi(response.Header.Get(apiwire.ReceivedSizeHeader))
	return size
}
