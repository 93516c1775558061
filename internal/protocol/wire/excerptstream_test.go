package wire_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

func TestExcerptStreamRestartsWithinItsMemory(t *testing.T) {
	subscription, err := eventlog.NewSubscription(nil, []string{"job/"}, nil)
	require.NoError(t, err)
	random, stream, decoder := rand.New(rand.NewPCG(1, 1)), wire.NewExcerptStream(), wire.FrameDecoder{}
	builder, startCount := eventlog.NewExcerptBuilder(subscription, eventlog.Cursor{}), 0
	stream.Reset(true)
	for seq := uint64(1); seq <= 6000; seq++ {
		event := eventlog.Event{Seq: seq, ClientID: "phone", ID: fmt.Sprint("a.", seq), Type: "noted", ConflictKeys: eventlog.Scope{}}
		// Some frames exceed a raw block.
		event.Data = fmt.Appendf(nil, `{"id":"%016x","text":"%s"}`, random.Uint64(), strings.Repeat("x ", 20_000*(random.IntN(1000)/999)))
		for index := range random.IntN(3) {
			event.Topics = append(event.Topics, fmt.Sprint("job/", index, "/", random.IntN(50)))
		}
		builder.AddRecord(new(eventlog.NewRecord(&event)))
		excerpt := builder.Build(eventlog.Cursor{Seq: seq})
		if seq%100 == 0 {
			excerpt.TopicLists = []byte{2, 1, 'a', 9} // malformed
		}
		plain, err := wire.EncodeExcerpt(&excerpt).MarshalVT()
		require.NoError(t, err)
		frame := stream.EncodeUpdate(plain)
		if frame.GetEncoding() == wire.Encoding_ENCODING_ZSTD_STREAM_START {
			startCount++
		}
		update, err := decoder.Decode(frame)
		require.NoError(t, err)
		decoded, err := update.MarshalVT()
		require.NoError(t, err)
		require.Equal(t, plain, decoded)
	}
	require.Equal(t, 2, startCount)
	require.Less(t, stream.GetTableSize(), 512<<10)
}
