package node_test

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/viewsnapshot"
	"github.com/wistera/lineal/internal/server/auth"
	"github.com/wistera/lineal/internal/server/node"
)

func readPart(ctx context.Context, api *apiclient.Client, id viewsnapshot.PartID) (part viewsnapshot.Part, err error) {
	err = api.ReadSnapshotPart(ctx, testStoreID, id, func(data []byte) (err error) {
		part, err = viewsnapshot.DecompressPart(id, data)
		return err
	})
	return part, err
}

func TestViewSnapshotsAreServedByEveryNode(t *testing.T) {
	t.Parallel()
	ctx, tokens := t.Context(), auth.Config{Secret: []byte(strings.Repeat("s", 32))}
	c := testcluster.Start(t, testcluster.Options{NodeCount: 4, PartitionCount: 1, Configure: func(config *node.Config) { config.Auth = tokens }})
	newClient := func(rule auth.Rule, urls ...string) *apiclient.Client {
		rule.Store = testStoreID
		token, err := auth.Mint(tokens, auth.Grant{Permissions: auth.Permissions{Rules: []auth.Rule{rule}, ClientIDs: []string{"device"}}, ExpiresAt: time.Now().Add(time.Hour)})
		require.NoError(t, err)
		client, err := apiclient.New(apiclient.Config{URLs: urls, GetToken: func(context.Context) (string, error) { return token, nil }})
		require.NoError(t, err)
		return client
	}
	writer, worker := newClient(auth.Rule{Right: auth.Write}, c.URLs()...), newClient(auth.Rule{Right: auth.Read, CanPublish: true}, c.URLs()...)
	cursors := []eventlog.Cursor{eventlog.StartCursor(testStoreID)}
	for _, id := range []string{"p.1", "other", "p.2"} {
		event := eventlog.Event{ClientID: "device", ID: id, Type: "noted", Data: []byte("1"), ConflictKeys: eventlog.Scope{}}
		_, err := writer.Push(ctx, testStoreID, apiwire.Push{ClientID: "device", Events: []eventlog.Event{event}})
		require.NoError(t, err)
		cursors = append(cursors, cursors[len(cursors)-1].Advance(eventlog.AppendRecord(nil, &event), 1))
	}
	part := viewsnapshot.Part("\x01k\x01v")
	id := part.ComputeID()
	publish := func(client *apiclient.Client, cursor eventlog.Cursor) ([]viewsnapshot.PartID, error) {
		return client.PublishSnapshot(ctx, testStoreID, &viewsnapshot.Manifest{
			Format: 1, ReducerVersion: 2, Cursor: cursor, EventSize: 9, Parts: []viewsnapshot.PartInfo{{ID: id, Size: 4}},
		})
	}

	for _, err := range writer.ReadStorePages(ctx, apiwire.StoreListPath, apiwire.StoreQuery{Prefix: testStoreID}, false) {
		require.ErrorContains(t, err, "no rule whose store_prefix covers")
	}
	_, err := publish(writer, cursors[2])
	require.ErrorContains(t, err, "may not publish")
	require.ErrorContains(t, writer.UploadSnapshotPart(ctx, testStoreID, id, part.Compress()), "may not publish")
	require.ErrorContains(t, worker.UploadSnapshotPart(ctx, testStoreID, viewsnapshot.PartID{}, part.Compress()), "SHA-256")
	_, err = publish(worker, eventlog.Cursor{Seq: 2, Hash: 1})
	require.ErrorIs(t, err, eventlog.ErrHistoryMismatch)
	missing, err := publish(worker, cursors[2])
	require.NoError(t, err)
	require.Equal(t, []viewsnapshot.PartID{id}, missing)
	latest, err := writer.FindSnapshot(ctx, testStoreID, 2)
	require.NoError(t, err)
	require.Equal(t, apiwire.LatestSnapshot{HeadSeq: 3}, latest)

	require.NoError(t, worker.UploadSnapshotPart(ctx, testStoreID, id, part.Compress()))
	for _, seq := range []int{2, 1} {
		missing, err = publish(worker, cursors[seq])
		require.NoError(t, err)
		require.Empty(t, missing)
	}
	stoppedIndex := c.FindLeader(testStoreID)
	c.Stop(stoppedIndex)
	for offset := 1; offset < 4; offset++ {
		device := newClient(auth.Rule{Right: auth.Read}, c.URL((stoppedIndex+offset)%4))
		latest, err := device.FindSnapshot(ctx, testStoreID, 2)
		require.NoError(t, err)
		require.Equal(t, cursors[2], latest.Snapshot.Cursor)
		downloaded, err := readPart(ctx, device, id)
		require.NoError(t, err)
		require.Equal(t, part, downloaded)
		_, err = readPart(ctx, device, viewsnapshot.PartID{})
		require.ErrorContains(t, err, "no snapshot part")
		outcomes, err := device.FindOutcomes(ctx, testStoreID, cursors[2], apiwire.OutcomeRequest{ClientID: "device", IDs: []string{"p.1", "other", "p.2", "p.3"}})
		require.NoError(t, err)
		require.Equal(t, []apiwire.LoggedEvent{{ID: "p.1", Seq: 1}, {ID: "other", Seq: 2}}, outcomes)
		for _, resource := range []string{"drops", "outcomes?cursor=" + cursors[2].String()} {
			misspelled := map[string]any{"client_id": "device", "event_ids": []string{"p.1"}}
			require.ErrorContains(t, device.CallJSON(ctx, http.MethodPost, apiclient.FormatStorePath(testStoreID, resource), misspelled, nil), "event_ids")
		}
	}

	require.NoError(t, c.Node((stoppedIndex+1)%4).Backend.DeleteStore(ctx, testStoreID))
	_, err = readPart(ctx, writer, id)
	require.ErrorContains(t, err, "deleted")
}

