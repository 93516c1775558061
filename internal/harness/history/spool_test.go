package history

import (
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"

	"github.com/stretchr/testify/require"
)

// requireRoundTrip sets every field by reflection, so it fails for a field that transcode lacks.
func requireRoundTrip[T any, P interface {
	*T
	transcode(*codec)
}](t *testing.T, spool *Spool, expected ...T) {
	random := rand.New(rand.NewSource(1))
	for range 50 {
		value, isGenerated := quick.Value(reflect.TypeFor[T](), random)
		require.True(t, isGenerated)
		expected = append(expected, value.Interface().(T), *new(T))
	}
	var records series[T, P]
	for _, record := range expected {
		records.add(spool, &record)
	}
	require.Equal(t, expected, records.collect(spool))
	require.Equal(t, spool != nil, len(records.tail.output) < chunkSize)
}

func TestSeriesReturnsEveryField(t *testing.T) {
	spool, err := NewSpool(t.TempDir(), func(err error) { t.Error(err) })
	require.NoError(t, err)
	defer spool.Close()
	for _, spool := range []*Spool{spool, nil} {
		requireRoundTrip(t, spool, Commit{Version: Version{Keys: []string{}}})
		requireRoundTrip[Replay](t, spool)
		requireRoundTrip[Outcome](t, spool)
		requireRoundTrip[Step](t, spool)
	}
}

func TestSpoolReportsFailedWrite(t *testing.T) {
	var spoolErr error
	spool, err := NewSpool(t.TempDir(), func(err error) { spoolErr = err })
	require.NoError(t, err)
	require.NoError(t, spool.Close())
	spool.writeChunk([]byte("record"))
	require.ErrorContains(t, spoolErr, "write the history's temporary file")
}
