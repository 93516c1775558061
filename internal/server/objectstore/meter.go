package objectstore

import (
	"context"
	"iter"
	"sync/atomic"
	"time"
)

// Meter counts the calls of a Bucket. Each is one request, apart from retries and further pages of a listing.
type Meter struct {
	Bucket
	// WriteCount includes listings and deletions, as providers' prices do.
	ReadCount, WriteCount, WrittenSize atomic.Uint64
	// AnswerCount counts the reads and writes of objects that have succeeded, and the transient refusals of the service.
	AnswerCount atomic.Uint64
	// RetriesForever repeats each read or write of an object after a transient failure, until its context ends.
	RetriesForever atomic.Bool
	// uploadingSize is the number of bytes in the running writes.
	uploadingSize atomic.Int64
}

// meterKey is the context key of a request's Meter.
type meterKey struct{}

func (m *Meter) bindContext(ctx context.Context) context.Context {
	return context.WithValue(ctx, meterKey{}, m)
}

// ComputeUploadTimeout returns the time that the running writes may take on a slow link, whose buffers hide their progress.
func (m *Meter) ComputeUploadTimeout() time.Duration {
	return computeTransferTimeout(int(m.uploadingSize.Load()))
}

func (m *Meter) beginWrite(size int) (end func()) {
	m.WriteCount.Add(1)
	m.WrittenSize.Add(uint64(size))
	m.uploadingSize.Add(int64(size))
	return func() { m.uploadingSize.Add(-int64(size)) }
}

func (m *Meter) countSuccess(err error) error {
	if err == nil {
		m.AnswerCount.Add(1)
	}
	return err
}

// Get implements Bucket.
func (m *Meter) Get(ctx context.Context, key string) ([]byte, string, error) {
	m.ReadCount.Add(1)
	data, version, err := m.Bucket.Get(m.bindContext(ctx), key)
	return data, version, m.countSuccess(err)
}

// GetRange implements Bucket.
func (m *Meter) GetRange(ctx context.Context, key string, offset, size uint64) ([]byte, error) {
	m.ReadCount.Add(1)
	data, err := m.Bucket.GetRange(m.bindContext(ctx), key, offset, size)
	return data, m.countSuccess(err)
}

// Put implements Bucket.
func (m *Meter) Put(ctx context.Context, key string, data []byte) error {
	defer m.beginWrite(len(data))()
	return m.countSuccess(m.Bucket.Put(m.bindContext(ctx), key, data))
}

// Replace implements Bucket.
func (m *Meter) Replace(ctx context.Context, key string, data []byte, version string) (string, error) {
	defer m.beginWrite(len(data))()
	newVersion, err := m.Bucket.Replace(m.bindContext(ctx), key, data, version)
	return newVersion, m.countSuccess(err)
}

// List implements Bucket.
func (m *Meter) List(ctx context.Context, prefix, afterKey string) iter.Seq2[string, error] {
	m.WriteCount.Add(1)
	return m.Bucket.List(ctx, prefix, afterKey)
}

// Delete implements Bucket.
func (m *Meter) Delete(ctx context.Context, keys []string) error {
	m.WriteCount.Add(uint64(min(len(keys), 1)))
	return m.Bucket.Delete(ctx, keys)
}
