// Package testbucket runs S3 servers for tests.
package testbucket

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/server/objectstore"
)

// BucketName exists on every server.
const BucketName = "lineal"

const region, accessKeyID, secretKey = "us-east-1", "test-key", "test-secret"

// Endpoint is the URL of a server.
type Endpoint string

// OpenBucket returns the objects below prefix.
func (e Endpoint) OpenBucket(t testing.TB, prefix string) objectstore.Bucket {
	return e.OpenBucketWith(t, prefix, objectstore.S3Options{})
}

// OpenBucketWith completes options with the server's address and, if they have none, its credentials.
func (e Endpoint) OpenBucketWith(t testing.TB, prefix string, options objectstore.S3Options) objectstore.Bucket {
	if options.Endpoint, options.Region = string(e), region; options.NewProviders == nil {
		options.NewProviders = func() []credentials.Provider {
			return []credentials.Provider{&credentials.Static{Value: credentials.Value{AccessKeyID: accessKeyID, SecretAccessKey: secretKey, SignerType: credentials.SignatureV4}}}
		}
	}
	bucket, err := objectstore.OpenS3(BucketName, prefix, options)
	require.NoError(t, err)
	return bucket
}

// ListVariables returns the environment that directs a process to the server, and to no other host.
func (e Endpoint) ListVariables() []string {
	return []string{
		"AWS_ENDPOINT_URL_S3=" + string(e), "AWS_REGION=" + region, "AWS_ACCESS_KEY_ID=" + accessKeyID, "AWS_SECRET_ACCESS_KEY=" + secretKey,
		"AWS_SESSION_TOKEN=", "AWS_EC2_METADATA_DISABLED=true",
	}
}

// Fault is what happens to one request.
type Fault struct {
	Delay time.Duration
	// Status, if set, answers the request without executing it.
	Status int
	// LosesResponse closes the connection after the execution, and TruncatesResponse does so within the body.
	LosesResponse, TruncatesResponse bool
}

// Server is an S3 server in memory.
type Server struct {
	Endpoint
	RequestCount atomic.Int64
	chooseFault  atomic.Pointer[func(*http.Request) Fault]
	handler      http.Handler
}

// StartServer returns a server that the test's cleanup stops.
func StartServer(t testing.TB) *Server {
	objects := s3mem.New()
	require.NoError(t, objects.CreateBucket(BucketName))
	server := &Server{handler: gofakes3.New(objects).Server()}
	listener := httptest.NewServer(server)
	t.Cleanup(listener.Close)
	server.Endpoint = Endpoint(listener.URL)
	return server
}

// InjectFaults calls choose, which may be nil, for each later request. It may change the request.
func (s *Server) InjectFaults(choose func(*http.Request) Fault) { s.chooseFault.Store(&choose) }

func (s *Server) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	s.RequestCount.Add(1)
	var fault Fault
	if choose := s.chooseFault.Load(); choose != nil && *choose != nil {
		fault = (*choose)(request)
	}
	// A delayed request is executed even if its client has left.
	body, err := io.ReadAll(request.Body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	request.Body = io.NopCloser(bytes.NewReader(body))
	time.Sleep(fault.Delay)
	switch {
	case fault.Status != 0:
		response.WriteHeader(fault.Status)
	case fault.LosesResponse || fault.TruncatesResponse:
		recorder := httptest.NewRecorder()
		s.handler.ServeHTTP(recorder, request)
		if fault.TruncatesResponse && recorder.Body.Len() > 0 {
			for name, values := range recorder.Header() {
				response.Header()[name] = values
			}
			response.WriteHeader(recorder.Code)
			_, _ = response.Write(recorder.Body.Bytes()[:recorder.Body.Len()/2])
			_ = http.NewResponseController(response).Flush()
		}
		panic(http.ErrAbortHandler)
	default:
		s.handler.ServeHTTP(response, request)
	}
}
