package eventlog

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func drawTopicRecords(random *rand.Rand, recordCount int) (records []Record) {
	topicShare := random.IntN(4)
	for index := range recordCount {
		event := Event{Seq: uint64(index + 1), ClientID: "c", ID: fmt.Sprint(index), Type: "t", Data: []byte("1"), ConflictKeys: Scope{}}
		for random.IntN(5) < topicShare && len(event.Topics) < MaxTopicCount {
			event.Topics = append(event.Topics, fmt.Sprint(random.IntN(4), "/", strings.Repeat("x", random.IntN(250))))
		}
		records = append(records, NewRecord(&event))
	}
	return records
}

// buildTopicBlock gives each event its Seq as its commit time.
func buildTopicBlock(start Cursor, records []Record) Block {
	var data []byte
	var metadata MetadataBuilder
	for _, record := range records {
		data = append(data, record.Bytes...)
		metadata.AddEvent(int64(record.Seq), record.Topics)
	}
	block := NewBlock(start, data, len(records))
	block.Metadata = metadata.Build()
	return block
}

func TestTopicsSurviveJoiningSlicingAndClamping(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 300 {
		records, start := drawTopicRecords(random, 2+random.IntN(30)), StartCursor("store")
		var parts []Block
		for part := range slices.Chunk(records, 1+random.IntN(6)) {
			parts = append(parts, buildTopicBlock(start, part).Compress())
			start = parts[len(parts)-1].End
		}
		block, err := JoinBlocks(nil, slices.Values(parts))
		require.NoError(t, err)
		require.Equal(t, buildTopicBlock(StartCursor("store"), records), block)

		startIndex := random.IntN(len(records))
		endIndex := startIndex + 1 + random.IntN(len(records)-startIndex)
		block, err = block.SliceAfter(uint64(startIndex))
		require.NoError(t, err)
		block, err = block.SliceUntil(uint64(endIndex))
		require.NoError(t, err)
		require.Equal(t, buildTopicBlock(block.Start, records[startIndex:endIndex]), block, "the encoding is canonical")

		block.Metadata = block.Metadata.ClampTimes(100, 200)
		actual, err := block.AppendRecords(nil, 0)
		require.NoError(t, err)
		require.Equal(t, records[startIndex:endIndex], actual)
		expectedSize := 0
		for _, record := range actual {
			expectedSize += record.GetSize()
		}
		require.Equal(t, expectedSize, block.GetSize())

		block.Metadata[random.IntN(len(block.Metadata))] ^= 1 << random.IntN(8)
		require.ErrorIs(t, block.Metadata.Verify(block.EventCount()), ErrCorrupt)
	}
}

func TestTopicsFollowEventsWithoutMetadata(t *testing.T) {
	var builder MetadataBuilder
	builder.Add(nil, 2)
	builder.AddRun(1, 5, AppendTopicList(nil, []string{"a"}))
	builder.AddRun(1, 5, nil)
	metadata := builder.Build()
	require.NoError(t, metadata.Verify(4))
	require.Equal(t, "\x00\x06\x00\x00\x01\x01a\x00", string(metadata[:8]))
	require.Equal(t, NewMetadata(1, 5), metadata.Slice(3, 4))
}

func TestMalformedTopicListsAreRefused(t *testing.T) {
	for name, lists := range map[string]string{
		"too few":         "\x01\x01a",
		"too many":        "\x01\x01a\x00\x00",
		"truncated":       "\x00\x01\x05a",
		"too many topics": "\x00\x11" + strings.Repeat("\x01a", 17),
	} {
		var builder MetadataBuilder
		builder.AddRun(2, 1, []byte(lists))
		require.ErrorIs(t, builder.Build().Verify(2), ErrCorrupt, name)
		require.ErrorIs(t, AttachTopics(make([]Record, 2), []byte(lists)), ErrCorrupt, name)
	}
}

func TestValidateChecksTopics(t *testing.T) {
	event := Event{ClientID: "c", ID: "1", Type: "t", Data: []byte("1"), Topics: []string{"a"}}
	require.ErrorContains(t, event.Validate(), "topics requires conflict_keys")
	event.ConflictKeys = Scope{}
	require.NoError(t, event.Validate())
	for expected, topics := range map[string][]string{"twice": {"a", "a"}, "topic is empty": {""}, "maximum 16": make([]string, 17)} {
		event.Topics = topics
		require.ErrorContains(t, event.Validate(), expected)
	}
}

func newTestSubscription(t *testing.T, names, prefixes, authors []string) *Subscription {
	subscription, err := NewSubscription(names, prefixes, authors)
	require.NoError(t, err)
	return subscription
}

