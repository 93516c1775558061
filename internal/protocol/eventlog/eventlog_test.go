package eventlog

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func newTestEvent(id string, keys Scope) *Event {
	return &Event{ClientID: "tablet", ID: id, Type: "noted", Data: []byte(`{"n":1.0}`), ConflictKeys: keys}
}

// sync.proto gives these values to the authors of other clients.
func TestEncodingVector(t *testing.T) {
	record := NewRecord(&Event{ClientID: "c", ID: "e.1", Type: "t", Data: []byte(`{}`), ConflictKeys: Scope{"k"}})
	require.Equal(t, "\x01c\x03e.1\x01t\x02\x01k\x02{}", string(record.Bytes))
	// The published check values of CRC-32C and CRC-32.
	require.Equal(t, uint64(0xe3069283_cbf43926), StartCursor("123456789").Hash)
	require.Equal(t, Cursor{Seq: 1, Hash: StartCursor("s" + string(record.Bytes)).Hash}, StartCursor("s").Advance(record.Bytes, 1))
}

func TestRecordKeepsScopeKind(t *testing.T) {
	for _, keys := range []Scope{nil, {}, {"a", "b"}} {
		event := newTestEvent("e", keys)
		decoded, err := DecodeRecord(AppendRecord(nil, event))
		require.NoError(t, err)
		require.Equal(t, *event, decoded.Event)
	}
}

func TestDependsOn(t *testing.T) {
	scopes := []Scope{nil, {"a", "b"}, {"b"}, {"c"}, {}}
	expected := []string{"11111", "11100", "11100", "10010", "00000"}
	for row, later := range scopes {
		for column, earlier := range scopes {
			require.Equal(t, expected[row][column] == '1', later.DependsOn(earlier), "later %#v, earlier %#v", later, earlier)
			union := later.Union(earlier)
			require.True(t, union.Covers(later) && union.Covers(earlier))
		}
	}
}

func TestValidate(t *testing.T) {
	nest := func(depth int) []byte { return []byte(strings.Repeat("[", depth) + strings.Repeat("]", depth)) }
	quote := func(text string) []byte { return []byte(`"` + text + `"`) }
	for name, test := range map[string]struct {
		change   func(*Event)
		expected error
	}{
		"maximum size":       {func(e *Event) { e.Data = quote(strings.Repeat("x", MaxDataSize-2)) }, nil},
		"oversized":          {func(e *Event) { e.Data = quote(strings.Repeat("x", MaxDataSize-1)) }, ErrTooLarge},
		"maximum depth":      {func(e *Event) { e.Data = nest(MaxDataDepth) }, nil},
		"too deep":           {func(e *Event) { e.Data = nest(MaxDataDepth + 1) }, ErrTooLarge},
		"brackets in string": {func(e *Event) { e.Data = quote(`\"` + strings.Repeat("[", 100)) }, nil},
		"no data":            {func(e *Event) { e.Data = nil }, ErrInvalid},
		"malformed JSON":     {func(e *Event) { e.Data = []byte(`{"a":}`) }, ErrInvalid},
		"invalid UTF-8":      {func(e *Event) { e.Data = quote("\xff") }, ErrInvalid},
		"empty type":         {func(e *Event) { e.Type = "" }, ErrInvalid},
		"control character":  {func(e *Event) { e.ID = "a\nb" }, ErrInvalid},
		"long key":           {func(e *Event) { e.ConflictKeys = Scope{strings.Repeat("k", MaxNameSize+1)} }, ErrTooLarge},
		"too many keys":      {func(e *Event) { e.ConflictKeys = make(Scope, MaxKeyCount+1) }, ErrTooLarge},
	} {
		t.Run(name, func(t *testing.T) {
			event := newTestEvent("e", nil)
			test.change(event)
			require.ErrorIs(t, event.Validate(), test.expected)
		})
	}
}

func TestBlockSliceAndCorruption(t *testing.T) {
	start := StartCursor("store")
	first := AppendRecord(nil, newTestEvent("a", nil))
	block := NewBlock(start, AppendRecord(first, newTestEvent("b", nil)), 2).Compress()

	rest, err := block.SliceAfter(1)
	require.NoError(t, err)
	require.Equal(t, start.Advance(first, 1), rest.Start)
	records, err := rest.AppendRecords(nil, 0)
	require.NoError(t, err)
	require.Len(t, records, 1)
	require.Equal(t, "b", records[0].ID)
	require.Equal(t, uint64(2), records[0].Seq)

	_, err = block.SliceAfter(3)
	require.ErrorIs(t, err, ErrInvalid)
	block.End.Hash++
	_, err = block.Decompress()
	require.ErrorIs(t, err, ErrCorrupt)
}

func FuzzDecodeRecords(f *testing.F) {
	f.Add(AppendRecord(AppendRecord(nil, newTestEvent("a", nil)), newTestEvent("b", Scope{"k"})))
	f.Add([]byte("\x81\x00c\x01e\x01t\x00\x011"))
	f.Fuzz(func(t *testing.T, data []byte) {
		records, err := DecodeRecords(data)
		if err != nil {
			require.ErrorIs(t, err, ErrInvalid)
			return
		}
		var encoded []byte
		for _, record := range records {
			encoded = AppendRecord(encoded, &record.Event)
		}
		require.Equal(t, string(data), string(encoded), "an event must have one encoding")
	})
}

func FuzzParseCursor(f *testing.F) {
	f.Add(Cursor{Seq: 42, Hash: 7}.String())
	f.Add("42")
	f.Fuzz(func(t *testing.T, token string) {
		cursor, err := ParseCursor(token)
		if err != nil {
			require.ErrorIs(t, err, ErrInvalid)
			return
		}
		again, err := ParseCursor(cursor.String())
		require.NoError(t, err)
		require.Equal(t, cursor, again)
	})
}
