package blockstream

import (
	"fmt"
	"slices"
	"sort"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// testLog consists of atomic commits of commitEventCount events, by alternating clients.
type testLog struct {
	blocks  []eventlog.Block
	cursors []eventlog.Cursor
}

const commitEventCount = 7

var getTestLog = sync.OnceValue(func() *testLog {
	log := &testLog{cursors: []eventlog.Cursor{eventlog.StartCursor("store")}}
	for blockIndex := range 75 {
		start, paddingSize, eventCount := log.cursors[len(log.cursors)-1], 0, 100*commitEventCount
		// One block exceeds the input of a stream, and in another each event does.
		switch blockIndex {
		case 30:
			paddingSize = 1000
		case 50:
			paddingSize, eventCount = wire.MaxStreamBlockSize, commitEventCount
		}
		var records []byte
		for range eventCount {
			index, offset := len(log.cursors)-1, len(records)
			records = eventlog.AppendRecord(records, &eventlog.Event{
				ClientID: fmt.Sprint("client", index/commitEventCount%3), ID: fmt.Sprint("id.", index), Type: "type",
				Data: fmt.Appendf(nil, `[%d,"%s"]`, index*index%9973, strings.Repeat(" ", paddingSize)),
			})
			log.cursors = append(log.cursors, log.cursors[index].Advance(records[offset:], 1))
		}
		log.blocks = append(log.blocks, eventlog.NewBlock(start, records, eventCount))
	}
	return log
})

func (l *testLog) getHeadSeq() uint64 { return uint64(len(l.cursors) - 1) }

func (l *testLog) readAfter(seq uint64) eventlog.Block {
	return l.blocks[sort.Search(len(l.blocks), func(index int) bool { return l.blocks[index].End.Seq > seq })]
}

type testReader struct {
	*Reader
	decoder wire.FrameDecoder
	seq     uint64
	target  *Range
}

type testNode struct {
	t       require.TestingT
	log     *testLog
	cache   *Cache
	encoder *wire.FrameStream
	now     time.Time

	cacheSize, encodedCount, receivedCount, storedCount int
}

func newTestNode(t require.TestingT) *testNode {
	n := &testNode{t: t, log: getTestLog(), encoder: wire.NewFrameStream(), now: time.Unix(1e9, 0)}
	n.encoder.Reset(true)
	n.cache = NewCache(func(size int) { n.cacheSize = size })
	n.cache.Resize(64 << 20)
	return n
}

func (n *testNode) encode(target Range, maxBlockCount int) *Stream {
	builder := NewBuilder(target, n.encoder)
	for ; !builder.IsComplete() && maxBlockCount > 0; maxBlockCount-- {
		require.NoError(n.t, builder.AddBlock(n.log.readAfter(builder.GetSeq())))
	}
	n.encodedCount += int(builder.GetSeq() - target.StartSeq)
	return builder.Finish()
}

// advance takes one step of a catch-up. An encoding fails after maxBlockCount blocks.
func (n *testNode) advance(r *testReader, maxSize, maxBlockCount int) {
	switch {
	case r.target != nil:
		r.FinishEncoding(n.encode(*r.target, maxBlockCount))
		r.target = nil
	case r.IsInStream():
		n.receiveEnvelope(r, maxSize)
		return
	default:
		step := r.Plan(n.now, r.seq, n.log.getHeadSeq(), true)
		if r.target = step.Target; step != (Step{}) {
			return
		}
	}
	if !r.Join(r.seq) {
		block := n.log.readAfter(r.seq)
		r.seq, n.storedCount = block.End.Seq, n.storedCount+block.EventCount()
	}
}

func (n *testNode) receiveEnvelope(r *testReader, maxSize int) {
	data, end := r.Next(r.seq, maxSize)
	if data == nil {
		return
	}
	require.Greater(n.t, end.Seq, r.seq, "every envelope has a new event")
	var envelope wire.ServerEnvelope
	require.NoError(n.t, envelope.UnmarshalVT(data))
	for _, message := range envelope.GetMessages() {
		block, err := r.decoder.DecodeBlock(message.GetBlock())
		require.NoError(n.t, err)
		block, err = block.Decompress()
		require.NoError(n.t, err)
		require.Equal(n.t, [2]eventlog.Cursor{n.log.cursors[block.Start.Seq], n.log.cursors[block.End.Seq]}, [2]eventlog.Cursor{block.Start, block.End})
		require.LessOrEqual(n.t, block.Start.Seq, r.seq)
		require.True(n.t, block.End.Seq%commitEventCount == 0 || message.GetBlock().GetIsPartial(), "block ends inside a commit at seq %d", block.End.Seq)
		r.seq, n.receivedCount = max(r.seq, block.End.Seq), n.receivedCount+block.EventCount()
	}
	require.Equal(n.t, n.log.cursors[r.seq], end)
}

// finish advances the readers in turn until all are at the head.
func (n *testNode) finish(readers []*testReader) {
	for len(readers) > 0 {
		readers = slices.DeleteFunc(readers, func(r *testReader) bool {
			if r.seq == n.log.getHeadSeq() {
				r.Close()
				return true
			}
			n.advance(r, 0, len(n.log.blocks))
			return false
		})
	}
	require.Zero(n.t, n.cacheSize)
	require.Empty(n.t, n.cache.logs)
}

func TestReadersGetWholeCommitsDespiteEvictionsAndFailedEncodings(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n := newTestNode(t)
		var readers []*testReader
		for _, seq := range rapid.SliceOfN(rapid.Uint64Range(0, n.log.getHeadSeq()-1), 1, 2*minCrowdSize).Draw(t, "seqs") {
			readers = append(readers, &testReader{Reader: n.cache.NewReader("store"), seq: seq})
		}
		for range 30 {
			r := rapid.SampledFrom(readers).Draw(t, "reader")
			if r.seq < n.log.getHeadSeq() {
				n.advance(r, rapid.IntRange(0, 8<<10).Draw(t, "maxSize"), rapid.IntRange(0, 3).Draw(t, "maxBlockCount"))
			}
			n.now = n.now.Add(unalignedInterval / 4)
			if rapid.IntRange(0, 15).Draw(t, "eviction") == 7 {
				n.cache.Resize(n.cacheSize / 2)
				n.cache.Resize(64 << 20)
			}
		}
	})
}

