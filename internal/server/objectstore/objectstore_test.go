package objectstore_test

import (
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/testbucket"
	"github.com/wistera/lineal/internal/server/objectstore"
)

func listKeys(t *testing.T, bucket objectstore.Bucket, prefix, afterKey string) (keys []string) {
	for key, err := range bucket.List(t.Context(), prefix, afterKey) {
		require.NoError(t, err)
		keys = append(keys, key)
	}
	return keys
}

func TestBucketsFollowTheInterface(t *testing.T) {
	for name, openBucket := range map[string]func(*testing.T) objectstore.Bucket{
		"directory": func(t *testing.T) objectstore.Bucket {
			return objectstore.OpenDirectory(filepath.Join(t.TempDir(), "a", "b"))
		},
		"memory":    func(t *testing.T) objectstore.Bucket { return testbucket.StartServer(t).OpenBucket(t, "/a b/c/") },
		"SeaweedFS": func(t *testing.T) objectstore.Bucket { return testbucket.StartSeaweedFS(t).OpenBucket(t, "a") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bucket := openBucket(t)
			checkReadsAndDeletions(t, bucket)
			checkConcurrentReplacements(t, bucket)
		})
	}
}

func checkReadsAndDeletions(t *testing.T, bucket objectstore.Bucket) {
	ctx := t.Context()
	_, _, err := bucket.Get(ctx, "p/1")
	require.ErrorIs(t, err, objectstore.ErrNotFound)
	require.ErrorContains(t, err, bucket.Locate("p/1"))
	_, err = bucket.GetRange(ctx, "p/1", 0, 1)
	require.ErrorIs(t, err, objectstore.ErrNotFound)
	assert.Empty(t, listKeys(t, bucket, "p/", ""))
	for _, key := range []string{"p/3", "p/1", "p/2", "p2/1"} {
		require.NoError(t, bucket.Put(ctx, key, []byte("abcdef")))
	}
	for offset, expected := range map[uint64]string{0: "abc", 2: "cde", 4: "ef", 9: ""} {
		data, err := bucket.GetRange(ctx, "p/1", offset, 3)
		require.NoError(t, err)
		assert.Equal(t, expected, string(data))
	}
	assert.Equal(t, []string{"p/2", "p/3"}, listKeys(t, bucket, "p/", "p/1"))
	require.NoError(t, bucket.Delete(ctx, []string{"p/2", "p/missing"}))
	assert.Equal(t, []string{"p/1", "p/3"}, listKeys(t, bucket, "p/", ""))
}

func checkConcurrentReplacements(t *testing.T, bucket objectstore.Bucket) {
	const key, writerCount, incrementCount = "counter/value", 4, 10
	ctx := t.Context()
	_, err := bucket.Replace(ctx, key, []byte("0"), "0123456789abcdef0123456789abcdef")
	require.ErrorIs(t, err, objectstore.ErrConflict)
	firstVersion, err := bucket.Replace(ctx, key, []byte("0 0"), "")
	require.NoError(t, err)
	var writers sync.WaitGroup
	for writer := range writerCount {
		writers.Go(func() {
			for successCount := 0; successCount < incrementCount && !t.Failed(); {
				data, version, err := bucket.Get(ctx, key)
				var value int
				if _, _ = fmt.Sscan(string(data), &value); err == nil {
					_, err = bucket.Replace(ctx, key, fmt.Append(nil, value+1, writer), version)
				}
				if !errors.Is(err, objectstore.ErrConflict) && assert.NoError(t, err) {
					successCount++
				}
			}
		})
	}
	writers.Wait()
	for _, version := range []string{"", firstVersion} {
		_, err = bucket.Replace(ctx, key, []byte("stale"), version)
		require.ErrorIs(t, err, objectstore.ErrConflict)
	}
	data, _, err := bucket.Get(ctx, key)
	require.NoError(t, err)
	assert.Regexp(t, "^"+strconv.Itoa(writerCount*incrementCount)+" ", string(data))
	assert.Equal(t, []string{key}, listKeys(t, bucket, "counter/", ""))
}

func TestS3RequestsSurviveOneFault(t *testing.T) {
	for _, fault := range []testbucket.Fault{{Status: http.StatusServiceUnavailable}, {LosesResponse: true}, {TruncatesResponse: true}} {
		server := testbucket.StartServer(t)
		bucket := server.OpenBucket(t, "")
		var isDue atomic.Bool
		server.InjectFaults(func(*http.Request) testbucket.Fault {
			if isDue.Swap(false) {
				return fault
			}
			return testbucket.Fault{}
		})
		isDue.Store(true)
		version, err := bucket.Replace(t.Context(), "key", []byte("content"), "")
		require.NoError(t, err, "%+v", fault)
		isDue.Store(true)
		data, readVersion, err := bucket.Get(t.Context(), "key")
		require.NoError(t, err, "%+v", fault)
		assert.Equal(t, []string{"content", version}, []string{string(data), readVersion})
	}
}

func TestRefusedS3RequestsFail(t *testing.T) {
	server := testbucket.StartServer(t)
	server.InjectFaults(func(*http.Request) testbucket.Fault { return testbucket.Fault{Status: http.StatusForbidden} })
	bucket, ctx := server.OpenBucket(t, "prefix"), t.Context()
	_, _, readErr := bucket.Get(ctx, "p/1")
	var listErr error
	for _, listErr = range bucket.List(ctx, "p/", "") {
	}
	for _, err := range []error{readErr, listErr, bucket.Put(ctx, "p/1", nil), bucket.Delete(ctx, []string{"p/1"})} {
		assert.ErrorContains(t, err, "s3://lineal/prefix/p")
		assert.NotErrorIs(t, err, objectstore.ErrNotFound)
	}
}

func TestMalformedURLsAreRefused(t *testing.T) {
	for _, location := range []string{"", "/archive", "s3:/bucket", "s3:///x", "file://relative/x", "gs://bucket", "s3://key:secret@bucket", "s3://bucket?region=x", "s3://key:secret%@b"} {
		_, err := objectstore.Open(location)
		require.ErrorContains(t, err, "the URL", location)
		assert.NotContains(t, err.Error(), "secret")
	}
}
