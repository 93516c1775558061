//go:build unix

package keyvalue

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type view interface {
	Apply(changes []Entry)
	Get(key string) (value []byte, isFound bool)
}

// mapView is the standard alternative to Table. Unlike Table, it does not track its size,
// which would cost it a second lookup for each change.
type mapView map[string][]byte

func (m mapView) Apply(changes []Entry) {
	for _, change := range changes {
		m[change.Key] = change.Value
	}
}

func (m mapView) Get(key string) ([]byte, bool) {
	value, isFound := m[key]
	return value, isFound
}

// BenchmarkView compares Table with a map. The results are in journal/client-storage.md.
func BenchmarkView(b *testing.B) {
	for _, keyCount := range []int{10_000, 300_000, 1_000_000} {
		entries := make([]Entry, keyCount)
		for index := range entries {
			entries[index] = Entry{fmt.Sprintf("job/%d/status", index), make([]byte, 40)}.Clone()
		}
		random, updates := rand.New(rand.NewPCG(1, 2)), make([]Entry, keyCount)
		for index := range updates {
			updates[index] = entries[random.IntN(keyCount)].Clone()
		}
		b.Run(fmt.Sprintf("keys=%d/map", keyCount), func(b *testing.B) { measureView(b, func() view { return mapView{} }, entries, updates) })
		b.Run(fmt.Sprintf("keys=%d/table", keyCount), func(b *testing.B) { measureView(b, func() view { return new(Table) }, entries, updates) })
	}
}

// measureView reports CPU time for each operation, and memory beyond the keys and values.
func measureView(b *testing.B, newView func() view, entries, updates []Entry) {
	var current view
	var insertTime, updateTime, getTime time.Duration
	measureApply := func(changes []Entry) time.Duration {
		start := readCPUTime(b)
		for batch := range slices.Chunk(changes, 1000) {
			current.Apply(batch)
		}
		return readCPUTime(b) - start
	}
	initialHeapSize := measureHeapSize()
	for b.Loop() {
		current = newView()
		insertTime += measureApply(entries)
		updateTime += measureApply(updates)
		start := readCPUTime(b)
		for _, update := range slices.Backward(updates) {
			if _, isFound := current.Get(update.Key); !isFound {
				b.Fatalf("key %q is missing", update.Key)
			}
		}
		getTime += readCPUTime(b) - start
	}
	b.ReportMetric((measureHeapSize()-initialHeapSize)/float64(len(entries)), "B/key")
	runtime.KeepAlive([]any{current, entries, updates})
	for operation, duration := range map[string]time.Duration{"insert": insertTime, "update": updateTime, "get": getTime} {
		b.ReportMetric(float64(duration)/float64(b.N*len(entries)), "cpu-ns/"+operation)
	}
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func measureHeapSize() float64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}
