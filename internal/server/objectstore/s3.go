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

const (
	// A request, with its retries, gets minRequestTimeout and the time for its data at minTransferRate, in bytes per second.
	// The former leaves the time to repeat a lost upload within the archive's 30 s.
	minRequestTimeout = 8 * time.Second
	minTransferRate   = 128 << 10
	// maxRequestTimeout is for the operations of unknown size.
	maxRequestTimeout = time.Minute
	maxAttemptCount   = 4
	maxDeletedCount   = 1000
)

// S3Options says how to reach a bucket.
type S3Options struct {
	// Endpoint is the URL of the service.
	Endpoint string
	// Region is looked up if it is empty.
	Region      string
	Credentials []credentials.Provider
	TLS         *tls.Config
}

// readS3Options interprets the variables of the AWS SDKs.
func readS3Options(getVariable func(name string) string) (options S3Options, _ error) {
	options.Endpoint = cmp.Or(getVariable("AWS_ENDPOINT_URL_S3"), getVariable("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")
	options.Region = cmp.Or(getVariable("AWS_REGION"), getVariable("AWS_DEFAULT_REGION"))
	options.Credentials = []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}
	hasRole := cmp.Or(getVariable("AWS_WEB_IDENTITY_TOKEN_FILE"), getVariable("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"), getVariable("AWS_CONTAINER_CREDENTIALS_FULL_URI")) != ""
	if hasRole || !strings.EqualFold(getVariable("AWS_EC2_METADATA_DISABLED"), "true") {
		options.Credentials = append(options.Credentials, &credentials.IAM{})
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
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost, transport.TLSClientConfig, transport.DisableCompression = transport.MaxIdleConns, options.TLS, true
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: credentials.NewChainCredentials(options.Credentials), Secure: endpoint.Scheme == "https",
		Region: options.Region, Transport: transport, MaxRetries: maxAttemptCount,
	})
	if err != nil {
		return nil, fmt.Errorf("endpoint %s: %w", endpoint.Host, err)
	}
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		prefix += "/"
	}
	return &s3Bucket{client: *client, name: name, prefix: prefix}, nil
}

func (b *s3Bucket) Locate(key string) string {
	return strings.TrimSuffix("s3://"+b.name+"/"+b.prefix+key, "/")
}

func withRequestTimeout(ctx context.Context, size int) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, minRequestTimeout+time.Duration(size/minTransferRate)*time.Second)
}

// repeatRequest covers what the library does not retry: a timeout, and a body that ends early.
func repeatRequest(ctx context.Context, size int, send func(context.Context) error) (err error) {
	for range maxAttemptCount {
		attemptContext, cancel := withRequestTimeout(ctx, size)
		err = send(attemptContext)
		cancel()
		if _, isResponse := errors.AsType[minio.ErrorResponse](err); err == nil || isResponse || ctx.Err() != nil {
			break
		}
	}
	return err
}

func (b *s3Bucket) readObject(ctx context.Context, key string, options minio.GetObjectOptions, expectedSize int) (data []byte, version string, err error) {
	err = repeatRequest(ctx, expectedSize, func(ctx context.Context) error {
		body, info, _, err := b.client.GetObject(ctx, b.name, b.prefix+key, options)
		if err != nil {
			return err
		}
		defer body.Close()
		buffer := bytes.NewBuffer(make([]byte, 0, expectedSize+bytes.MinRead))
		_, err = io.Copy(buffer, body)
		data, version = buffer.Bytes(), info.ETag
		return err
	})
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey:
		err = ErrNotFound
	case minio.InvalidRange:
		err = nil
	}
	return data, version, wrapError(b, "read", key, err)
}

func (b *s3Bucket) Get(ctx context.Context, key string) ([]byte, string, error) {
	return b.readObject(ctx, key, minio.GetObjectOptions{}, 0)
}

func (b *s3Bucket) GetRange(ctx context.Context, key string, offset, size uint64) ([]byte, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(int64(offset), int64(offset+size)-1); err != nil {
		return nil, wrapError(b, "read", key, err)
	}
	data, _, err := b.readObject(ctx, key, options, int(size))
	return data, err
}

// writeObject sends Content-MD5, which every provider verifies before it stores the object.
func (b *s3Bucket) writeObject(ctx context.Context, key string, data []byte, options minio.PutObjectOptions) (version string, _ error) {
	ctx, cancel := withRequestTimeout(ctx, len(data))
	defer cancel()
	hash := md5.Sum(data)
	options.DisableContentSha256 = true
	info, err := b.client.PutObject(ctx, b.name, b.prefix+key, bytes.NewReader(data), int64(len(data)), base64.StdEncoding.EncodeToString(hash[:]), "", options)
	return info.ETag, err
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
		// The library's retry conflicts with an attempt whose response was lost.
		if current, currentVersion, err := b.Get(ctx, key); err == nil && bytes.Equal(current, data) {
			return currentVersion, nil
		}
		err = ErrConflict
	} else if err == nil && newVersion == "" {
		err = errors.New("the response has no ETag")
	}
	return newVersion, wrapError(b, "replace", key, err)
}

func (b *s3Bucket) List(ctx context.Context, prefix, afterKey string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		ctx, cancel := context.WithTimeout(ctx, maxRequestTimeout)
		defer cancel()
		options := minio.ListObjectsOptions{Prefix: b.prefix + prefix, Recursive: true}
		if afterKey != "" {
			options.StartAfter = b.prefix + afterKey
		}
		for object := range b.client.ListObjectsIter(ctx, b.name, options) {
			if !yield(strings.TrimPrefix(object.Key, b.prefix), wrapError(b, "list", prefix, object.Err)) || object.Err != nil {
				return
			}
		}
		// The library ends a listing without an error when its context ends.
		if ctx.Err() != nil {
			yield("", wrapError(b, "list", prefix, ctx.Err()))
		}
	}
}

func (b *s3Bucket) Delete(ctx context.Context, keys []string) error {
	for chunk := range slices.Chunk(keys, maxDeletedCount) {
		if err := b.deleteChunk(ctx, chunk); err != nil {
			return err
		}
	}
	return nil
}

func (b *s3Bucket) deleteChunk(ctx context.Context, keys []string) error {
	ctx, cancel := context.WithTimeout(ctx, maxRequestTimeout)
	defer cancel()
	objects := make([]minio.ObjectInfo, len(keys))
	for index, key := range keys {
		objects[index].Key = b.prefix + key
	}
	results, err := b.client.RemoveObjectsWithIter(ctx, b.name, slices.Values(objects), minio.RemoveObjectsOptions{})
	if err != nil {
		return wrapError(b, "delete", keys[0], err)
	}
	for result := range results {
		if result.Err != nil {
			return wrapError(b, "delete", cmp.Or(strings.TrimPrefix(result.ObjectName, b.prefix), keys[0]), result.Err)
		}
	}
	return wrapError(b, "delete", keys[0], ctx.Err())
}
