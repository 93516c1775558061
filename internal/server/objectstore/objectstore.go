// Package objectstore reads and writes the objects below one URL: in an S3-compatible bucket, or in a directory.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// maxRequestTimeout bounds an operation on a directory, which reports no progress.
const maxRequestTimeout = time.Minute

var (
	// ErrNotFound means that an object does not exist.
	ErrNotFound = errors.New("the object is missing")
	// ErrConflict means that another writer has interfered with Replace.
	ErrConflict = errors.New("another writer has changed the object")
)

// Bucket holds objects under keys with slashes. It is safe for concurrent use. Errors name the object.
// A write is durable on return. After an error it may still take effect, at any later time.
type Bucket interface {
	// Get returns a durable object, and its version for Replace.
	Get(ctx context.Context, key string) (data []byte, version string, err error)
	// GetRange returns fewer than size bytes only if the object ends before.
	GetRange(ctx context.Context, key string, offset, size uint64) ([]byte, error)
	// Put writes an object whose key is never used for other data. After an error, a part of it may exist.
	Put(ctx context.Context, key string, data []byte) error
	// Replace writes an object atomically if it has version, or is absent and version is empty.
	Replace(ctx context.Context, key string, data []byte, version string) (newVersion string, err error)
	// List yields the keys after afterKey that start with prefix, which ends with a slash, in ascending order.
	List(ctx context.Context, prefix, afterKey string) iter.Seq2[string, error]
	// Delete ignores the objects that are missing.
	Delete(ctx context.Context, keys []string) error
	// Locate returns the URL or path of key, which may be empty.
	Locate(key string) string
}

// Open returns the bucket of s3://BUCKET/PREFIX or file:///DIRECTORY. It sends no request.
func Open(location string) (Bucket, error) { return OpenWithRetries(location, 0) }

// OpenWithRetries is Open with S3Options.RetryTimeout, for a caller that does not repeat its own work.
func OpenWithRetries(location string, retryTimeout time.Duration) (Bucket, error) {
	parsed, err := url.Parse(strings.TrimSpace(location))
	switch {
	case err != nil:
		// The error of the parser would repeat a password.
		return nil, errors.New("the URL is malformed, expected s3://BUCKET/PREFIX or file:///DIRECTORY")
	case parsed.User != nil || parsed.RawQuery != "" || parsed.Fragment != "":
		return nil, errors.New("the URL has credentials, a query or a fragment; settings come from the AWS_* variables")
	case parsed.Scheme == "s3" && parsed.Host != "":
		options, err := readS3Options(os.Getenv)
		if err != nil {
			return nil, err
		}
		options.RetryTimeout = retryTimeout
		return OpenS3(parsed.Host, parsed.Path, options)
	case parsed.Scheme == "file" && parsed.Host == "" && parsed.Path != "":
		path := parsed.Path
		if filepath.VolumeName(path[1:]) != "" {
			path = path[1:]
		}
		return OpenDirectory(filepath.FromSlash(path)), nil
	}
	return nil, fmt.Errorf("the URL is %q, expected s3://BUCKET/PREFIX or file:///DIRECTORY", location)
}

func wrapError(bucket Bucket, operation, key string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %s: %w", operation, bucket.Locate(key), err)
}
