package objectstore

import (
	"context"
	"iter"
	"sync/atomic"
)

// Meter counts the calls of a Bucket. Each is one request, apart from retries and further pages of a listing.
type Meter struct {
	Bucket
	// WriteCount includes listings and deletions, as providers' prices do.
	ReadCount, WriteCount, WrittenSize atomic.Uint64
	// SuccessCount counts the reads and writes of objects that have succeeded.
	SuccessCount atomic.Uint64
}

func (m *Meter) countSuccess(err error) error {
	if err == nil {
		m.SuccessCount.Add(1)
	}
	return err
}

// Get implements Bucket.
func (m *Meter) Get(ctx context.Context, key string) ([]byte, string, error) {
	m.ReadCount.Add(1)
	data, version, err := m.Bucket.Get(ctx, key)
	return data, version, m.countSuccess(err)
}

// GetRange implements Bucket.
func (m *Meter) GetRange(ctx context.Context, key string, offset, size uint64) ([]byte, error) {
	m.ReadCount.Add(1)
	data, err := m.Bucket.GetRange(ctx, key, offset, size)
	return data, m.countSuccess(err)
}

// Put implements Bucket.
func (m *Meter) Put(ctx context.Context, key string, data []byte) error {
	m.WriteCount.Add(1)
	m.WrittenSize.Add(uint64(len(data)))
	return m.countSuccess(m.Bucket.Put(ctx, key, data))
}

// Replace implements Bucket.
func (m *Meter) Replace(ctx context.Context, key string, data []byte, version string) (string, error) {
	m.WriteCount.Add(1)
	m.WrittenSize.Add(uint64(len(data)))
	newVersion, err := m.Bucket.Replace(ctx, key, data, version)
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
