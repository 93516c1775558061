// Command encoding compares zstd with the structured encoding ahead of zstd, in size and
// time, and verifies every result.
//
//	go run ./bench/encoding workloads/depot.json payloads.jsonl
//
// A .json file is a workload, whose first store is measured.
// Any other file holds one payload on each line.
package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/wistera/lineal/internal/harness/workload"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

const maxEventCount = 60_000

func main() {
	fmt.Printf("%-34s %23s %15s %15s\n", "per event: zstd, structured", "bytes", "encode µs", "decode µs")
	for _, path := range os.Args[1:] {
		load := loadLines
		if filepath.Ext(path) == ".json" {
			load = loadWorkload
		}
		records, err := load(path)
		if err != nil {
			log.Fatal(err)
		}
		meanSize := len(slices.Concat(records...)) / len(records)
		fmt.Printf("%s: %d events of %d bytes\n", filepath.Base(path), len(records), meanSize)
		for _, s := range []scenario{
			{"stream, 4 per frame", 4, maxEventCount},
			{"stream, 20 per frame", 20, maxEventCount},
			{"stream, restarted every 2,000", 20, 2000},
			{"single frames of 1", 1, 0},
			{"single frames of 20", 20, 0},
			{"blocks", eventlog.TargetBlockSize/meanSize + 1, 0},
			{"stream of 20 blocks", eventlog.TargetBlockSize/meanSize + 1, 20 * (eventlog.TargetBlockSize/meanSize + 1)},
		} {
			plain, structured := s.measure(records, false), s.measure(records, true)
			fmt.Printf("  %-32s %7.1f %7.1f %+6.0f%% %7.2f %7.2f %7.2f %7.2f\n", s.name, plain.size, structured.size,
				100*(structured.size/plain.size-1), plain.encodeTime, structured.encodeTime, plain.decodeTime, structured.decodeTime)
		}
	}
}

// recordList numbers each client's events as an SDK does.
type recordList struct {
	records  [][]byte
	counters map[string]int
}

func (l *recordList) addEvent(clientID, eventType string, payload []byte) {
	l.counters[clientID]++
	digest := sha256.Sum256([]byte(clientID))
	id := base32.StdEncoding.EncodeToString(digest[:])[:13] + "." + strconv.Itoa(l.counters[clientID])
	l.records = append(l.records, eventlog.AppendRecord(nil, &eventlog.Event{ClientID: clientID, ID: id, Type: eventType, Data: payload}))
}

func loadWorkload(path string) ([][]byte, error) {
	loaded, err := workload.Load(path)
	if err != nil {
		return nil, err
	}
	store, list := workload.NewGenerator(loaded).NewStore(0, 0), recordList{counters: map[string]int{}}
	for _, event := range store.LiveEvents() {
		if list.addEvent(store.GetDevice(event.Writer).ID, event.Type.Name, event.AppendPayload(nil, nil)); len(list.records) == maxEventCount {
			break
		}
	}
	return list.records, nil
}

func loadLines(path string) ([][]byte, error) {
	data, err := os.ReadFile(path)
	list := recordList{counters: map[string]int{}}
	for line := range bytes.Lines(data) {
		list.addEvent("importer", "imported", bytes.TrimSpace(line))
	}
	if err == nil && len(list.records) == 0 {
		err = fmt.Errorf("%s has no lines", path)
	}
	return list.records[:min(len(list.records), maxEventCount)], err
}

type scenario struct {
	name            string
	frameEventCount int
	// streamEventCount is the number of events after which the stream restarts, or 0 for no stream.
	streamEventCount int
}

// result holds bytes and microseconds per event.
type result struct{ size, encodeTime, decodeTime float64 }

func (s scenario) measure(records [][]byte, isStructured bool) (r result) {
	stream, decoder, eventCount := wire.NewFrameStream(), wire.FrameDecoder{}, float64(len(records))
	stream.Reset(isStructured)
	for index := 0; index < len(records); index += s.frameEventCount {
		expected := slices.Concat(records[index:min(index+s.frameEventCount, len(records))]...)
		plain, _ := (&wire.Update{Changes: []*wire.Change{{Records: expected}}}).MarshalVT() // The generated encoder has no failure.
		startTime := time.Now()
		var frame *wire.Frame
		if s.streamEventCount > 0 {
			if index%s.streamEventCount == 0 {
				stream.Restart()
			}
			frame = stream.EncodeUpdate(plain)
		}
		if frame == nil {
			frame = wire.CompressUpdate(plain, isStructured)
		}
		encodedTime := time.Now()
		update, err := decoder.Decode(frame)
		r.decodeTime += time.Since(encodedTime).Seconds() * 1e6 / eventCount
		r.encodeTime += encodedTime.Sub(startTime).Seconds() * 1e6 / eventCount
		r.size += float64(len(frame.GetData())) / eventCount
		if err != nil || !bytes.Equal(update.GetChanges()[0].GetRecords(), expected) {
			log.Fatalf("%s: the frame at event %d differs after decoding: %v", s.name, index, err)
		}
	}
	return r
}
