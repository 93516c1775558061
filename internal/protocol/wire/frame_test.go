package wire

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// newUpdate returns an encoded Update whose records each have a new value.
func newUpdate(firstIndex, recordCount int) []byte {
	change := &Change{Kind: ChangeKind_CHANGE_KIND_CONFIRM_RECORDS}
	for index := firstIndex; index < firstIndex+recordCount; index++ {
		event := eventlog.Event{ClientID: "tablet", ID: fmt.Sprint("a.", index+1), Type: "note", Data: fmt.Appendf(nil, `{"text":"%100d"}`, index)}
		change.Records = eventlog.AppendRecord(change.GetRecords(), &event)
	}
	plain, _ := (&Update{Changes: []*Change{{Ref: 7}, change}, HeadSeq: 9}).MarshalVT()
	return plain
}

func checkFrame(t *testing.T, decoder *FrameDecoder, frame *Frame, expected []byte) {
	require.Positive(t, frame.GetStructuredSize())
	plain, err := decoder.decompress(frame)
	require.NoError(t, err)
	require.Equal(t, expected, plain)
}

func TestStreamRestartsWhenFullAndIgnoresSingleFrames(t *testing.T) {
	stream, decoder, startCount := NewFrameStream(), &FrameDecoder{}, 0
	stream.Reset(true)
	for index := range 50 {
		plain := newUpdate(1000*index, 1000)
		frame := stream.EncodeUpdate(plain)
		if frame.GetEncoding() == Encoding_ENCODING_ZSTD_STREAM_START {
			startCount++
		}
		checkFrame(t, decoder, frame, plain)
		checkFrame(t, decoder, CompressUpdate(plain, true), plain)
	}
	require.Equal(t, 3, startCount, "5 MB of values fill a table of 2 MiB twice")
}

func FuzzFrameDecoder(f *testing.F) {
	stream := NewFrameStream()
	stream.Reset(true)
	for _, frame := range []*Frame{stream.EncodeUpdate(newUpdate(0, 20)), CompressUpdate(newUpdate(0, 20), true)} {
		f.Add(int32(frame.GetEncoding()), frame.GetPlainSize(), frame.GetStructuredSize(), frame.GetData())
	}
	f.Fuzz(func(t *testing.T, encoding int32, plainSize, structuredSize uint32, data []byte) {
		frame := &Frame{Encoding: Encoding(encoding), PlainSize: plainSize, StructuredSize: structuredSize, Data: data}
		if plain, err := new(FrameDecoder).decompress(frame); err == nil && encoding != 0 {
			require.Len(t, plain, int(plainSize))
		}
	})
}
