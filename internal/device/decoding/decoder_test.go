package decoding

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/tentative"
	"github.com/wistera/lineal/internal/protocol/wire"
)

func encodeTestRecord(id string) []byte {
	return eventlog.AppendRecord(nil, &eventlog.Event{ClientID: "client", ID: id, Type: "type", Data: fmt.Appendf(nil, `{"id":"%064s"}`, id)})
}

// encodeStream returns a reset and one frame for each action: 0 confirms a new
// record, 1 enqueues one, and 2 confirms the first queued record, if there is one.
func encodeStream(t require.TestingT, actions []int) (frames []*wire.Frame) {
	var output bytes.Buffer
	encoder, err := zstd.NewWriter(&output, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(64<<10), zstd.WithEncoderLevel(zstd.SpeedFastest))
	require.NoError(t, err)
	var head eventlog.Cursor
	var queued []tentative.Entry
	for index, action := range append([]int{1}, actions...) {
		record := encodeTestRecord(fmt.Sprint(index))
		change := &wire.Change{Kind: wire.ChangeKind_CHANGE_KIND_CONFIRM_RECORDS, Records: record}
		switch {
		case action == 1:
			change.Kind, change.Ref = wire.ChangeKind_CHANGE_KIND_ENQUEUE, uint64(index)
			queued = append(queued, tentative.Entry{Ref: change.Ref, Record: &eventlog.Record{Bytes: record}})
		case action == 2 && len(queued) > 0:
			change = &wire.Change{Kind: wire.ChangeKind_CHANGE_KIND_CONFIRM_QUEUED, Ref: queued[0].Ref, Count: 1}
			head, queued = head.Advance(queued[0].Bytes, 1), queued[1:]
		default:
			head = head.Advance(record, 1)
		}
		update := &wire.Update{Changes: []*wire.Change{change}, HeadSeq: head.Seq, HeadHash: head.Hash}
		frame := &wire.Frame{Encoding: wire.Encoding_ENCODING_ZSTD_STREAM_NEXT}
		if index == 0 {
			update.ResetTerm, frame.Encoding = 1, wire.Encoding_ENCODING_ZSTD_STREAM_START
		}
		plain, err := proto.Marshal(update)
		require.NoError(t, err)
		output.Reset()
		_, err = encoder.Write(plain)
		require.NoError(t, err)
		require.NoError(t, encoder.Flush())
		frame.PlainSize, frame.Data = uint32(len(plain)), slices.Clone(output.Bytes())
		frames = append(frames, frame)
	}
	return frames
}

type testDevice struct {
	decoder   Decoder
	queue     tentative.Queue
	confirmed []eventlog.Record
}

func (d *testDevice) receiveFrame(frame *wire.Frame) error {
	update, err := d.decoder.DecodeFrame(frame)
	if err == nil {
		d.confirmed, err = update.Apply(&d.queue, d.confirmed, 4)
	}
	return err
}

// The streams share prefixes, entries are evicted, frames are lost and queues are cleared.
func TestCacheDoesNotChangeResults(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cache := NewCache(0, rapid.SampledFrom([]int{0, 8 << 10, 64 << 20}).Draw(t, "maxFramesSize"))
		const deviceCount = 4
		var shared, private [deviceCount]testDevice
		var streams [deviceCount][]*wire.Frame
		actions := rapid.SliceOfN(rapid.IntRange(0, 2), 0, 8)
		prefix := actions.Draw(t, "prefix")
		for index := range streams {
			shared[index].decoder.Cache = cache
			streams[index] = encodeStream(t, slices.Concat(prefix, actions.Draw(t, "suffix")))
		}
		for range 60 {
			index := rapid.IntRange(0, deviceCount-1).Draw(t, "device")
			if len(streams[index]) == 0 {
				continue
			}
			frame := streams[index][0]
			streams[index] = streams[index][1:]
			switch rapid.IntRange(0, 30).Draw(t, "fault") {
			case 17:
				continue
			case 18:
				shared[index].queue.Entries, private[index].queue.Entries = nil, nil
			}
			expectedErr := private[index].receiveFrame(frame)
			require.Equal(t, fmt.Sprint(expectedErr), fmt.Sprint(shared[index].receiveFrame(frame)))
			require.True(t, private[index].queue.Equal(&shared[index].queue))
			require.Equal(t, fmt.Sprint(private[index].confirmed), fmt.Sprint(shared[index].confirmed))
			if expectedErr != nil {
				streams[index] = nil
			}
		}
	})
}

func TestCacheSharesOnlyIdenticalBlocks(t *testing.T) {
	decoder := Decoder{Cache: NewCache(1<<20, 0)}
	block := eventlog.NewBlock(eventlog.StartCursor("store"), encodeTestRecord("1"), 1)
	first, err := decoder.DecodeBlock(block)
	require.NoError(t, err)
	block.Data = slices.Clone(block.Data)
	second, err := decoder.DecodeBlock(block)
	require.NoError(t, err)
	require.Same(t, &first[0], &second[0])

	block.Data[len(block.Data)-3]++
	_, err = decoder.DecodeBlock(block)
	require.ErrorIs(t, err, eventlog.ErrCorrupt)
}
