package history

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

const testHeader = `{"format": "lineal-history", "version": 1}` + "\n"

func readText(t *testing.T, text string) (stores []*Store, err error) {
	path := filepath.Join(t.TempDir(), "history.json")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	for store, err := range ReadFiles(path) {
		if err != nil {
			return stores, err
		}
		stores = append(stores, store)
	}
	return stores, nil
}

func TestReadPlainJSON(t *testing.T) {
	stores, err := readText(t, testHeader+`
{"store": "s", "actors": [{"name": "a", "commits": [{"id": "1", "hash": "ffffffffffffffff"}, {"id": "2", "keys": []}]}]}`+"\r\n"+`
{"store": "s", "logs": [{"replica": "0"}]}`)
	require.NoError(t, err)
	require.Len(t, stores, 1)
	require.Len(t, stores[0].Logs, 1)
	require.Equal(t, []Commit{{Version: Version{ID: "1", Hash: 1<<64 - 1}}, {Version: Version{ID: "2", Keys: []string{}}}}, stores[0].Actors[0].Commits)
}

func TestReadRefusesMalformedFiles(t *testing.T) {
	for text, expected := range map[string]string{
		"": "header",
		`{"format": "lineal-history", "version": 3}`: "expected \"lineal-history\" version 1 to 2",
		testHeader + `{"store": "b"} {"store": "a"}`: "ascending order",
		testHeader + `{"store": "a", "actor": []}`:   "unknown field",
		testHeader + `{"store": "a", "actors": [`:    "unexpected EOF",
	} {
		_, err := readText(t, text)
		require.ErrorContains(t, err, expected)
	}
}
