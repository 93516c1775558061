package structure_test

import (
	"encoding/binary"
	"encoding/json"
	"flag"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/structure"
)

const vectorsPath = "../../../spec/encoding-vectors.json"

var shouldAddVectors = flag.Bool("add-vectors", false, "add missing vectors to "+vectorsPath+"; existing ones define the format and never change")

// vector is a sequence of messages for one decoder. The TypeScript SDK runs them too.
type vector struct {
	Name     string          `json:"name"`
	Messages []vectorMessage `json:"messages"`
}

type vectorMessage struct {
	Data      []byte `json:"data"`
	PlainSize int    `json:"plain_size"`
	// Plain is nil if the message is malformed.
	Plain []byte `json:"plain"`
}

func newValidVector(name string, inputs ...[]byte) vector {
	v, encoder := vector{Name: name}, structure.NewEncoder()
	for _, input := range inputs {
		v.Messages = append(v.Messages, vectorMessage{encodeRecords(encoder, input), len(input), input})
	}
	return v
}

// newTemplateVector has one item with a new template.
func newTemplateVector(name string, plainSize int, plain []byte, template, text string, operands ...byte) vector {
	var data []byte
	for _, section := range []string{string(rune(len(template))) + template, text, "\x01" + string(operands)} {
		data = append(append(data, byte(len(section))), section...)
	}
	return vector{name, []vectorMessage{{data, plainSize, plain}}}
}

func generateVectors() []vector {
	g := newGenerator(3, 30)
	const bytesTemplate, numberTemplate = "\x05\x00\x00", "\x0a\x00\x00"
	return []vector{
		newValidVector("empty", []byte{}),
		newValidVector("typical events", g.generateTypicalRecords(50), g.generateTypicalRecords(20)),
		newValidVector("edge cases", g.generateEdgeRecords(), g.generateEdgeRecords()),
		newValidVector("incomplete record", g.generateTypicalRecords(2)[:250]),
		newTemplateVector("bytes", 2, []byte("ab"), bytesTemplate, "ab", 2),
		newTemplateVector("largest number", 15, []byte("999999999999999"), numberTemplate, "", binary.AppendVarint(nil, 1e15-1)...),
		newTemplateVector("number out of range", 16, nil, numberTemplate, "", binary.AppendVarint(nil, 1e15)...),
		newTemplateVector("operand of 9 bytes", 1, nil, numberTemplate, "", 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0),
		newTemplateVector("missing operand", 1, nil, numberTemplate, ""),
		newTemplateVector("output above plain_size", 1, nil, bytesTemplate, "ab", 2),
		newTemplateVector("output below plain_size", 3, nil, bytesTemplate, "ab", 2),
		newTemplateVector("unused text", 1, nil, bytesTemplate, "ab", 1),
		newTemplateVector("instruction without output", 2, nil, bytesTemplate+bytesTemplate, "ab", 0, 2),
		newTemplateVector("incomplete instruction", 2, nil, "\x05\x00", "ab", 2),
		newTemplateVector("unterminated text", 2, nil, "\x06\x00\x00", "ab"),
		newTemplateVector("unknown opcode", 1, nil, "\x0e\x00\x00", ""),
		newTemplateVector("unknown field", 2, nil, "\x05\x01\x00", "ab", 2),
		newTemplateVector("unknown author", 1, nil, "\x03\x00\x00", "", 0),
		newTemplateVector("unknown value", 0, nil, "\x07\x00\x00", ""),
		newTemplateVector("unknown packing", 0, nil, "\x06\x00\x07", "", 0),
		newTemplateVector("unknown pattern", 1, nil, "\x0a\x00\x11", "", 1),
		newTemplateVector("unknown template", 2, nil, bytesTemplate, "ab", 2, 3),
	}
}

func TestVectors(t *testing.T) {
	text, err := os.ReadFile(vectorsPath)
	require.NoError(t, err)
	var vectors []vector
	require.NoError(t, json.Unmarshal(text, &vectors))
	for _, generated := range generateVectors() {
		if !slices.ContainsFunc(vectors, func(v vector) bool { return v.Name == generated.Name }) {
			require.True(t, *shouldAddVectors, "vector %q is missing: run with -add-vectors", generated.Name)
			vectors = append(vectors, generated)
			text, err = json.MarshalIndent(vectors, "", "  ")
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(vectorsPath, append(text, '\n'), 0o600))
		}
	}
	for _, v := range vectors {
		decoder := structure.NewDecoder()
		for _, message := range v.Messages {
			plain, err := decoder.Decode(message.Data, message.PlainSize)
			require.Equal(t, message.Plain == nil, err != nil, "%s: %v", v.Name, err)
			require.Equal(t, message.Plain, plain, v.Name)
		}
	}
}

var randomVectorsPath = flag.String("random-vectors", "", "write vectors with full tables and with mutations to this file, for the TypeScript decoder")

// TestMutatedMessages is also the first half of the differential test in spec/encoding.md.
func TestMutatedMessages(t *testing.T) {
	g := newGenerator(4, 20_000)
	var vectors []vector
	const mutationCount = 5000
	validCount := 0
	for index := range mutationCount {
		v := newValidVector("mutation", g.appendRecord(g.generateTypicalRecords(2), edgePayloads[index%len(edgePayloads)]))
		message := &v.Messages[0]
		message.Data[g.IntN(len(message.Data))] = byte(g.IntN(2 << g.IntN(8)))
		var err error
		if message.Plain, err = structure.Decode(message.Data, message.PlainSize); err == nil {
			validCount++
		}
		vectors = append(vectors, v)
	}
	require.InDelta(t, mutationCount/2, validCount, mutationCount*0.4, "both outcomes must be common")
	if *randomVectorsPath != "" {
		for _, isLarge := range []bool{false, true} {
			vectors = append(vectors, newValidVector("full tables", g.generateDiverseRecords(8000, isLarge), g.generateDiverseRecords(2000, isLarge)))
		}
		text, err := json.Marshal(vectors)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(*randomVectorsPath, text, 0o600))
	}
}
