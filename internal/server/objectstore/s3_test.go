package objectstore_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/testbucket"
	"github.com/wistera/lineal/internal/server/objectstore"
)

const testStallTimeout = time.Second

func startProxy(t *testing.T, handler http.HandlerFunc) testbucket.Endpoint {
	proxy := httptest.NewServer(handler)
	t.Cleanup(proxy.Close)
	return testbucket.Endpoint(proxy.URL)
}

func TestSilentConnectionsAreReplaced(t *testing.T) {
	t.Parallel()
	const idleConnectionCount = 8
	server := testbucket.StartServer(t)
	type connectionKey struct{}
	var connectionCount, silentCount atomic.Int64
	var arrivals sync.WaitGroup
	arrivals.Add(idleConnectionCount)
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			arrivals.Done()
			arrivals.Wait()
		} else if request.Context().Value(connectionKey{}).(int64) <= silentCount.Load() {
			<-request.Context().Done()
			return
		}
		server.ServeHTTP(response, request)
	}))
	proxy.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, connectionCount.Add(1))
	}
	proxy.EnableHTTP2, proxy.TLS = true, &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	proxy.StartTLS()
	t.Cleanup(proxy.Close)
	authorities := proxy.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
	bucket := testbucket.Endpoint(proxy.URL).OpenBucketWith(t, "", objectstore.S3Options{TLS: &tls.Config{RootCAs: authorities}, StallTimeout: 3 * testStallTimeout})
	var writers sync.WaitGroup
	for range idleConnectionCount {
		writers.Go(func() { assert.NoError(t, bucket.Put(t.Context(), "key", []byte("content"))) })
	}
	writers.Wait()

	silentCount.Store(connectionCount.Load())
	data, _, err := bucket.Get(t.Context(), "key")
	require.NoError(t, err)
	assert.Equal(t, "content", string(data))
}

func TestSlowDownloadOutlastsTheStallTimeout(t *testing.T) {
	t.Parallel()
	const chunkCount = 30
	chunk := make([]byte, 64<<10)
	bucket := startProxy(t, func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		for range chunkCount {
			_, _ = response.Write(chunk)
			time.Sleep(2 * testStallTimeout / chunkCount)
		}
	}).OpenBucketWith(t, "", objectstore.S3Options{StallTimeout: testStallTimeout})
	data, _, err := bucket.Get(t.Context(), "key")
	require.NoError(t, err)
	assert.Len(t, data, chunkCount*len(chunk))
}

func TestThrottledRequestsAreRepeatedUntilTheRetryTimeout(t *testing.T) {
	t.Parallel()
	server := testbucket.StartServer(t)
	var refusalCount atomic.Int64
	server.InjectFaults(func(*http.Request) testbucket.Fault {
		if refusalCount.Add(-1) >= 0 {
			return testbucket.Fault{Status: http.StatusServiceUnavailable}
		}
		return testbucket.Fault{}
	})
	bucket := server.OpenBucketWith(t, "", objectstore.S3Options{RetryTimeout: time.Minute})
	require.NoError(t, bucket.Put(t.Context(), "p/1", []byte("content")))
	refusalCount.Store(5)
	_, _, err := bucket.Get(t.Context(), "p/1")
	require.NoError(t, err)
	refusalCount.Store(5)
	assert.Equal(t, []string{"p/1"}, listKeys(t, bucket, "p/", ""))
	refusalCount.Store(1000)
	_, _, err = server.OpenBucketWith(t, "", objectstore.S3Options{RetryTimeout: time.Millisecond}).Get(t.Context(), "p/1")
	assert.ErrorContains(t, err, "503")
}

func TestListingContinuesAfterAPage(t *testing.T) {
	t.Parallel()
	bucket := testbucket.StartServer(t).OpenBucket(t, "prefix")
	var expected []string
	for index := range 1002 {
		expected = append(expected, fmt.Sprintf("p/%04d", index))
		require.NoError(t, bucket.Put(t.Context(), expected[index], []byte("x")))
	}
	assert.Equal(t, expected, listKeys(t, bucket, "p/", ""))
	assert.Equal(t, expected[2:], listKeys(t, bucket, "p/", expected[1]))
}

