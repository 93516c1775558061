package jsonlines

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func readEvents(ctx context.Context, source io.Reader) (events []eventlog.Event, err error) {
	for line, err := range Read(ctx, source, Defaults{}) {
		if err != nil {
			return events, err
		}
		events = append(events, line.Event)
	}
	return events, nil
}

// generateFile returns events that fill several chunks.
func generateFile() (events []eventlog.Event, text string) {
	var lines []byte
	for index := range 4000 {
		data := fmt.Appendf(nil, "{\"é😀\":\r\n %q}", strings.Repeat("x", index%200))
		events = append(events, eventlog.Event{Seq: uint64(index + 1), ClientID: "c", ID: fmt.Sprint(index), Type: "t", Data: data})
		lines = AppendLine(lines, &events[index], 0, nil)
	}
	return events, string(lines)
}

func TestReadAcceptsFilesAsSaved(t *testing.T) {
	expected, text := generateFile()
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	require.NoError(t, err)
	for name, variant := range map[string]string{
		"clean":              text,
		"CRLF":               strings.ReplaceAll(text, "\n", "\r\n"),
		"blank lines":        "\n" + strings.ReplaceAll(text, "\n", " \n\t\n"),
		"byte order marks":   "\uFEFF" + strings.Replace(text, "\n", "\n\uFEFF", 1),
		"UTF-16":             utf16Text,
		"no last line break": strings.TrimSuffix(text, "\n"),
	} {
		events, err := readEvents(t.Context(), strings.NewReader(variant))
		require.NoError(t, err, name)
		require.Equal(t, expected, events, name)
	}
}

func TestReadNamesTheBadLine(t *testing.T) {
	expected, text := generateFile()
	for line, message := range map[string]string{
		"{}\r{}":                         "separated by CR",
		`[`:                              "expected one complete JSON object on each line",
		`{"id":"a","type":"t","da`:       "expected one complete JSON object on each line",
		`{"id":"a","type":"t","data":1}`: "client_id is empty",
		`{"client_id":"c","id":"a","type":"t","payload":1}`:                   `unknown field "payload"`,
		"{\"client_id\":\"c\",\"id\":\"a\",\"type\":\"t\",\"data\":\"\xe9\"}": "not UTF-8",
		strings.Repeat("x", apiwire.MaxLineSize+1):                            "has more than",
	} {
		events, err := readEvents(t.Context(), strings.NewReader(text+"\r\n"+line+"\n"+text))
		assert.ErrorContains(t, err, fmt.Sprintf("line %d", len(expected)+2))
		assert.ErrorContains(t, err, message)
		assert.Len(t, events, len(expected))
	}
}

func TestReadReportsSourceErrors(t *testing.T) {
	_, text := generateFile()
	failure := errors.New("disk failure")
	_, err := readEvents(t.Context(), io.MultiReader(strings.NewReader(text[:len(text)-20]), iotest.ErrReader(failure)))
	require.ErrorIs(t, err, failure)

	blockedSource, writer := io.Pipe()
	defer writer.Close()
	ctx, cancel := context.WithCancel(t.Context())
	go cancel()
	_, err = readEvents(ctx, blockedSource)
	require.ErrorIs(t, err, context.Canceled)
}

func TestCheckUniqueIDs(t *testing.T) {
	_, text := generateFile()
	check := func(text string) error {
		return CheckUniqueIDs(func(yield func(*Line, error) bool) { Read(t.Context(), strings.NewReader(text), Defaults{})(yield) })
	}
	require.NoError(t, check(text+`{"client_id":"other","id":"7","type":"t","data":1}`))
	require.ErrorContains(t, check(text+`{"client_id":"c","id":"7","type":"t","data":1}`), `line 4001: event "7" of client "c" is also on line 8`)
}

func FuzzRead(f *testing.F) {
	f.Add([]byte("\uFEFF{\"seq\":1,\"client_id\":\"c\",\"id\":\"a\",\"type\":\"t\",\"data_text\":\"[\\r\\n]\",\"conflict_keys\":[]}\r\n\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		events, _ := readEvents(t.Context(), bytes.NewReader(text))
		var written []byte
		for index := range events {
			written = AppendLine(written, &events[index], 0, nil)
		}
		reread, err := readEvents(t.Context(), bytes.NewReader(written))
		require.NoError(t, err)
		require.Equal(t, events, reread)
	})
}

// writeExport leaves a file whose checkpoint is at seq 2.
func writeExport(t *testing.T) (path string) {
	path = filepath.Join(t.TempDir(), "export.jsonl")
	file, err := OpenExportFile(path, "store", false)
	require.NoError(t, err)
	require.NoError(t, file.Start(eventlog.SignedCursor{}))
	require.NoError(t, file.WriteLines([]byte("1\n2\n"), eventlog.SignedCursor{Cursor: eventlog.Cursor{Seq: 2}}))
	_, err = OpenExportFile(path, "store", true)
	require.ErrorContains(t, err, "another export")
	require.NoError(t, file.Close())
	return path
}

func TestExportFileDiscardsBytesBeyondItsCheckpoint(t *testing.T) {
	path := writeExport(t)
	// A crash leaves the checkpoint of a running export.
	file, err := OpenExportFile(path, "store", false)
	require.NoError(t, err)
	require.NoError(t, file.Start(eventlog.SignedCursor{Cursor: eventlog.Cursor{Seq: 2}}))
	running, err := os.ReadFile(path + CheckpointSuffix)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	require.NoError(t, os.WriteFile(path+CheckpointSuffix, running, 0o600))
	require.NoError(t, os.WriteFile(path, []byte("1\n2\n3\n\x00\x00partial"), 0o600))
	file, err = OpenExportFile(path, "store", false)
	require.NoError(t, err)
	cursor, isResumed := file.GetResumeCursor()
	require.True(t, isResumed)
	require.Equal(t, eventlog.SignedCursor{Cursor: eventlog.Cursor{Seq: 2}}, cursor)
	require.NoError(t, file.Start(cursor))
	require.NoError(t, file.WriteLines([]byte("3\n"), eventlog.SignedCursor{Cursor: eventlog.Cursor{Seq: 3}}))
	require.NoError(t, file.Close())
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	assert.Equal(t, "1\n2\n3\n", string(content))
}

func TestExportFileRefusesForeignFiles(t *testing.T) {
	for expected, damage := range map[string]func(path string) error{
		"no version 1 .checkpoint file": func(path string) error { return os.Remove(path + CheckpointSuffix) },
		"it has 2 bytes":                func(path string) error { return os.Truncate(path, 2) },
		"modified":                      func(path string) error { return os.WriteFile(path, []byte("1\n9\n"), 0o600) },
		"it has 9 bytes":                func(path string) error { return os.WriteFile(path, []byte("1\n2\nmine\n"), 0o600) },
	} {
		path := writeExport(t)
		require.NoError(t, damage(path))
		_, err := OpenExportFile(path, "store", false)
		assert.ErrorIs(t, err, ErrNotResumable)
		assert.ErrorContains(t, err, expected)
	}
	path := writeExport(t)
	_, err := OpenExportFile(path, "other", false)
	assert.ErrorContains(t, err, "it exports store, not other")

	require.NoError(t, os.Remove(path))
	file, err := OpenExportFile(path, "store", false)
	require.NoError(t, err)
	_, isResumed := file.GetResumeCursor()
	assert.False(t, isResumed, "the checkpoint of a deleted file is obsolete")
	require.NoError(t, file.Close())
}