func TestCrowdEncodesEachEventOnce(t *testing.T) {
	const readerCount = 2 * minCrowdSize
	n := newTestNode(t)
	var readers []*testReader
	missingCount := 0
	for index := range uint64(readerCount) {
		seq := index * 7919 % (2 * alignment)
		readers, missingCount = append(readers, &testReader{Reader: n.cache.NewReader("store"), seq: seq}), missingCount+int(n.log.getHeadSeq()-seq)
	}
	n.finish(readers)
	require.EqualValues(t, n.log.getHeadSeq(), n.encodedCount)
	require.Less(t, n.receivedCount+2*n.storedCount, missingCount+readerCount*alignment/3, "a stored event counts twice")
}

func TestLoneReaderGetsOnlyItsOwnEvents(t *testing.T) {
	const seq = alignment - 1000
	n := newTestNode(t)
	n.finish([]*testReader{{Reader: n.cache.NewReader("store"), seq: seq}})
	expectedCount := int(n.log.getHeadSeq() - seq)
	require.Equal(t, []int{expectedCount, expectedCount, 0}, []int{n.encodedCount, n.receivedCount, n.storedCount})
}

func TestReaderStopsEncodingAfterAnEviction(t *testing.T) {
	n := newTestNode(t)
	r := &testReader{Reader: n.cache.NewReader("store")}
	for r.seq == 0 {
		n.advance(r, 0, len(n.log.blocks))
	}
	n.cache.Resize(0)
	n.cache.Resize(64 << 20)
	n.finish([]*testReader{r})
	require.Equal(t, alignment, n.encodedCount)
}

func TestExportedStreamServesAnotherNode(t *testing.T) {
	owner, other, target := newTestNode(t), newTestNode(t), Range{alignment, 2 * alignment}
	_, _, isAccepted := owner.cache.Export("store", target)
	require.False(t, isAccepted, "the log has no reader")
	defer owner.cache.NewReader("store").Close()
	_, _, isAccepted = owner.cache.Export("store", Range{1, alignment})
	require.False(t, isAccepted, "the range is not aligned")

	_, encoder, _ := owner.cache.Export("store", target)
	envelope, secondEncoder, isAccepted := owner.cache.Export("store", target)
	require.True(t, envelope == nil && secondEncoder == nil && isAccepted)
	encoder.SetRemote(true)
	_, _, isAccepted = owner.cache.Export("store", target)
	require.False(t, isAccepted, "the owner itself waits for another node")
	encoder.FinishEncoding(owner.encode(target, len(owner.log.blocks)))
	encoder.Close()
	envelope, _, _ = owner.cache.Export("store", target)

	for _, invalid := range [][]byte{nil, envelope[:len(envelope)-1], envelope[1:], slices.Concat(envelope, envelope)} {
		_, _, err := ParseStream(invalid, target.StartSeq)
		require.ErrorIs(t, err, eventlog.ErrCorrupt)
	}
	stream, end, err := ParseStream(envelope, target.StartSeq)
	require.NoError(t, err)
	require.Equal(t, owner.log.cursors[target.EndSeq], end)
	r := &testReader{Reader: other.cache.NewReader("store"), seq: target.StartSeq}
	require.Equal(t, &target, r.Plan(other.now, r.seq, other.log.getHeadSeq(), true).Target)
	r.FinishEncoding(stream)
	other.finish([]*testReader{r})
	require.EqualValues(t, other.log.getHeadSeq()-target.EndSeq, other.encodedCount)
}

func TestLaggingReadersOfGrowingLogShareEncodings(t *testing.T) {
	for readerCount, isNodeBusy := range map[int]bool{maxUnalignedReaderCount: true, minCrowdSize - 1: false} {
		n, whole := newTestNode(t), getTestLog()
		const startSeq, blockEventCount = 2 * 100 * commitEventCount, 100 * commitEventCount
		var readers []*testReader
		for index := range readerCount {
			readers = append(readers, &testReader{Reader: n.cache.NewReader("store"), seq: uint64(startSeq - index*commitEventCount)})
			readers[index].SetNodeBusy(isNodeBusy)
		}
		// Each reader reaches the head at another time, and is behind it again when it next plans.
		for blockCount := 3; blockCount < 30; blockCount++ {
			n.log = &testLog{whole.blocks[:blockCount], whole.cursors[:blockCount*blockEventCount+1]}
			n.now = n.now.Add(unalignedInterval)
			for index := blockCount % 4; index < readerCount; index += 4 {
				for readers[index].seq < n.log.getHeadSeq() {
					n.advance(readers[index], 0, blockCount)
				}
			}
		}
		require.Less(t, n.encodedCount, int(n.log.getHeadSeq())*5/4, "%d readers", readerCount)
		require.Less(t, n.storedCount, n.receivedCount/4, "%d readers", readerCount)
		n.finish(readers)
	}
}

func TestBusyNodeGivesTheFirstLongBacklogAnAlignedStream(t *testing.T) {
	n := newTestNode(t)
	r := n.cache.NewReader("store")
	r.SetNodeBusy(true)
	require.Equal(t, &Range{0, alignment}, r.Plan(n.now, 1000, n.log.getHeadSeq(), true).Target)
}
