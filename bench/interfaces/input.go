package main

import (
	"bufio"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"strconv"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	// The write operations use the first events of an input, up to these limits at scale 1.
	maxBacklogEventCount = 20_000
	maxBacklogSize       = 20 << 20
	// sampleSize is the part of an input on which the costs of the rooflines are measured.
	sampleSize = 8 << 20
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// digest identifies a sequence of events by its JSON Lines.
type digest struct {
	size     int
	checksum uint32
	line     []byte
}

func (d *digest) Write(text []byte) (int, error) {
	d.size, d.checksum = d.size+len(text), crc32.Update(d.checksum, castagnoliTable, text)
	return len(text), nil
}

// addLine adds a line that lacks its line break.
func (d *digest) addLine(line []byte) {
	_, _ = d.Write(line)
	_, _ = d.Write([]byte("\n"))
}

// addEvent shares no code with the product's encoder. No generated name needs an escape.
func (d *digest) addEvent(event *eventlog.Event) {
	d.line = strconv.AppendUint(append(d.line[:0], `{"seq":`...), event.Seq, 10)
	for _, part := range []string{`,"client_id":"`, event.ClientID, `","id":"`, event.ID, `","type":"`, event.Type, `","data":`} {
		d.line = append(d.line, part...)
	}
	d.line = append(append(d.line, event.Data...), `,"conflict_keys":[`...)
	for _, key := range event.ConflictKeys {
		d.line = append(append(append(d.line, '"'), key...), '"')
	}
	d.line = append(d.line, "]}\n"...)
	_, _ = d.Write(d.line)
}

func (d *digest) compareWith(expected *digest) error {
	if d.size != expected.size || d.checksum != expected.checksum {
		return fmt.Errorf("events have %d bytes and checksum %08x, expected %d and %08x", d.size, d.checksum, expected.size, expected.checksum)
	}
	return nil
}

// hashViewEntry returns the share of one entry in the checksum of a view, which is their sum.
func hashViewEntry(key string, value []byte) uint32 {
	return crc32.Update(crc32.Checksum([]byte(key), castagnoliTable), castagnoliTable, value)
}

// input is a generated file and the answers that are expected for it.
type input struct {
	shape
	path string
	text digest
	// viewChecksum and viewSize describe the view that has the last payload of each entity.
	viewChecksum uint32
	viewSize     int
	// backlog is nil until loadBacklog, so that it does not count as the memory of a read.
	backlog     []eventlog.Event
	backlogSize int
	costs
}

func generateInput(shape shape, options flags, path string) (*input, error) {
	shape.eventCount = max(1, int(float64(shape.eventCount)*options.Scale))
	if shape.storeCount > 1 {
		shape.storeCount = max(2, int(float64(shape.storeCount)*options.Scale))
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	type viewEntry struct{ hash, size uint32 }
	in, output, view := &input{shape: shape, path: path}, bufio.NewWriterSize(file, 1<<20), map[string]viewEntry{}
	var sample []byte
	var sampleTextSize int
	for event := range shape.generateEvents(options.Seed) {
		in.text.addEvent(event)
		_, _ = output.Write(in.text.line) // Flush returns the error.
		view[event.ConflictKeys[0]] = viewEntry{hashViewEntry(event.ConflictKeys[0], event.Data), uint32(len(event.Data))}
		if len(sample) < sampleSize {
			sample, sampleTextSize = eventlog.AppendRecord(sample, event), in.text.size
		}
	}
	for _, entry := range view {
		in.viewChecksum, in.viewSize = in.viewChecksum+entry.hash, in.viewSize+int(entry.size)
	}
	// Without the sync, the kernel would write this file during a measurement.
	if err := errors.Join(output.Flush(), file.Sync(), file.Close()); err != nil {
		return nil, err
	}
	in.costs, err = measureCosts(sample, float64(in.text.size)/float64(sampleTextSize))
	return in, err
}

func (i *input) loadBacklog(options flags) {
	var text digest
	for event := range i.generateEvents(options.Seed) {
		text.addEvent(event)
		i.backlog, i.backlogSize = append(i.backlog, eventlog.NewRecord(event).Event), text.size
		if float64(len(i.backlog)) >= maxBacklogEventCount*options.Scale || float64(text.size) >= maxBacklogSize*options.Scale {
			return
		}
	}
}

func (i *input) String() string {
	return fmt.Sprintf("Input %s: %d events in %d stores, %.1f MB as JSON Lines, %.1f MB compressed.",
		i.name, i.eventCount, i.storeCount, float64(i.text.size)/1e6, float64(i.compressedSize)/1e6)
}
