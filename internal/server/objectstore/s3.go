package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/wistera/lineal/internal/server/certificates"
)

// maxPageSize is the largest number of keys in a response or a deletion.
const maxPageSize = 1000

// S3Options says how to reach a bucket.
type S3Options struct {
	// Endpoint is the URL of the service.
	Endpoint string
	// Region is looked up if it is empty.
	Region string
	// NewProviders returns the sources of credentials in their order. A stalled refresh keeps using its own.
	NewProviders func() []credentials.Provider
	TLS          *tls.Config
	// RetryTimeout is the least time for which a failing request is repeated. A negative value means for ever.
	RetryTimeout time.Duration
	// StallTimeout ends an attempt without progress. The default is defaultStallTimeout.
	StallTimeout time.Duration
}

// readS3Options interprets the variables of the AWS SDKs.
func readS3Options(getVariable func(name string) string) (options S3Options, _ error) {
	options.Endpoint = cmp.Or(getVariable("AWS_ENDPOINT_URL_S3"), getVariable("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")
	options.Region = cmp.Or(getVariable("AWS_REGION"), getVariable("AWS_DEFAULT_REGION"))
	hasRole := cmp.Or(getVariable("AWS_WEB_IDENTITY_TOKEN_FILE"), getVariable("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"), getVariable("AWS_CONTAINER_CREDENTIALS_FULL_URI")) != ""
	options.NewProviders = func() []credentials.Provider {
		providers := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}
		if hasRole || !strings.EqualFold(getVariable("AWS_EC2_METADATA_DISABLED"), "true") {
			providers = append(providers, &credentials.IAM{})
		}
		return providers
	}
	if path := getVariable("AWS_CA_BUNDLE"); path != "" {
		authorities, err := certificates.LoadAuthorities(path)
		if err != nil {
			return options, fmt.Errorf("AWS_CA_BUNDLE: %w", err)
		}
		options.TLS = &tls.Config{RootCAs: authorities}
	}
	return options, nil
}

type s3Bucket struct {
	*requestRunner
	client minio.Core
	// prefix is empty or ends with a slash.
	name, prefix string
}

// OpenS3 returns the objects of the bucket name below prefix. It sends no request.
func OpenS3(name, prefix string, options S3Options) (Bucket, error) {
	endpoint, err := url.Parse(strings.TrimSpace(options.Endpoint))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL is %q, expected https://HOST or http://HOST:PORT", options.Endpoint)
	}
	runner := newRequestRunner(options)
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: credentials.New(runner.credentials), Secure: endpoint.Scheme == "https",
		Region: options.Region, Transport: runner, MaxRetries: minAttemptCount,
	})
	if err != nil {
		return nil, fmt.Errorf("endpoint %s: %w", endpoint.Host, err)
	}
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		prefix += "/"
	}
	return &s3Bucket{requestRunner: runner, client: *client, name: name, prefix: prefix}, nil
}

func (b *s3Bucket) Locate(key string) string {
	return strings.TrimSuffix("s3://"+b.name+"/"+b.prefix+key, "/")
}

func (b *s3Bucket) readObject(ctx context.Context, key string, options minio.GetObjectOptions, readBody func(io.Reader, http.Header) error) (version string, err error) {
	err = b.runRequest(ctx, 0, func(ctx context.Context) error {
		body, info, header, err := b.client.GetObject(ctx, b.name, b.prefix+key, options)
		if err != nil {
			return err
		}
		defer body.Close()
		version = info.ETag
		return readBody(body, header)
	})
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey:
		err = ErrNotFound
	case minio.InvalidRange:
		err = nil
	}
	return version, wrapError(b, "read", key, err)
}

func (b *s3Bucket) Get(ctx context.Context, key string) (data []byte, version string, err error) {
	version, err = b.readObject(ctx, key, minio.GetObjectOptions{}, func(body io.Reader, _ http.Header) (err error) {
		data, err = io.ReadAll(body)
		return err
	})
	return data, version, err
}

func (b *s3Bucket) GetRange(ctx context.Context, key string, offset, size uint64) (data []byte, err error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(int64(offset), int64(offset+size)-1); err != nil {
		return nil, wrapError(b, "read", key, err)
	}
	_, err = b.readObject(ctx, key, options, func(body io.Reader, header http.Header) (err error) {
		data, err = readRange(body, header, offset, size)
		return err
	})
	return data, err
}

