package interop

import (
	"context"
	"crypto/sha512"
	"encoding/json"
	"fmt"
	"maps"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/harness/typescript"
	"github.com/wistera/lineal/internal/protocol/apiclient"
)

const (
	snapshotStoreID = "snapshots"
	// The two workers build the same view under different reducer versions.
	goWorkerVersion, typeScriptWorkerVersion = 2, 3
)

// writeSnapshotLog returns the payload of each key, and the head of a log that has each 12 times.
func writeSnapshotLog(t *testing.T, server client.Server) (map[string][]byte, client.Cursor) {
	// UTF-16 orders these differently from UTF-8.
	prefixes := []string{"a", "é", "\ufeff", "\uff21", "\ufffd", "\U0001f600"}
	view, events := map[string][]byte{}, []client.Event{}
	for index := range 600 {
		key := fmt.Sprint(prefixes[index%len(prefixes)], index)
		view[key] = fmt.Appendf(nil, `{"key":"%s","hash":"%x","text":"%s"}`, key, sha512.Sum512([]byte(key)), strings.Repeat(key, 9*index))
		events = append(events, client.Event{Type: "set", Data: view[key]})
	}
	writer, err := client.Open(client.Options{StoreID: snapshotStoreID, Server: server, Storage: client.InMemory()})
	require.NoError(t, err)
	for range 12 {
		_, err = writer.CommitAll(events)
		require.NoError(t, err)
	}
	require.NoError(t, writer.WaitUntilSynced(t.Context()))
	require.NoError(t, writer.Close())
	return view, writer.Status().Cursor
}

func publishGoSnapshot(t *testing.T, server client.Server) {
	cluster, err := client.NewCluster(server)
	require.NoError(t, err)
	defer cluster.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// Only the cancellation ends the worker, and the caller checks the manifest.
	_ = cluster.RunSnapshotWorker(ctx, client.SnapshotWorkerOptions{
		ReducerVersion: goWorkerVersion, MinEventCount: 1,
		OnPublished: func(client.PublishedSnapshot) { cancel() },
		Reduce: func(transaction client.Transaction, event *client.Event) error {
			var payload struct{ Key string }
			err := json.Unmarshal(event.Data, &payload)
			transaction.Set(payload.Key, event.Data)
			return err
		},
	})
}

func TestSnapshotsServeBothSDKs(t *testing.T) {
	script := filepath.Join(typescript.RequireSDK(t), "test/interop/snapshots.js")
	server := client.Server{URLs: testcluster.Start(t, testcluster.Options{NodeCount: 1}).URLs()}
	expected, head := writeSnapshotLog(t, server)
	runScript := func(name string, version int) []byte {
		command := exec.CommandContext(t.Context(), "node", script, name, server.URLs[0], snapshotStoreID, fmt.Sprint(version), head.String())
		command.Stderr = t.Output()
		output, err := command.Output()
		require.NoError(t, err)
		return output
	}
	publishGoSnapshot(t, server)
	runScript("publish", typeScriptWorkerVersion)

	api, err := apiclient.New(apiclient.Config{URLs: server.URLs})
	require.NoError(t, err)
	listPartIDs := func(version int) (ids []string) {
		latest, err := api.FindSnapshot(t.Context(), snapshotStoreID, version)
		require.NoError(t, err)
		require.NotNil(t, latest.Snapshot)
		for _, part := range latest.Snapshot.Parts {
			ids = append(ids, part.ID.String())
		}
		return ids
	}
	require.Greater(t, len(listPartIDs(goWorkerVersion)), 5)
	require.Equal(t, listPartIDs(goWorkerVersion), listPartIDs(typeScriptWorkerVersion))

	var typeScriptView map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(runScript("join", goWorkerVersion), &typeScriptView))
	require.Len(t, typeScriptView, len(expected))
	for key, value := range expected {
		require.Equal(t, string(value), string(typeScriptView[key]))
	}

	// This reducer writes nothing, so the rebuilt view comes from the snapshot alone.
	device, err := client.Open(client.Options{
		StoreID: snapshotStoreID, Server: server, Storage: client.InMemory(),
		Start: &client.Snapshot{Cursor: head, ReducerVersion: 1}, ReducerVersion: typeScriptWorkerVersion, MinSnapshotBacklog: 1,
		Reduce: func(client.Transaction, *client.Event) error { return nil },
	})
	require.NoError(t, err)
	require.NoError(t, device.WaitUntilSynced(t.Context()))
	var goView map[string][]byte
	device.Query(func(view client.View) { goView = maps.Collect(view.Scan("")) })
	require.NoError(t, device.Close())
	require.Len(t, goView, len(expected))
	require.Equal(t, expected, goView)
}
