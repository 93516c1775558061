package apiclient

import (
	"context"
	"crypto/rand"
	"io"
	mathrand "math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/protocol/apiwire"
)

const (
	// uploadPollCount divides Config.SilenceTimeout into poll intervals. Behind a load balancer, most polls reach another node.
	uploadPollCount = 60
	// After latePollIntervalCount intervals, a poll no longer delays the next one, because it may have reached a silent node.
	latePollIntervalCount = 3
)

// watchUpload counts the bytes of upload that reach the node as progress, until stop is called.
// A buffering tunnel accepts a body at once, and may then take minutes to forward it.
func (a *attempt) watchUpload(upload *http.Request, watchdog *watchdog) (stop func()) {
	uploadID := rand.Text()
	upload.Header.Set(apiwire.UploadIDHeader, uploadID)
	ctx, cancel := context.WithCancel(upload.Context())
	var tasks sync.WaitGroup
	tasks.Go(func() {
		interval, sizes, receivedSize := a.config.SilenceTimeout/uploadPollCount, make(chan int), 0
		var lateTime time.Time // of the latest poll; zero after an answer
		for {
			select {
			case size := <-sizes:
				if lateTime = (time.Time{}); size > receivedSize {
					receivedSize = size
					watchdog.arm()
				}
			// Without jitter, round robin can send each of several uploads' polls to the same wrong node.
			case <-time.After(interval/2 + mathrand.N(interval+1)):
				// Polls take bandwidth from the upload, so they wait for a third of the timeout.
				if watchdog.getSilenceDuration() < a.config.SilenceTimeout/3 || time.Now().Before(lateTime) {
					continue
				}
				lateTime = time.Now().Add(latePollIntervalCount * interval)
				tasks.Go(func() {
					select {
					case sizes <- a.fetchReceivedSize(ctx, uploadID):
					case <-ctx.Done():
					}
				})
			case <-ctx.Done():
				return
			}
		}
	})
	return func() {
		cancel()
		tasks.Wait()
	}
}

// fetchReceivedSize returns 0 unless the node that has the upload answers.
func (a *attempt) fetchReceivedSize(ctx context.Context, uploadID string) int {
	ctx, cancel := context.WithTimeout(ctx, a.config.SilenceTimeout)
	defer cancel()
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
