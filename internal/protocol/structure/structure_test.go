package structure_test

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/structure"
)

// edgePayloads lie on both sides of each rule for recognizing a value.
var edgePayloads = []string{
	``, `"`, `""`, `"\`, `"\\"`, `"\""`, `{"":""}`, `["","",""]`, `{ "a" : [ true , false , null ] }`, "\"a\x00b\"", "\xff\x00", `"größe 日本"`,
	`[0,-0,0.0,-0.0,00,01,1.,.5,-,-.5,1.50,-12.034,1e5,1.2.3,0.000001,+1]`,
	`[999999999999999,-999999999999999,1000000000000000,0.00000000000001,0.000000000000001,9007199254740993,51.507350912345678]`,
	`["2027-01-08T16:24:25.123Z","2027-01-08T16:24:25.000+01:00","0000-00-00","000000000000","20270108162425123456","12 34 56 78 90"]`,
	`["0f8fad5b-d9cb-469f-a165-70867728950e","0F8FAD5B-D9CB-469F-A165-70867728950E","0f8FAD5B-d9cb-469f-a165-70867728950e","job/0f8fad5b-d9cb-469f-a165-70867728950e"]`,
	`{"7c9e6679-7425-40de-944b-e07fc1f90ae7":1,"zzzzzzzz-zzzz-zzzz-zzzz-zzzzzzzzzzzz":2,"------------------------------------":3}`,
	`["a.1","a.01","a.0","a.",".1","a-999999999999999","a-1000000000000000"]`,
	`["deadbeef0123a","DEADBEEF0123AB","sha256:deadbeef0123ab45","aB3+x9/Qr7Zk1","aB3-x9_Qr7Zk1q","aB3+x9/Qr7Zk1qw=","aB3+x9/Qr7Zk1q==","================"]`,
	`"` + strings.Repeat("aB3+", 50) + `"`, `{"` + strings.Repeat("key ", 50) + `":1}`,
}

type generator struct {
	*rand.Rand
	authorCount int
	counters    map[int]int
}

func newGenerator(seed uint64, authorCount int) generator {
	return generator{rand.New(rand.NewPCG(seed, 0)), authorCount, map[int]int{}}
}

func formatUUID(seed uint64) string {
	random := rand.New(rand.NewPCG(seed, 1))
	digits := fmt.Sprintf("%016x%016x", random.Uint64(), random.Uint64())
	return strings.Join([]string{digits[:8], digits[8:12], digits[12:16], digits[16:20], digits[20:]}, "-")
}

func (g generator) appendRecord(records []byte, payload string) []byte {
	author := g.IntN(g.authorCount)
	g.counters[author]++
	scopes := []eventlog.Scope{nil, {}, {fmt.Sprint("job/", g.IntN(500))}, {"", "b"}}
	return eventlog.AppendRecord(records, &eventlog.Event{
		ClientID: fmt.Sprint("device-", author), ID: fmt.Sprintf("p%d.%d", author, g.counters[author]), Type: []string{"moved", "noted", ""}[g.IntN(3)],
		ConflictKeys: scopes[g.IntN(len(scopes))], Data: []byte(strings.ReplaceAll(payload, "AUTHOR", fmt.Sprint("device-", author))),
	})
}

func (g generator) generateTypicalRecords(recordCount int) (records []byte) {
	for index := range recordCount {
		records = g.appendRecord(records, fmt.Sprintf(`{"by":"AUTHOR","id":%q,"job":%q,"time_ms":%d,"latitude":%.6f,"is_done":%t}`,
			formatUUID(g.Uint64()), formatUUID(g.Uint64N(40)), 1_800_000_000_000+10*index+g.IntN(50), 51+g.Float64(), g.IntN(2) == 0))
	}
	return records
}

func (g generator) generateEdgeRecords() (records []byte) {
	for _, payload := range edgePayloads {
		records = g.appendRecord(records, payload)
	}
	return records
}

// generateDiverseRecords fills every table, by count or with isLarge by size.
func (g generator) generateDiverseRecords(recordCount int, isLarge bool) (records []byte) {
	padding := ""
	if isLarge {
		padding = strings.Repeat(" ", 100)
	}
	for range recordCount {
		payload := fmt.Sprintf(`{"k%d%s":%s`, g.IntN(5000), padding, edgePayloads[g.IntN(len(edgePayloads))])
		for range 12 {
			payload += fmt.Sprintf(`,"%s%s"`, base64.RawURLEncoding.EncodeToString(binary.AppendUvarint(nil, g.Uint64N(400_000))), padding)
		}
		records = g.appendRecord(records, payload)
	}
	return records
}

func encodeRecords(encoder *structure.Encoder, records []byte) []byte {
	encoder.AddRecords(records)
	return slices.Clone(encoder.Finish().Data)
}

func checkRoundTrip(t *testing.T, encoder *structure.Encoder, decoder *structure.Decoder, records []byte) (messageSize int) {
	encoder.AddBytes([]byte("head"))
	encoder.AddRecords(records)
	message := encoder.Finish()
	require.True(t, bytes.Equal(message.Data, slices.Concat(message.Parts[:]...)))
	decoded, err := decoder.Decode(message.Data, len("head")+len(records))
	require.NoError(t, err)
	require.Equal(t, "head"+string(records), string(decoded))
	return len(message.Data)
}

func TestLaterMessagesApproachTheEntropy(t *testing.T) {
	g, encoder, decoder := newGenerator(1, 20), structure.NewEncoder(), structure.NewDecoder()
	checkRoundTrip(t, encoder, decoder, g.generateTypicalRecords(1000))
	// A record has 200 bytes, and the entropy of its ID alone is 16.
	require.Less(t, checkRoundTrip(t, encoder, decoder, g.generateTypicalRecords(1000)), 32*1000)
}

func TestFullTablesKeepTheBytesAndBoundTheMemory(t *testing.T) {
	for _, isLarge := range []bool{false, true} {
		g, encoder, decoder := newGenerator(2, 20_000), structure.NewEncoder(), structure.NewDecoder()
		for range 80 {
			checkRoundTrip(t, encoder, decoder, g.generateDiverseRecords(100, isLarge))
		}
		require.True(t, encoder.IsFull())
		require.Less(t, encoder.GetSize(), 6<<20)
		checkRoundTrip(t, encoder, decoder, g.generateEdgeRecords())

		encoder.Reset()
		decoder.Reset()
		require.False(t, encoder.IsFull())
		checkRoundTrip(t, encoder, decoder, g.generateEdgeRecords())
	}
}

func TestUnstructuredInputCostsFewBytes(t *testing.T) {
	input := bytes.Repeat([]byte{0xff}, 100_000)
	require.Less(t, checkRoundTrip(t, structure.NewEncoder(), structure.NewDecoder(), input), len(input)+24)
}

func FuzzRoundTrip(f *testing.F) {
	for index, payload := range edgePayloads {
		f.Add([]byte(payload), newGenerator(uint64(index), 2).generateTypicalRecords(2)[index%3:])
	}
	f.Fuzz(func(t *testing.T, payload, records []byte) {
		encoder, decoder := structure.NewEncoder(), structure.NewDecoder()
		name := string(payload)
		record := eventlog.AppendRecord(nil, &eventlog.Event{ClientID: "a", ID: name, Type: name, ConflictKeys: []string{name}, Data: payload})
		for _, input := range [][]byte{record, records, record, records} {
			checkRoundTrip(t, encoder, decoder, input)
		}
	})
}

func FuzzDecode(f *testing.F) {
	for index, payload := range edgePayloads {
		g := newGenerator(uint64(index), 2)
		records := g.appendRecord(g.appendRecord(g.generateTypicalRecords(index%3), payload), payload)
		f.Add(encodeRecords(structure.NewEncoder(), records), uint16(len(records)))
	}
	f.Fuzz(func(t *testing.T, message []byte, plainSize uint16) {
		// The second pass starts from the state that the first left.
		decoder := structure.NewDecoder()
		for range 2 {
			plain, err := decoder.Decode(message, int(plainSize))
			if err != nil {
				require.ErrorIs(t, err, structure.ErrMalformed)
				return
			}
			require.Len(t, plain, int(plainSize))
		}
	})
}