func TestViewSnapshotDoesNotOutliveItsHistory(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), testcluster.Start(t, testcluster.Options{PartitionCount: 1})
	api, err := apiclient.New(apiclient.Config{URLs: c.URLs(), RetryTimeout: testcluster.Timeout})
	require.NoError(t, err)
	appendAndReadHead := func(eventID string) eventlog.Cursor {
		appendEvent(c, 0, eventID)
		head, err := api.ReadHead(ctx, testStoreID)
		require.NoError(t, err)
		return head
	}
	publish := func(cursor eventlog.Cursor) error {
		_, err := api.PublishSnapshot(ctx, testStoreID, &viewsnapshot.Manifest{Format: 1, ReducerVersion: 1, Cursor: cursor, EventSize: 9})
		return err
	}
	findSnapshot := func() *viewsnapshot.Manifest {
		latest, err := api.FindSnapshot(ctx, testStoreID, 1)
		require.NoError(t, err)
		return latest.Snapshot
	}
	appendAndReadHead("lost 1")
	lostHead := appendAndReadHead("lost 2")
	require.NoError(t, publish(lostHead))

	// Every replica loses its log and keeps its snapshots.
	for index := range 3 {
		c.Stop(index)
		require.NoError(t, os.RemoveAll(filepath.Join(c.DataDirectory(index), "db")))
	}
	c.Initialize()
	var heads []eventlog.Cursor
	for _, eventID := range []string{"before its seq", "at its seq", "after its seq"} {
		heads = append(heads, appendAndReadHead(eventID))
		require.Nil(t, findSnapshot(), eventID)
	}
	require.ErrorIs(t, publish(lostHead), eventlog.ErrHistoryMismatch)
	require.NoError(t, publish(heads[0]))
	require.Equal(t, heads[0], findSnapshot().Cursor)
}

type fixedSpaceFS struct {
	vfs.FS
	freeSize uint64
}

func (f fixedSpaceFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.freeSize}, nil
}

func TestPublicationSkipsAReplicaThatCannotStoreParts(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		lowDiskCount    uint64
		isPathBlocked   bool
		expectedMessage string
	}{
		"one low disk":           {lowDiskCount: 1},
		"one unwritable path":    {isPathBlocked: true},
		"low disks on all nodes": {lowDiskCount: 3, expectedMessage: "free bytes"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{PartitionCount: 1, Configure: func(config *node.Config) {
				if config.NodeID <= test.lowDiskCount {
					config.FileSystem = fixedSpaceFS{vfs.Default, 900 << 20}
				}
			}})
			if test.isPathBlocked {
				require.NoError(t, os.WriteFile(filepath.Join(c.DataDirectory(0), "snapshots"), nil, 0o600))
			}
			appendEvent(c, 0, "first")
			api, err := apiclient.New(apiclient.Config{URLs: c.URLs(), RetryTimeout: testcluster.Timeout})
			require.NoError(t, err)
			head, err := api.ReadHead(t.Context(), testStoreID)
			require.NoError(t, err)
			part := viewsnapshot.Part("\x01k\x01v")
			manifest := &viewsnapshot.Manifest{Format: 1, ReducerVersion: 1, Cursor: head, EventSize: 9, Parts: []viewsnapshot.PartInfo{{ID: part.ComputeID(), Size: 4}}}
			if test.expectedMessage != "" {
				api, err = apiclient.New(apiclient.Config{URLs: c.URLs(), RetryTimeout: time.Second})
				require.NoError(t, err)
				c.WaitUntil(func(ctx context.Context) error {
					_, err := api.PublishSnapshot(ctx, testStoreID, manifest)
					if require.Error(t, err); strings.Contains(err.Error(), test.expectedMessage) {
						return nil
					}
					return err
				})
				return
			}
			require.NoError(t, api.UploadSnapshotPart(t.Context(), testStoreID, part.ComputeID(), part.Compress()))
			missing, err := api.PublishSnapshot(t.Context(), testStoreID, manifest)
			require.NoError(t, err)
			require.Empty(t, missing)
			latest, err := api.FindSnapshot(t.Context(), testStoreID, 1)
			require.NoError(t, err)
			require.Equal(t, head, latest.Snapshot.Cursor)
		})
	}
}
