// Command topics measures the encodings and the scan behind a subscription to 1% of a workload's jobs.
// A conditional event has its job as its conflict key, and any other has it as its topic.
//
//	go run ./bench/topics workloads/depot.json
//
// With -lineal, it times the first sync of such a device and the addition of a job, on three nodes with TLS and tokens.
//
//	go run ./bench/topics -lineal bin/lineal workloads/depot.json
package main

import (
	"flag"
	"fmt"
	"iter"
	"log"
	"math"
	"runtime"
	"strconv"
	"time"

	"github.com/wistera/lineal/internal/harness/workload"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

const (
	eventCount = 1_000_000
	// The subscription has every jobStride-th job.
	jobStride = 100
)

func main() {
	executable, serverCores := flag.String("lineal", "", "the server's binary"), flag.String("server-cores", "", "cores for the nodes, such as 0-5")
	if flag.Parse(); flag.NArg() != 1 {
		log.Fatal("usage: topics [-lineal PATH [-server-cores LIST]] WORKLOAD.json")
	}
	store := workload.NewGenerator(requireValue(workload.Load(flag.Arg(0)))).NewStore(0, 0)
	if *executable != "" {
		if err := measureSyncs(store, *executable, *serverCores); err != nil {
			log.Fatal(err)
		}
		return
	}
	blocks := generateBlocks(store)
	var names []string
	for index := jobStride / 2; index < store.Group.JobCount; index += jobStride {
		names = append(names, store.GetJobTopic(index))
	}
	var recordSize, topicSize, compressedTopicSize int
	for _, block := range blocks {
		recordSize, topicSize = recordSize+len(block.Data), topicSize+block.GetTopicSize()
		compressedTopicSize += len(eventlog.Compress(block.Metadata))
	}
	fmt.Printf("%d blocks; bytes per event: %d of records, %d of topics, or %d with zstd\n",
		len(blocks), recordSize/eventCount, topicSize/eventCount, compressedTopicSize/eventCount)
	scanBlocks(blocks, names[len(names)/2:][:1])
	subscription, records := scanBlocks(blocks, names)

	fmt.Printf("%-22s %12s %12s %12s %12s\n", "bytes per event", "1 per frame", "4", "700", "state, KiB")
	compressAlone := func(isStructured bool) func() encoder {
		return func() encoder {
			return func(plain []byte) *wire.Frame { return wire.CompressUpdate(plain, isStructured) }
		}
	}
	compressInStream := func(newStream func() *wire.FrameStream, isStructured bool) func() encoder {
		return func() encoder {
			stream := newStream()
			stream.Reset(isStructured)
			return stream.EncodeUpdate
		}
	}
	measureEncoder("zstd", compressAlone(false), subscription, records)
	measureEncoder("structured", compressAlone(true), subscription, records)
	measureEncoder("zstd stream", compressInStream(wire.NewFrameStream, false), subscription, records)
	measureEncoder("structured stream", compressInStream(wire.NewFrameStream, true), subscription, records)
	measureEncoder("without zstd, bounded", compressInStream(wire.NewExcerptStream, true), subscription, records)
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// generateEvents yields each event with the index of its job.
func generateEvents(store *workload.Store, eventCount int) iter.Seq2[int, *eventlog.Event] {
	return func(yield func(int, *eventlog.Event) bool) {
		counters := map[int]int{}
		for index := range eventCount {
			drawn := store.GetPreloadEvent(index)
			counters[drawn.Writer]++
			clientID, job := store.GetDevice(drawn.Writer).ID, []string{store.GetJobTopic(drawn.Job)}
			event := eventlog.Event{
				Seq: uint64(index + 1), ClientID: clientID, ID: clientID[24:] + "." + strconv.Itoa(counters[drawn.Writer]), Type: drawn.Type.Name,
				Data: drawn.AppendPayload(nil, nil), ConflictKeys: eventlog.Scope{}, Topics: job,
			}
			if drawn.Type.IsConditional() {
				event.ConflictKeys, event.Topics = job, nil
			}
			if !yield(drawn.Job, &event) {
				return
			}
		}
	}
}

func generateBlocks(store *workload.Store) (blocks []eventlog.Block) {
	var records []byte
	var metadata eventlog.MetadataBuilder
	start, size := eventlog.StartCursor("depot"), 0
	for _, event := range generateEvents(store, eventCount) {
		record := eventlog.NewRecord(event)
		metadata.AddEvent(1, event.Topics)
		if records, size = append(records, record.Bytes...), size+record.GetSize(); size >= eventlog.TargetBlockSize || event.Seq == eventCount {
			block := eventlog.NewBlock(start, records, int(event.Seq-start.Seq)).Compress()
			block.Metadata = metadata.Build()
			blocks, start, records, size = append(blocks, block), block.End, nil, 0
		}
	}
	return blocks
}

func scanBlocks(blocks []eventlog.Block, names []string) (*eventlog.Subscription, []eventlog.Record) {
	subscription := requireValue(eventlog.NewSubscription(names, nil, nil))
	builder, matchCount, startTime := eventlog.NewExcerptBuilder(subscription, blocks[0].Start), 0, time.Now()
	buffer := make([]byte, 2*eventlog.TargetBlockSize)
	for _, block := range blocks {
		previousSize := builder.GetSize()
		requireValue(builder.AddBlock(requireValue(block.DecompressInto(buffer)), math.MaxInt))
		matchCount += min(builder.GetSize()-previousSize, 1)
	}
	duration, excerpt := time.Since(startTime), builder.Build(blocks[len(blocks)-1].End)
	fmt.Printf("%d jobs: %d events in %d blocks; the scan takes %d ns for each event of the log\n",
		len(names), len(excerpt.SkipCounts), matchCount, duration.Nanoseconds()/eventCount)
	return subscription, requireValue(excerpt.DecodeRecords())
}

type encoder func(plain []byte) *wire.Frame

// measureEncoder prints the size of whole envelopes, and verifies each.
func measureEncoder(name string, newEncoder func() encoder, subscription *eventlog.Subscription, records []eventlog.Record) {
	fmt.Printf("%-22s", name)
	stateSize := 0
	for _, frameEventCount := range []int{1, 4, 700} {
		encode, size := newEncoder(), 0
		builder, decoder := eventlog.NewExcerptBuilder(subscription, eventlog.Cursor{}), &wire.FrameDecoder{}
		for index := range records {
			if builder.AddRecord(&records[index]); (index+1)%frameEventCount > 0 && index < len(records)-1 {
				continue
			}
			excerpt := builder.Build(eventlog.Cursor{Seq: records[index].Seq})
			frame := encode(requireValue(wire.EncodeExcerpt(&excerpt).MarshalVT()))
			size += (&wire.ServerEnvelope{Messages: []*wire.ServerMessage{{Body: &wire.ServerMessage_Excerpt{Excerpt: frame}}}}).SizeVT()
			requireValue(requireValue(decoder.Decode(frame)).DecodeExcerpt(excerpt.Start))
		}
		if fmt.Printf(" %12d", size/len(records)); frameEventCount == 1 {
			heapSize := measureHeap()
			runtime.KeepAlive(encode)
			stateSize = heapSize - measureHeap()
		}
	}
	fmt.Printf(" %12d\n", max(stateSize, 0)>>10)
}

func measureHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The second one empties the pools.
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}
