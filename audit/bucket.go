package main

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
)

const (
	bucketName, archiveURL = "audit", "s3://audit"
	// maxBucketDelay exceeds a node's request timeout, so that a write can take effect after its sender has given up.
	maxBucketDelay = 12 * time.Second
)

// The states of a bucket are also the names of the steps that set them.
const (
	bucketUp    = "bucketup"
	bucketDown  = "bucketdown"
	bucketFlaky = "bucketflaky"
	// In bucketLossy, some reads of packs find the object missing or damaged.
	bucketLossy = "bucketlossy"
)

// bucket is an S3 server in memory.
type bucket struct {
	*httptest.Server
	objects *s3mem.Backend
	handler http.Handler
	state   atomic.Value
	// faultTimeMs is the time of the last request in another state than bucketUp.
	faultTimeMs atomic.Int64
	// mutex excludes requests during a copy.
	mutex sync.RWMutex
}

// startBucket also directs all later child processes to the server, and to no other host.
func startBucket() (_ *bucket, err error) {
	b := &bucket{objects: s3mem.New()}
	b.state.Store(bucketUp)
	b.handler = gofakes3.New(b.objects).Server()
	b.Server = httptest.NewServer(b)
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL_S3": b.URL, "AWS_REGION": "us-east-1", "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_ACCESS_KEY_ID": "audit", "AWS_SECRET_ACCESS_KEY": "audit", "AWS_SESSION_TOKEN": "",
	} {
		err = errors.Join(err, os.Setenv(name, value))
	}
	return b, errors.Join(err, b.objects.CreateBucket(bucketName))
}

func (b *bucket) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	request.Body = io.NopCloser(bytes.NewReader(body))
	const faultError, faultLostResponse, faultDelay, drawCount = 0, 1, 2, 10
	state, fault := b.state.Load(), -1
	if state != bucketUp {
		b.faultTimeMs.Store(time.Now().UnixMilli())
	}
	if state == bucketFlaky {
		fault = rand.IntN(drawCount)
	}
	switch {
	case state == bucketDown || fault == faultError:
		response.WriteHeader(http.StatusServiceUnavailable)
		return
	case fault == faultLostResponse:
		response = httptest.NewRecorder()
		defer panic(http.ErrAbortHandler)
	case fault == faultDelay:
		time.Sleep(rand.N(maxBucketDelay))
	}
	// A paused client must not hold the lock.
	recorder := httptest.NewRecorder()
	b.mutex.RLock()
	b.handler.ServeHTTP(recorder, request)
	b.mutex.RUnlock()
	if state == bucketLossy && request.Method == http.MethodGet && strings.Contains(request.URL.Path, "/packs/") {
		recorder = damageResponse(recorder)
	}
	for name, values := range recorder.Header() {
		response.Header()[name] = values
	}
	response.WriteHeader(recorder.Code)
	_, _ = recorder.Body.WriteTo(response) // the client may have left
}

func (b *bucket) hasRecentFault() bool {
	return time.Since(time.UnixMilli(b.faultTimeMs.Load())) < maxArchiveLag
}

func damageResponse(original *httptest.ResponseRecorder) *httptest.ResponseRecorder {
	const faultMissing, faultFlippedBit, drawCount = 0, 1, 4
	switch fault, content := rand.IntN(drawCount), original.Body.Bytes(); {
	case fault == faultMissing:
		missing := httptest.NewRecorder()
		http.Error(missing, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		return missing
	case fault == faultFlippedBit && len(content) > 0:
		content[rand.IntN(len(content))] ^= 1
	}
	return original
}

// copyObjects writes the objects of one instant into directory.
func (b *bucket) copyObjects(directory string) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	list, err := b.objects.ListBucket(bucketName, nil, gofakes3.ListBucketPage{})
	if err != nil {
		return err
	}
	for _, listed := range list.Contents {
		object, err := b.objects.GetObject(bucketName, listed.Key, nil)
		if err != nil {
			return err
		}
		path := filepath.Join(directory, listed.Key)
		content, err := io.ReadAll(object.Contents)
		if err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)); err != nil {
			return err
		}
	}
	return nil
}
