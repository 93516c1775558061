package storage

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/internal/harness/app"
	"github.com/wistera/lineal/internal/harness/workload"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage/lookup"
	"github.com/wistera/lineal/internal/storage/pebblekv"
)

// Run the benchmarks with -benchtime=1x. Each reports its own metrics.

// generateDepotBlocks returns the compressed preloaded history of the depot workload.
func generateDepotBlocks(b *testing.B, eventCount int) (blocks []eventlog.Block) {
	depot, err := workload.Load("../../workloads/depot.json")
	require.NoError(b, err)
	store := workload.NewGenerator(depot).NewStore(0, 0)
	store.PreloadCount = eventCount
	head, records, recordCount := eventlog.StartCursor("depot"), []byte(nil), 0
	_, err = app.NewStore(store, "depot", app.KeyScope).Preload(b.Context(), func(chunk []byte, _ int) error {
		for reader := eventlog.NewReader(chunk); reader.Next(); {
			records, recordCount = append(records, reader.Record.Bytes...), recordCount+1
			if len(records) >= eventlog.TargetBlockSize || int(head.Seq)+recordCount == eventCount {
				block := eventlog.NewBlock(head, records, recordCount).Compress()
				blocks, head, records, recordCount = append(blocks, block), block.End, records[:0], 0
			}
		}
		return nil
	})
	require.NoError(b, err)
	return blocks
}

// benchmarkNode writes, applies and truncates entries as a replica does.
type benchmarkNode struct {
	*DB
	b           *testing.B
	directory   string
	pebble      *pebblekv.Pebble
	lastIndexes map[uint64]uint64
}

func newBenchmarkNode(b *testing.B) *benchmarkNode {
	node := &benchmarkNode{b: b, directory: b.TempDir(), lastIndexes: map[uint64]uint64{}}
	node.open()
	b.Cleanup(func() { require.NoError(b, node.Close()) })
	return node
}

func (n *benchmarkNode) open() {
	var err error
	n.pebble, err = pebblekv.Open(n.directory, pebblekv.Options{})
	require.NoError(n.b, err)
	n.DB = openDB(n.b, n.pebble, Options{})
}

// replicate takes the commits of each group, whose ID is its index.
func (n *benchmarkNode) replicate(commitsByGroup ...[]StoreCommit) {
	const truncationInterval = 4096
	var updates []RaftUpdate
	var requests []ApplyRequest
	for groupIndex, commits := range commitsByGroup {
		if len(commits) == 0 {
			continue
		}
		group := uint64(groupIndex)
		n.lastIndexes[group]++
		index := n.lastIndexes[group]
		update := RaftUpdate{Group: group, Entries: []*raftpb.Entry{newEntry(index, testTerm, EncodeCommand(Command{Term: testTerm, Commits: commits}))}}
		if index%truncationInterval == 0 {
			update.Truncate = EntryID{index - 1, testTerm}
		} else if checkpointIndex := n.GetCheckpointIndex(group); checkpointIndex > 0 {
			update.Truncate = EntryID{checkpointIndex, testTerm}
		}
		updates, requests = append(updates, update), append(requests, ApplyRequest{Group: group, Entries: update.Entries})
	}
	require.NoError(n.b, n.WriteRaft(updates, true))
	results, err := n.Apply(requests)
	require.NoError(n.b, err)
	for _, result := range results {
		if result.Status != StatusCommitted {
			n.b.Fatalf("commit to %q: %v", result.StoreID, result.Status)
		}
	}
}

// measure reports the wall time and the process's CPU time of run, per operation.
func measure(b *testing.B, name string, operationCount int, run func()) {
	getCPUTime := func() int64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	start, startCPUTime := time.Now(), getCPUTime()
	run()
	b.ReportMetric(float64(time.Since(start).Nanoseconds())/float64(operationCount), name+"-wall-ns")
	b.ReportMetric(float64(getCPUTime()-startCPUTime)/float64(operationCount), name+"-cpu-ns")
}

func (n *benchmarkNode) reportTableSizes(eventCount int) {
	for name, tables := range map[string][]byte{"log-B/event": {tableSegment}, "index-B/event": {tableOutcome, tablePage, tableWatermark}, "keys-B/event": {tableConflict}} {
		size := 0
		for group := range n.lastIndexes {
			for _, table := range tables {
				prefix := n.getSpace(group).buildKey(table)
				require.NoError(n.b, n.engine.Scan(prefix, prefixEnd(prefix), func(key, value []byte) (bool, error) {
					size += len(key) + len(value)
					return true, nil
				}))
			}
		}
		n.b.ReportMetric(float64(size)/float64(eventCount), name)
	}
	diskUsage, err := n.pebble.DiskUsage()
	require.NoError(n.b, err)
	n.b.ReportMetric(float64(diskUsage)/float64(eventCount), "disk-B/event")
}