// writeObject sends Content-MD5, which every provider verifies before it stores the object.
func (b *s3Bucket) writeObject(ctx context.Context, key string, data []byte, options minio.PutObjectOptions) (version string, err error) {
	hash := md5.Sum(data)
	options.DisableContentSha256 = true
	err = b.runRequest(ctx, len(data), func(ctx context.Context) error {
		info, err := b.client.PutObject(ctx, b.name, b.prefix+key, bytes.NewReader(data), int64(len(data)), base64.StdEncoding.EncodeToString(hash[:]), "", options)
		if version = info.ETag; err == nil && version == "" {
			return errors.New("the response has no ETag, so it may be a proxy's")
		}
		return err
	})
	return version, err
}

func (b *s3Bucket) Put(ctx context.Context, key string, data []byte) error {
	_, err := b.writeObject(ctx, key, data, minio.PutObjectOptions{})
	return wrapError(b, "write", key, err)
}

func (b *s3Bucket) Replace(ctx context.Context, key string, data []byte, version string) (string, error) {
	var options minio.PutObjectOptions
	if version == "" {
		options.SetMatchETagExcept("*")
	} else {
		options.SetMatchETag(version)
	}
	newVersion, err := b.writeObject(ctx, key, data, options)
	if response := minio.ToErrorResponse(err); response.StatusCode == http.StatusPreconditionFailed || response.StatusCode == http.StatusConflict || response.Code == minio.NoSuchKey {
		switch current, currentVersion, readErr := b.Get(ctx, key); {
		case readErr == nil && bytes.Equal(current, data):
			// A retry conflicts with an attempt whose response was lost.
			return currentVersion, nil
		case readErr == nil && currentVersion == version && response.StatusCode == http.StatusPreconditionFailed:
			err = fmt.Errorf("the service refuses If-Match with the current ETag %q, which an archive needs", version)
		default:
			err = ErrConflict
		}
	}
	return newVersion, wrapError(b, "replace", key, err)
}

func (b *s3Bucket) List(ctx context.Context, prefix, afterKey string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for lastKey := afterKey; ; {
			keys, err := b.listPage(ctx, prefix, lastKey)
			if err != nil {
				yield("", wrapError(b, "list", prefix, err))
				return
			}
			for _, lastKey = range keys {
				if !yield(lastKey, nil) {
					return
				}
			}
			if len(keys) < maxPageSize {
				return
			}
		}
	}
}

func (b *s3Bucket) listPage(ctx context.Context, prefix, afterKey string) (keys []string, err error) {
	options := minio.ListObjectsOptions{Prefix: b.prefix + prefix, Recursive: true}
	if afterKey != "" {
		options.StartAfter = b.prefix + afterKey
	}
	err = b.runRequest(ctx, unknownRequestSize, func(ctx context.Context) error {
		keys = nil
		for object := range b.client.ListObjectsIter(ctx, b.name, options) {
			if keys = append(keys, strings.TrimPrefix(object.Key, b.prefix)); object.Err != nil || len(keys) == maxPageSize {
				return object.Err
			}
		}
		// The library ends a listing without an error when its context ends.
		return ctx.Err()
	})
	return keys, err
}

func (b *s3Bucket) Delete(ctx context.Context, keys []string) error {
	for chunk := range slices.Chunk(keys, maxPageSize) {
		if err := b.deleteChunk(ctx, chunk); err != nil {
			return err
		}
	}
	return nil
}

func (b *s3Bucket) deleteChunk(ctx context.Context, keys []string) error {
	objects := make([]minio.ObjectInfo, len(keys))
	for index, key := range keys {
		objects[index].Key = b.prefix + key
	}
	failedKey := keys[0]
	err := b.runRequest(ctx, unknownRequestSize, func(ctx context.Context) error {
		results, err := b.client.RemoveObjectsWithIter(ctx, b.name, slices.Values(objects), minio.RemoveObjectsOptions{})
		if err != nil {
			return err
		}
		for result := range results {
			if result.Err != nil {
				failedKey = cmp.Or(strings.TrimPrefix(result.ObjectName, b.prefix), keys[0])
				return result.Err
			}
		}
		return ctx.Err()
	})
	return wrapError(b, "delete", failedKey, err)
}
