package jsonlines

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// appendToExport resumes the export at path and adds text.
func appendToExport(t *testing.T, path, text string) error {
	file, err := OpenExportFile(path, "store", false)
	if err != nil {
		return err
	}
	cursor, _ := file.GetResumeCursor()
	require.NoError(t, file.Start(cursor))
	require.NoError(t, file.WriteLines([]byte(text), eventlog.SignedCursor{Cursor: eventlog.Cursor{Seq: cursor.Seq + 1}}))
	return file.Close()
}

func TestEmptyExportRefusesAForeignFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "export.jsonl")
	require.NoError(t, appendToExport(t, path, ""))
	require.NoError(t, os.WriteFile(path, []byte("foreign\n"), 0o600))
	require.ErrorIs(t, appendToExport(t, path, ""), ErrNotResumable)
}

func TestExportResumesBeforeItsFirstCheckpoint(t *testing.T) {
	for content, isOwn := range map[string]bool{"1\n2": true, "1\n2\n3\n": true, "\x00\x00\x00\x003\n": true, "1\n9\n": false} {
		path := filepath.Join(t.TempDir(), "export.jsonl")
		file, err := OpenExportFile(path, "store", false)
		require.NoError(t, err)
		require.NoError(t, file.Start(eventlog.SignedCursor{}))
		// An unchanged cursor gets no checkpoint, as after a kill.
		require.NoError(t, file.WriteLines([]byte("1\n2\n"), eventlog.SignedCursor{}))
		file.isClosable = false
		require.NoError(t, file.Close())
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		require.Equal(t, isOwn, appendToExport(t, path, "") == nil, "%q", content)
	}
}

func TestExportRefusesAnEditAtAnyOffset(t *testing.T) {
	text := strings.Repeat("1\n", 10_000)
	for _, isReleasedCheckpoint := range []bool{false, true} {
		path := filepath.Join(t.TempDir(), "export.jsonl")
		require.NoError(t, appendToExport(t, path, text))
		if isReleasedCheckpoint {
			content, err := os.ReadFile(path + CheckpointSuffix)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path+CheckpointSuffix, regexp.MustCompile(`,"file_checksum":\d+`).ReplaceAll(content, nil), 0o600))
		}
		require.NoError(t, appendToExport(t, path, text))
		require.NoError(t, appendToExport(t, path, ""))
		require.NoError(t, os.WriteFile(path, []byte("2"+text[1:]+text), 0o600))
		require.ErrorContains(t, appendToExport(t, path, ""), "modified")
	}
}