func BenchmarkImport(b *testing.B) {
	const eventCount, blocksPerEntry, lookupCount = 5_000_000, 4, 20_000
	blocks, node := generateDepotBlocks(b, eventCount), newBenchmarkNode(b)
	measure(b, "import", eventCount, func() {
		var commits []StoreCommit
		for index, block := range blocks {
			if commits = append(commits, StoreCommit{"depot", eventlog.Commit{Block: block}}); len(commits) == blocksPerEntry || index == len(blocks)-1 {
				node.replicate(commits)
				commits = nil
				maintainFully(b, node.DB, startTime)
			}
		}
	})
	findOutcome := func(key eventlog.EventKey, expectedSeq uint64) {
		if outcome, _, err := findOutcome(node.DB, 0, "depot", key); err != nil || outcome.Seq != expectedSeq {
			b.Fatalf("outcome of %v is %d (%v), expected %d", key, outcome.Seq, err, expectedSeq)
		}
	}
	records, err := blocks[len(blocks)/2].AppendRecords(nil, 0)
	require.NoError(b, err)
	require.NoError(b, node.WriteRaft([]RaftUpdate{{Truncate: EntryID{node.lastIndexes[0], testTerm}}}, true))
	require.NoError(b, node.Close())
	measure(b, "restart", 1, func() {
		node.open()
		findOutcome(records[0].Key(), records[0].Seq)
	})
	for name, suffix := range map[string]string{"find-old": "", "find-new": "000000", "find-opaque": "x"} {
		measure(b, name, lookupCount, func() {
			for index := range lookupCount {
				record := &records[index%len(records)]
				expectedSeq := record.Seq
				if suffix != "" {
					expectedSeq = 0
				}
				findOutcome(eventlog.EventKey{ClientID: record.ClientID, ID: record.ID + suffix}, expectedSeq)
			}
		})
	}
	for name, part := range map[string][]eventlog.Block{"read-oldest": blocks[:1000], "read-newest": blocks[len(blocks)-1000:]} {
		measure(b, name, len(part), func() {
			for _, expected := range part {
				actual, err := node.ReadBlocks(0, "depot", expected.Start.Seq, 1)
				require.NoError(b, err)
				require.Equal(b, expected.End, actual[0].End)
			}
		})
	}
	measure(b, "verify", eventCount, func() { require.NoError(b, node.Verify(b.Context(), 0)) })
	node.reportTableSizes(eventCount)
}

// BenchmarkSmallCommits offers 40,000 single-event commits for each second of simulated
// time. The CPU time includes the leader's lookup, the Raft log and all maintenance.
func BenchmarkSmallCommits(b *testing.B) {
	const eventCount, groupCount, commitsPerBatch, batchInterval = 1_600_000, 32, 200, 5 * time.Millisecond
	var samples []eventlog.Record
	for _, block := range generateDepotBlocks(b, 50_000) {
		var err error
		samples, err = block.AppendRecords(samples, 0)
		require.NoError(b, err)
	}
	for _, storeCount := range []int{1, 1000, 100_000} {
		b.Run(strconv.Itoa(storeCount), func(b *testing.B) {
			node, random := newBenchmarkNode(b), rand.New(rand.NewPCG(1, 0))
			storeIDs, heads := make([]string, storeCount), make([]eventlog.Cursor, storeCount)
			for index := range storeIDs {
				storeIDs[index] = fmt.Sprint("crew-", index)
				heads[index] = eventlog.StartCursor(storeIDs[index])
			}
			buildBatch := func() [][]StoreCommit {
				commitsByGroup := make([][]StoreCommit, groupCount)
				for range commitsPerBatch {
					index := int(float64(storeCount) * random.Float64() * random.Float64())
					event, group := samples[random.IntN(len(samples))].Event, index%groupCount
					event.ClientID, event.ID = samples[random.IntN(5)].ClientID, "k3J9xQ2mZp1."+strconv.FormatUint(heads[index].Seq, 10)
					if _, isFound, err := findOutcome(node.DB, uint64(group), storeIDs[index], event.Key()); isFound || err != nil {
						b.Fatalf("new event %v is found: %t, %v", event.Key(), isFound, err)
					}
					block := eventlog.NewBlock(heads[index], eventlog.NewRecord(&event).Bytes, 1)
					commitsByGroup[group], heads[index] = append(commitsByGroup[group], StoreCommit{storeIDs[index], eventlog.Commit{Block: block}}), block.End
				}
				return commitsByGroup
			}
			measure(b, "commit", eventCount, func() {
				var maintenance errgroup.Group
				ticks := make(chan time.Time, 4)
				maintenance.Go(func() error {
					for now := range ticks {
						maintainFully(b, node.DB, now)
					}
					return nil
				})
				for batchIndex := range eventCount / commitsPerBatch {
					node.replicate(buildBatch()...)
					if batchIndex%20 == 0 {
						ticks <- startTime.Add(time.Duration(batchIndex) * batchInterval)
					}
				}
				close(ticks)
				require.NoError(b, maintenance.Wait())
				releaseStores(b, node.DB)
			})
			require.NoError(b, node.Verify(b.Context(), 0))
			node.reportTableSizes(eventCount)
		})
	}
}

