package client

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// SQLite accepts only an empty host, and on Windows removes the slash before a drive letter.
func TestSQLiteURIHasNoHost(t *testing.T) {
	for path, expected := range map[string]string{
		"/data/a?b#c%.db":     "file:///data/a%3Fb%23c%25.db",
		"C:/App Data/a.db":    "file:///C:/App%20Data/a.db",
		"//server/share/a.db": "file:////server/share/a.db",
		"//?/C:/a.db":         "file:////%3F/C:/a.db",
	} {
		uri, _, _ := strings.Cut(formatSQLiteURI(path), "?")
		require.Equal(t, expected, uri)
	}
}
