package interop

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/eventlog"
)

// zstdCase is one line of the input of test/interop/zstd.js.
type zstdCase struct {
	name     string
	plain    []byte
	IsStream bool        `json:"isStream"`
	Chunks   []zstdChunk `json:"chunks"`
}

type zstdChunk struct {
	Data      []byte `json:"data"`
	PlainSize int    `json:"plainSize"`
}

func newFrameCase(name string, data, plain []byte) zstdCase {
	return zstdCase{name: name, plain: plain, Chunks: []zstdChunk{{data, len(plain)}}}
}

func (c *zstdCase) hashPlain() string { return fmt.Sprintf("%x", sha256.Sum256(c.plain)) }

// decodeInTypeScript returns the SHA-256 of each case's output, or its error code.
func decodeInTypeScript(t *testing.T, cases []zstdCase) []string {
	requireTypeScriptSDK(t)
	var input bytes.Buffer
	for _, current := range cases {
		require.NoError(t, json.NewEncoder(&input).Encode(current))
	}
	command := exec.CommandContext(t.Context(), "node", filepath.Join(packageDirectory, "test/interop/zstd.js"))
	command.Stdin, command.Stderr = &input, os.Stderr
	output, err := command.Output()
	require.NoError(t, err)
	results := strings.Fields(string(output))
	require.Len(t, results, len(cases))
	return results
}

func requireDecoded(t *testing.T, cases []zstdCase) {
	for index, result := range decodeInTypeScript(t, cases) {
		require.Equal(t, cases[index].hashPlain(), result, cases[index].name)
	}
}

// generatePlain mixes literals from a skewed alphabet, runs and copies of earlier parts.
func generatePlain(random *rand.Rand, size int) (plain []byte) {
	alphabetSize, maxLength := 1+random.IntN(1<<random.IntN(9)), 1<<random.IntN(18)
	for len(plain) < size {
		length, distance := random.IntN(1+random.IntN(maxLength))+1, 1+random.IntN(1<<random.IntN(21))
		for isCopy := distance <= len(plain) && random.IntN(2) == 0; length > 0; length-- {
			if isCopy {
				plain = append(plain, plain[len(plain)-distance])
			} else {
				plain = append(plain, byte(random.IntN(1+random.IntN(alphabetSize))))
			}
		}
	}
	return plain[:size]
}

// The Go library's module holds the output of the reference's decodecorpus, which uses every feature of the format.
func TestTypeScriptDecodesZstdCorpus(t *testing.T) {
	directory, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/klauspost/compress").Output()
	require.NoError(t, err)
	var cases []zstdCase
	for _, archiveName := range []string{"decoder.zip", "good.zip", "benchdecoder.zip"} {
		archive, err := zip.OpenReader(filepath.Join(strings.TrimSpace(string(directory)), "zstd/testdata", archiveName))
		require.NoError(t, err)
		defer archive.Close()
		names, err := fs.Glob(archive, "*.zst")
		require.NoError(t, err)
		require.NotEmpty(t, names)
		for _, name := range names {
			data, err := fs.ReadFile(archive, name)
			require.NoError(t, err)
			plain, err := zstd.DecodeTo(nil, data)
			require.NoError(t, err)
			cases = append(cases, newFrameCase(name, data, plain))
		}
	}
	requireDecoded(t, cases)
}

func TestTypeScriptDecodesFramesAndStreams(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var cases []zstdCase
	for index := range 200 {
		plain := generatePlain(random, 1+random.IntN(1<<random.IntN(21)))
		stream := zstdCase{name: fmt.Sprint("stream ", index), plain: plain, IsStream: true}
		var buffer bytes.Buffer
		encoder, err := zstd.NewWriter(&buffer, zstd.WithEncoderLevel(zstd.EncoderLevel(1+index%4)),
			zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(zstd.MinWindowSize<<random.IntN(11)))
		require.NoError(t, err)
		for chunk := range slices.Chunk(plain, 1+len(plain)>>random.IntN(10)) {
			_, err := encoder.Write(chunk)
			require.NoError(t, err)
			require.NoError(t, encoder.Flush())
			stream.Chunks = append(stream.Chunks, zstdChunk{bytes.Clone(buffer.Next(buffer.Len())), len(chunk)})
		}
		cases = append(cases, stream, newFrameCase(fmt.Sprint("frame ", index), eventlog.Compress(plain), plain))
	}
	requireDecoded(t, cases)
}

func TestTypeScriptSurvivesDamagedZstd(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var cases []zstdCase
	for index := range 5000 {
		plain := generatePlain(random, 1+random.IntN(4000))
		data := eventlog.Compress(plain)
		switch index % 4 {
		case 0:
			data = data[:random.IntN(len(data))]
		case 1:
			plain = make([]byte, len(plain)+2*random.IntN(2)-1)
		default:
			data[random.IntN(1+random.IntN(len(data)))] ^= 1 << random.IntN(8)
		}
		cases = append(cases, newFrameCase(fmt.Sprint("case ", index), data, plain))
	}
	for index, result := range decodeInTypeScript(t, cases) {
		current := &cases[index]
		// Without a checksum, a flipped bit may be valid data. Then both decoders must agree.
		if plain, err := eventlog.Decompress(current.Chunks[0].Data, len(current.plain)); err == nil && result != "corrupt" {
			current.plain = plain
			require.Equal(t, current.hashPlain(), result, current.name)
		} else if index%4 < 2 {
			require.Equal(t, "corrupt", result, current.name)
		} else {
			require.Regexp(t, "^(corrupt|[0-9a-f]{64})$", result, current.name)
		}
	}
}
