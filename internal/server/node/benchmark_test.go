package node_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/node"
)

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkEventIDs pushes b.N events to one store of three nodes. It reports the cost of
// the last tenth, and the latency of another store meanwhile. Use -benchtime=25000000x.
func BenchmarkEventIDs(b *testing.B) {
	const writerCount, pushEventCount = 16, 500
	for name, formatID := range map[string]func(counter int64) string{
		"counter": func(counter int64) string { return fmt.Sprint("p.", counter) },
		"uuid":    func(int64) string { return fmt.Sprintf("%016x-%016x-000", rand.Uint64(), rand.Uint64()) },
	} {
		b.Run(name, func(b *testing.B) {
			c := testcluster.Start(b, testcluster.Options{Configure: func(config *node.Config) { config.MemoryBudget = node.ChooseMemoryBudget(0) }})
			leader := c.Node(c.FindLeader(testStoreID))
			var lastCounter, committedCount atomic.Int64
			startWriters := func(endCounter int64) (writers *sync.WaitGroup) {
				writers = &sync.WaitGroup{}
				for index := range writerCount {
					writers.Go(func() {
						event := eventlog.Event{ClientID: fmt.Sprint("device-", index), Type: "noted", ConflictKeys: eventlog.Scope{}}
						// An event has about the plain and the compressed size of a depot's.
						random, serial := rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, index, endCounter))), [100]byte{}
						for lastCounter.Load() < endCounter {
							var records []byte
							for counter := lastCounter.Add(pushEventCount) - pushEventCount; len(records) == 0 || counter%pushEventCount != 0; counter++ {
								event.ID = formatID(counter)
								_, _ = random.Read(serial[:]) // It never fails.
								event.Data = fmt.Appendf(event.Data[:0], `{"serial":"%x","note":%150q}`, serial[:], "text")
								records = eventlog.AppendRecord(records, &event)
							}
							result, err := leader.Backend.StartAppend(b.Context(), testStoreID, sequencer.AppendRequest{Records: records})()
							if err == nil && result.Status == sequencer.AppendCommitted {
								committedCount.Add(pushEventCount)
							}
						}
					})
				}
				return writers
			}
			startWriters(int64(b.N) * 9 / 10).Wait()
			start, startCPUTime, startCount := time.Now(), readCPUTime(b), committedCount.Load()
			writers := startWriters(int64(b.N))
			var latencies []time.Duration
			for ; len(latencies) == 0 || lastCounter.Load() < int64(b.N); time.Sleep(5 * time.Millisecond) {
				pushTime := time.Now()
				_, _, err := tryAppend(b.Context(), leader, "neighbor", fmt.Sprint("p.", len(latencies)))
				require.NoError(b, err)
				latencies = append(latencies, time.Since(pushTime))
			}
			writers.Wait()
			eventCount := float64(committedCount.Load() - startCount)
			slices.Sort(latencies)
			b.ReportMetric(eventCount/time.Since(start).Seconds(), "events/s")
			b.ReportMetric(float64(readCPUTime(b)-startCPUTime)/eventCount, "cpu-ns/event")
			b.ReportMetric(float64(lastCounter.Load()-committedCount.Load()), "refused")
			b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "neighbor-p50-ms")
			b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "neighbor-p99-ms")
		})
	}
}
