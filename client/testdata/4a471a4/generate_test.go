// This test wrote device.db and state.json, here and in the directories of the later releases. To repeat that, copy it and
// observe_test.go to the directory client of a checkout of the commit, and run `go test -run TestGenerateFixture` there.

package client_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
)

func TestGenerateFixture(t *testing.T) {
	urls := startCluster(t).URLs()
	confirm(t, openStore(t, urls, client.Options{ClientID: "other"}), newClaim(1, "Bob"), newEvent("note", "Ａ😀"))
	options := client.Options{
		Storage: client.SQLite("device.db"), StartOffline: true,
		Start: &client.Snapshot{View: map[string][]byte{"": nil, "\x00\xff": {0, 255}}},
	}
	store, tokens := openStore(t, urls, options), []string{""}
	addToken := func() {
		page, err := store.ReadPage(newContext(t), client.PageOptions{IncludePending: true})
		require.NoError(t, err)
		tokens = append(tokens, page.Cursor)
	}
	commit(t, store, newClaim(1, "Alice"), newEvent("stamp", 0))
	addToken()
	store.GoOnline()
	require.NoError(t, store.WaitUntilSynced(newContext(t)))
	store.GoOffline()
	commit(t, store, newClaim(2, "Alice"), newEvent("stamp", 0))
	addToken()
	commit(t, store, client.Event{Type: "note", Data: []byte("1.0"), ConflictKeys: []string{}})
	require.NoError(t, store.Close())
	require.NoError(t, os.WriteFile("state.json", observeState(t, openStore(t, nil, options), tokens), 0o600))
}