func TestResponseOfAProxyIsNoDamage(t *testing.T) {
	t.Parallel()
	server := testbucket.StartServer(t)
	require.NoError(t, server.OpenBucket(t, "").Put(t.Context(), "key", []byte("abcdef")))
	replaceRange := func(value string) http.HandlerFunc {
		return func(response http.ResponseWriter, request *http.Request) {
			request.Header.Set("Range", value)
			server.ServeHTTP(response, request)
		}
	}
	data, err := startProxy(t, replaceRange("")).OpenBucket(t, "").GetRange(t.Context(), "key", 2, 3)
	require.NoError(t, err)
	assert.Equal(t, "cde", string(data))
	for name, handler := range map[string]http.HandlerFunc{
		"other range":   replaceRange("bytes=0-2"),
		"shorter range": replaceRange("bytes=2-3"),
		"404":           http.NotFound,
		"page": func(response http.ResponseWriter, request *http.Request) {
			http.ServeContent(response, request, "login.html", time.Now(), strings.NewReader("<html>"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, err := startProxy(t, handler).OpenBucket(t, "").GetRange(t.Context(), "key", 2, 3)
			require.Error(t, err)
			assert.NotErrorIs(t, err, objectstore.ErrNotFound)
		})
	}
}

func TestSuccessOfAProxyIsNoUpload(t *testing.T) {
	t.Parallel()
	bucket := startProxy(t, func(http.ResponseWriter, *http.Request) {}).OpenBucket(t, "")
	require.ErrorContains(t, bucket.Put(t.Context(), "key", []byte("content")), "proxy")
}

func TestRefusalOfTheCurrentETagIsNoConflict(t *testing.T) {
	server := testbucket.StartServer(t)
	bucket := server.OpenBucket(t, "")
	version, err := bucket.Replace(t.Context(), "key", []byte("first"), "")
	require.NoError(t, err)
	server.InjectFaults(func(request *http.Request) (fault testbucket.Fault) {
		if request.Header.Get("If-Match") != "" {
			fault.Status = http.StatusPreconditionFailed
		}
		return fault
	})
	_, err = bucket.Replace(t.Context(), "key", []byte("second"), version)
	require.ErrorContains(t, err, "If-Match")
	assert.NotErrorIs(t, err, objectstore.ErrConflict)
}

// scriptedProvider is always due for a refresh.
type scriptedProvider func() (credentials.Value, error)

func (p scriptedProvider) Retrieve() (credentials.Value, error) { return p() }
func (p scriptedProvider) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return p()
}
func (scriptedProvider) IsExpired() bool { return true }

// openSigningBucket gets its first credentials with lifetime, and the result of refresh afterwards. It refuses unsigned requests.
func openSigningBucket(t *testing.T, lifetime time.Duration, refresh func(callCount int64) error) objectstore.Bucket {
	server := testbucket.StartServer(t)
	var callCount atomic.Int64
	provider := scriptedProvider(func() (credentials.Value, error) {
		if count := callCount.Add(1); count > 1 {
			if err := refresh(count); err != nil {
				return credentials.Value{}, err
			}
		}
		return credentials.Value{AccessKeyID: "id", SecretAccessKey: "key", SignerType: credentials.SignatureV4, Expiration: time.Now().Add(lifetime)}, nil
	})
	return startProxy(t, func(response http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		assert.NotEmpty(t, request.Header.Get("Authorization"))
		server.ServeHTTP(response, request)
	}).OpenBucketWith(t, "", objectstore.S3Options{
		StallTimeout: testStallTimeout, NewProviders: func() []credentials.Provider { return []credentials.Provider{provider} },
	})
}

func TestStalledCredentialRefreshIsRepeated(t *testing.T) {
	t.Parallel()
	bucket := openSigningBucket(t, 0, func(callCount int64) error {
		if callCount == 2 {
			<-t.Context().Done()
		}
		return nil
	})
	for range 3 {
		require.NoError(t, bucket.Put(t.Context(), "key", []byte("content")))
	}
}

func TestFailedRefreshKeepsValidCredentials(t *testing.T) {
	failRefresh := func(int64) error { return errors.New("the issuer is down") }
	valid, expired := openSigningBucket(t, time.Hour, failRefresh), openSigningBucket(t, 0, failRefresh)
	for range 5 {
		require.NoError(t, valid.Put(t.Context(), "key", []byte("content")))
	}
	require.NoError(t, expired.Put(t.Context(), "key", []byte("content")))
	assert.ErrorContains(t, expired.Put(t.Context(), "key", []byte("content")), "the issuer is down")
}
