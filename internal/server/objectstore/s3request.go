package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	// defaultStallTimeout leaves the time to repeat a lost upload within the archive's 30 s.
	defaultStallTimeout = 8 * time.Second
	// progressSize is the number of transferred bytes that counts as progress.
	progressSize = 64 << 10
	// A proxy's buffer hides the progress of an upload, so a retry also gets the time for its data at minTransferRate, in bytes per second.
	minTransferRate = 128 << 10
	// unknownRequestSize gives the retry of a listing or a deletion about a minute.
	unknownRequestSize = 52 * minTransferRate
	minAttemptCount    = 4
	maxRetryDelay      = 2 * time.Second
)

var errStalled = errors.New("the request made no progress")

// requestRunner gives each request of the S3 library credentials, a deadline that follows its progress, and retries.
// It is the library's http.RoundTripper.
type requestRunner struct {
	transport                  *http.Transport
	credentials                *credentialCache
	stallTimeout, retryTimeout time.Duration
}

// progressKey is the context key of the function that extends an attempt's deadline.
type progressKey struct{}

func newRequestRunner(options S3Options) *requestRunner {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost, transport.TLSClientConfig, transport.DisableCompression = transport.MaxIdleConns, options.TLS, true
	// With HTTP/2, all requests would share one connection, which a timeout does not close.
	transport.Protocols = new(http.Protocols)
	transport.Protocols.SetHTTP1(true)
	stallTimeout := cmp.Or(options.StallTimeout, defaultStallTimeout)
	return &requestRunner{
		transport: transport, stallTimeout: stallTimeout, retryTimeout: options.RetryTimeout,
		credentials: &credentialCache{newProviders: options.NewProviders, client: &http.Client{Transport: transport}, minTimeout: stallTimeout},
	}
}

// runRequest calls send, which uploads size bytes. The library retries only for about a second, and never after a stall or a truncated body.
func (r *requestRunner) runRequest(ctx context.Context, size int, send func(context.Context) error) error {
	startTime, stallTimeout := time.Now(), r.stallTimeout
	meter, hasMeter := ctx.Value(meterKey{}).(*Meter)
	for attemptCount := 1; ; attemptCount++ {
		err := r.runAttempt(ctx, stallTimeout, send)
		response, isResponse := errors.AsType[minio.ErrorResponse](err)
		if err == nil || ctx.Err() != nil || isResponse && !isTransient(response) {
			return err
		}
		if isResponse && hasMeter {
			meter.AnswerCount.Add(1)
		}
		if isResponse || attemptCount >= minAttemptCount {
			retriesForever := r.retryTimeout < 0 || hasMeter && meter.RetriesForever.Load()
			if !retriesForever && time.Since(startTime) >= r.retryTimeout {
				return err
			}
			select {
			case <-time.After(rand.N(maxRetryDelay)):
			case <-ctx.Done():
				return err
			}
		}
		stallTimeout = r.stallTimeout + computeTransferTimeout(size)
	}
}

func computeTransferTimeout(size int) time.Duration {
	return time.Duration(size/minTransferRate) * time.Second
}

func isTransient(response minio.ErrorResponse) bool {
	status := response.StatusCode
	return status == http.StatusRequestTimeout || status == http.StatusTooManyRequests || response.Code == "RequestTimeout" ||
		status >= http.StatusInternalServerError && status != http.StatusNotImplemented
}

func (r *requestRunner) runAttempt(ctx context.Context, stallTimeout time.Duration, send func(context.Context) error) error {
	if err := r.credentials.waitUntilValid(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(stallTimeout, func() { cancel(errStalled) })
	defer timer.Stop()
	err := send(context.WithValue(ctx, progressKey{}, func() { timer.Reset(stallTimeout) }))
	if err != nil && errors.Is(context.Cause(ctx), errStalled) {
		// What has silenced one connection has probably silenced the idle ones too.
		r.transport.CloseIdleConnections()
		return fmt.Errorf("%w for %v", errStalled, stallTimeout)
	}
	return err
}

// RoundTrip reports the progress of both bodies, and refuses a response that is not the service's.
func (r *requestRunner) RoundTrip(request *http.Request) (*http.Response, error) {
	reportProgress, isWatched := request.Context().Value(progressKey{}).(func())
	if !isWatched {
		reportProgress = func() {}
	}
	if request.Body != nil && request.Body != http.NoBody {
		request = request.WithContext(request.Context())
		request.Body = &progressReader{ReadCloser: request.Body, reportProgress: reportProgress}
	}
	response, err := r.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	reportProgress()
	response.Body = &progressReader{ReadCloser: response.Body, reportProgress: reportProgress}
	if err := checkResponse(response); err != nil {
		return nil, errors.Join(err, response.Body.Close())
	}
	return response, nil
}

type progressReader struct {
	io.ReadCloser
	reportProgress func()
	unreportedSize int
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	size, err := r.ReadCloser.Read(buffer)
	if r.unreportedSize += size; r.unreportedSize >= progressSize {
		r.unreportedSize = 0
		r.reportProgress()
	}
	return size, err
}