// BenchmarkFootprint writes 100 events to each of the fleet's crew stores one by one, in
// simulated time, and then waits in real time until the engine has reclaimed its space.
func BenchmarkFootprint(b *testing.B) {
	const storeCount, eventsPerStore, groupCount, storesPerBatch = 20_000, 100, 256, 1000
	fleet, err := workload.Load("../../workloads/fleet.json")
	require.NoError(b, err)
	generator, records := workload.NewGenerator(fleet), make([][]eventlog.Record, storeCount)
	for index := range records {
		store := generator.NewStore(len(fleet.Groups)-1, index)
		store.PreloadCount = eventsPerStore
		_, err = app.NewStore(store, "crew", app.KeyScope).Preload(b.Context(), func(chunk []byte, _ int) (err error) {
			records[index], err = eventlog.DecodeRecords(chunk)
			return err
		})
		require.NoError(b, err)
	}
	for _, eventInterval := range []time.Duration{2500 * time.Millisecond, time.Minute} {
		b.Run(eventInterval.String(), func(b *testing.B) {
			node, heads, now := newBenchmarkNode(b), make([]eventlog.Cursor, storeCount), startTime
			measure(b, "commit", storeCount*eventsPerStore, func() {
				for eventIndex := range eventsPerStore {
					for firstIndex := 0; firstIndex < storeCount; firstIndex += storesPerBatch {
						commitsByGroup := make([][]StoreCommit, groupCount)
						for index := firstIndex; index < firstIndex+storesPerBatch; index++ {
							storeID := fmt.Sprint("crew-", index)
							block := eventlog.NewBlock(cmp.Or(heads[index], eventlog.StartCursor(storeID)), records[index][eventIndex].Bytes, 1)
							heads[index] = block.End
							commitsByGroup[index%groupCount] = append(commitsByGroup[index%groupCount], StoreCommit{storeID, eventlog.Commit{Block: block}})
						}
						node.replicate(commitsByGroup...)
						now = now.Add(eventInterval * storesPerBatch / storeCount)
						maintainFully(b, node.DB, now)
					}
				}
				releaseStores(b, node.DB)
			})
			for group, index := range node.lastIndexes {
				require.NoError(b, node.WriteRaft([]RaftUpdate{{Group: group, Truncate: EntryID{index, testTerm}}}, true))
			}
			time.Sleep(45 * time.Second)
			node.reportTableSizes(storeCount * eventsPerStore)
		})
	}
}

// BenchmarkConflictLookups checks unused keys against a depot's whole log, without and with its conflict index.
func BenchmarkConflictLookups(b *testing.B) {
	const eventCount = 5_000_000
	node := newBenchmarkNode(b)
	for blocks := range slices.Chunk(generateDepotBlocks(b, eventCount), 8) {
		var commits []StoreCommit
		for _, block := range blocks {
			commits = append(commits, StoreCommit{"depot", eventlog.Commit{Block: block}})
		}
		node.replicate(commits)
	}
	measureLookups := func(name string, batchCount, queryCount int) {
		measure(b, name, batchCount, func() {
			for range batchCount {
				batch := lookup.Batch{Conflicts: make([]lookup.ConflictQuery, queryCount)}
				for index := range batch.Conflicts {
					batch.Conflicts[index] = lookup.ConflictQuery{Keys: []string{fmt.Sprint("unused/", rand.Uint64())}, UntilSeq: eventCount}
				}
				require.NoError(b, node.RunLookup(0, "depot", &batch))
				require.Zero(b, batch.Conflicts[0].ConflictSeq)
			}
		})
	}
	measureLookups("scan", 1, 1)
	measure(b, "index", eventCount, func() { maintainFully(b, node.DB, startTime) })
	measureLookups("1-key", 200, 1)
	measureLookups("1000-keys", 20, 1000)
	node.reportTableSizes(eventCount)
}
