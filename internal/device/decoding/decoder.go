// Package decoding turns the blocks and frames that a device receives into records.
//
// Decoding is a pure function of the received bytes, so devices in one process can
// share the results through a Cache. The load generator does; an app has one device
// for each store and no Cache. The package does no I/O and reads no clock.
package decoding

import (
	"slices"
	"sync"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/tentative"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// Decoder decodes the messages of one connection, in order. Its results are immutable.
// The zero value is ready for use. It is not safe for concurrent use.
type Decoder struct {
	// Cache may be nil.
	Cache  *Cache
	frames wire.FrameDecoder
	// position replaces frames if there is a Cache. It is nil until a stream starts.
	position *streamPosition
	// converted is the latest block that Cache has decoded from a stream.
	converted *decodedBlock
}

// ConvertBlock must be called for every block, because the next may continue its stream.
func (d *Decoder) ConvertBlock(message *wire.Block) (eventlog.Block, error) {
	if d.Cache == nil || !message.GetEncoding().IsStream() {
		return d.frames.DecodeBlock(message)
	}
	decoded, err := d.Cache.decodeStreamBlock(&d.position, message)
	d.converted = decoded.block
	return decoded.block.block, err
}

// DecodeBlock returns the records of block, verified against its end hash.
func (d *Decoder) DecodeBlock(block eventlog.Block) ([]eventlog.Record, error) {
	if converted := d.converted; converted.isOf(block) {
		d.converted = nil
		return converted.records, converted.err
	}
	if d.Cache != nil {
		return d.Cache.decodeBlock(block)
	}
	return decodeBlock(block)
}

func decodeBlock(block eventlog.Block) ([]eventlog.Record, error) {
	recordCount := min(block.End.Seq-block.Start.Seq, uint64(min(block.PlainSize, eventlog.TargetBlockSize)))
	records, err := block.AppendRecords(make([]eventlog.Record, 0, recordCount), block.Start.Seq)
	return slices.Clip(records), err
}

// DecodeFrame returns the update in frame.
func (d *Decoder) DecodeFrame(frame *wire.Frame) (Update, error) {
	if d.Cache != nil {
		d.converted = nil
		return d.Cache.decodeFrame(&d.position, frame)
	}
	update, err := d.frames.Decode(frame)
	return Update{Update: update}, err
}

// Update is a decoded frame.
type Update struct {
	*wire.Update
	// transition is nil without a Cache.
	transition *transition
}

// transition is the effect of an update on the first queue that it was applied to.
type transition struct {
	once          sync.Once
	before, after tentative.Queue
	confirmed     []eventlog.Record
	err           error
}

// Apply is queue.Apply. It grows confirmed by expectedCount first, unless it can
// return shared records.
func (u Update) Apply(queue *tentative.Queue, confirmed []eventlog.Record, expectedCount int) ([]eventlog.Record, error) {
	if t := u.transition; t != nil {
		t.once.Do(func() {
			t.before = queue.Share()
			after := t.before
			t.confirmed, t.err = after.Apply(u.Update, make([]eventlog.Record, 0, expectedCount))
			t.after = after.Share()
			internClientIDs(t.confirmed)
		})
		if queue.Equal(&t.before) {
			*queue = t.after
			return Concatenate(confirmed, t.confirmed), t.err
		}
	}
	return queue.Apply(u.Update, slices.Grow(confirmed, expectedCount))
}

// Concatenate appends decoded to records. It never writes to the array of decoded,
// and nor does an append to its result.
func Concatenate(records, decoded []eventlog.Record) []eventlog.Record {
	if len(records) == 0 {
		return slices.Clip(decoded)
	}
	return append(records, decoded...)
}