func TestSubscriptionSelectsEveryDependencyOfAPermittedScope(t *testing.T) {
	subscription := newTestSubscription(t, []string{"job/1"}, []string{"crew/"}, []string{"own"})
	scopes := []Scope{nil, {}, {"job/1"}, {"job/10"}, {"crew/7"}, {"crew"}, {"job/1", "crew/7"}, {"job/2", "job/1"}}
	var permitted, selected []int
	for index, scope := range scopes {
		if subscription.Selects(&Event{ClientID: "other", ConflictKeys: scope}) {
			selected = append(selected, index)
		}
		if subscription.CheckScope(scope) != nil {
			continue
		}
		permitted = append(permitted, index)
		for _, earlier := range scopes {
			require.True(t, !scope.DependsOn(earlier) || subscription.Selects(&Event{ConflictKeys: earlier}))
		}
	}
	require.Equal(t, []int{1, 2, 4, 6}, permitted)
	require.Equal(t, []int{0, 2, 4, 6, 7}, selected)
	require.True(t, subscription.Selects(&Event{ClientID: "own", ConflictKeys: Scope{"job/2"}}))
	require.True(t, subscription.Selects(&Event{ConflictKeys: Scope{}, Topics: []string{"job/2", "crew/"}}))

	_, err := NewSubscription(nil, []string{""}, nil)
	require.ErrorIs(t, err, ErrInvalid)
}

func TestMaskedCursorNamesItsSubscription(t *testing.T) {
	position, first := StartCursor("store").Advance([]byte("record"), 1), newTestSubscription(t, []string{"a", "b"}, nil, nil)
	masked := first.MaskCursor(position)
	require.Equal(t, masked, newTestSubscription(t, []string{"b", "a", "b"}, nil, nil).MaskCursor(position))
	require.Equal(t, masked, first.RebindCursor(position, nil))
	for _, other := range []*Subscription{nil, newTestSubscription(t, nil, nil, nil), newTestSubscription(t, []string{"a"}, []string{"b"}, nil)} {
		require.NotEqual(t, masked, other.MaskCursor(position))
		require.Equal(t, masked, first.RebindCursor(other.MaskCursor(position), other))
	}
}

func TestExcerptsHoldExactlyTheSelectedEvents(t *testing.T) {
	random, subscription := rand.New(rand.NewPCG(5, 6)), newTestSubscription(t, nil, []string{"1/"}, nil)
	for range 200 {
		records := drawTopicRecords(random, 40)
		block := buildTopicBlock(StartCursor("store"), records)
		builder, position, actual := NewExcerptBuilder(subscription, block.Start), block.Start, []Record{}
		for position != block.End {
			rest, err := block.ResumeAt(position)
			require.NoError(t, err)
			position, err = builder.AddBlock(rest, 1+random.IntN(2000))
			require.NoError(t, err)
			excerpt := builder.Build(position)
			require.Equal(t, subscription.MaskCursor(rest.Start), excerpt.Start)
			decoded, err := excerpt.DecodeRecords()
			require.NoError(t, err)
			actual = append(actual, decoded...)
		}
		require.Equal(t, slices.DeleteFunc(records, func(record Record) bool { return !subscription.Selects(&record.Event) }), actual)
	}
}

func TestExcerptRefusesEventsBeyondItsEnd(t *testing.T) {
	record := NewRecord(&Event{ClientID: "c", ID: "1", Type: "t", Data: []byte("1")})
	for _, skipCounts := range [][]uint64{{2}, {math.MaxUint64}, {}, {0, 0}} {
		_, err := (&Excerpt{Start: Cursor{Seq: 5}, End: Cursor{Seq: 7}, SkipCounts: skipCounts, Records: record.Bytes}).DecodeRecords()
		require.ErrorIs(t, err, ErrCorrupt)
	}
}

// The vectors were computed from the specification, without this package.
func TestTopicVectors(t *testing.T) {
	var vectors struct {
		StoreID      string `json:"store_id"`
		Subscription struct{ Names, Prefixes, Authors []string }
		Events       []struct {
			Record string
			Topics []string
		}
		Expected map[string]string
	}
	data, err := os.ReadFile("../../../spec/topics-vectors.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &vectors))
	var records []Record
	for index, event := range vectors.Events {
		encoded, err := hex.DecodeString(event.Record)
		require.NoError(t, err)
		records = append(records, Record{Event{Seq: uint64(index + 1), Topics: event.Topics}, encoded})
	}
	subscription := newTestSubscription(t, vectors.Subscription.Names, vectors.Subscription.Prefixes, vectors.Subscription.Authors)
	block := buildTopicBlock(StartCursor(vectors.StoreID), records)
	builder := NewExcerptBuilder(subscription, block.Start)
	end, err := builder.AddBlock(block, math.MaxInt)
	require.NoError(t, err)
	excerpt := builder.Build(end)
	require.Equal(t, vectors.Expected, map[string]string{
		"digest": fmt.Sprintf("%016x", subscription.digest), "metadata": hex.EncodeToString(block.Metadata), "end_hash": fmt.Sprintf("%016x", end.Hash),
		"masked_start_hash": fmt.Sprintf("%016x", excerpt.Start.Hash), "masked_end_hash": fmt.Sprintf("%016x", excerpt.End.Hash),
		"skip_counts": strings.Trim(fmt.Sprint(excerpt.SkipCounts), "[]"), "topic_lists": hex.EncodeToString(excerpt.TopicLists),
		"delivery_hash": fmt.Sprintf("%016x", excerpt.ComputeHash()),
	})
}
