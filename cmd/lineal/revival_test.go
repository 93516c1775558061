package main

import (
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/archive"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
)

func (f *clientFixture) deleteCrew() {
	f.t.Helper()
	f.mustRun("", "admin", "delete-store", "crew", "--yes", "--retry-timeout=1m")
}

// reviveCrew deletes the store, and restores it from source.
func (f *clientFixture) reviveCrew(source string, flags ...string) {
	f.t.Helper()
	f.deleteCrew()
	f.mustRun("", append([]string{"restore", source, "--store=crew", "--retry-timeout=1m"}, flags...)...)
}

// interruptRevival leaves the store as a restore does that has ended after eventIDs, which pushEventIDs has once pushed.
func (f *clientFixture) interruptRevival(eventIDs ...string) (revival backupwire.Revival) {
	f.t.Helper()
	f.deleteCrew()
	require.NoError(f.t, json.Unmarshal([]byte(f.requireCode("ok", backupwire.RevivalPath, `{"store_id": "crew"}`)), &revival))
	var records []byte
	for _, eventID := range eventIDs {
		records = eventlog.AppendRecord(records, &eventlog.Event{ClientID: "c", ID: eventID, Type: "t", Data: []byte("1"), ConflictKeys: []string{}})
	}
	fragment, result := &backupwire.Fragment{StoreId: "crew", StoreGeneration: uint64(revival.Generation)}, &backupwire.RestoreResult{}
	fragment.AppendBlock(eventlog.NewBlock(eventlog.StartCursor("crew"), records, len(eventIDs)))
	client, err := apiclient.New(apiclient.Config{URLs: f.URLs()})
	require.NoError(f.t, err)
	require.NoError(f.t, client.CallMessage(f.t.Context(), backupwire.RestorePath, backupwire.ContentType, &backupwire.Page{Fragments: []*backupwire.Fragment{fragment}}, result))
	require.Equal(f.t, []string{"crew"}, result.GetRestoredStoreIds())
	return revival
}

// readFeed returns the latest entry after cursor, and advances that.
func (f *clientFixture) readFeed(cursor *string) (latest apiwire.StoreHead) {
	f.t.Helper()
	for hasMore := true; hasMore; {
		var page apiwire.StorePage
		require.NoError(f.t, json.Unmarshal([]byte(f.requireCode("ok", apiwire.StoreChangesPath+"?cursor="+*cursor, "")), &page))
		if *cursor, hasMore = page.Cursor, page.HasMore; len(page.Stores) > 0 {
			latest = page.Stores[len(page.Stores)-1]
		}
	}
	return latest
}

func TestStoreIsDeletedForEveryReaderUntilItsRevivalEnds(t *testing.T) {
	f := startClientFixture(t, nil)
	head := f.pushEventIDs("crew", "first", "second")
	f.mustRun("", "backup", "before")
	var feedCursor string
	original := f.readFeed(&feedCursor)
	f.interruptRevival("first")

	for _, cursor := range []string{"", fmt.Sprintf(`,"cursor":%q`, head.Cursor)} {
		assert.Contains(t, f.requireCode("ok", "/v1/store-events", `{"stores":[{"store_id":"crew"`+cursor+`}]}`), wire.CodeStoreDeleted)
	}
	deleted := apiwire.StoreHead{StoreID: "crew", IsDeleted: true}
	assert.Equal(t, deleted, f.readFeed(&feedCursor))
	assert.Equal(t, deleted, f.readFeed(new("")))
	f.mustRun("", "backup", "during")
	_, err := f.run("", "restore", "during", "--store=crew", "--dry-run")
	assert.ErrorContains(t, err, "is deleted")

	f.mustRun("", "restore", "before", "--store=crew")
	revived := f.readFeed(&feedCursor)
	require.EqualValues(t, 2, revived.HeadSeq)
	require.NotContains(t, []eventlog.StoreGeneration{0, original.Generation}, revived.Generation)
	require.Equal(t, revived, f.readFeed(new("")))
}

func TestRevivalOpensOnlyWithTheEventsOfItsSource(t *testing.T) {
	f := startClientFixture(t, nil)
	f.pushEventIDs("crew", "kept")
	f.mustRun("", "backup", "earlier")
	head := f.pushEventIDs("crew", "removed")
	first := f.interruptRevival("kept", "removed")
	f.requireFailure("2 events from an interrupted restore", "", "restore", "earlier", "--store=crew")
	f.requireCode(wire.CodeStoreDeleted, "/v1/stores/crew/head", "")

	// The last request of the first revival arrives during the second.
	f.interruptRevival("kept", "removed")
	lateEnd, err := json.Marshal(backupwire.RevivalEnd{Revival: first, Head: head.Cursor})
	require.NoError(t, err)
	f.requireCode(apiwire.CodeStateChanged, backupwire.RevivalEndPath, string(lateEnd))
	f.requireCode(wire.CodeStoreDeleted, "/v1/stores/crew/head", "")

	f.reviveCrew("earlier")
	require.EqualValues(t, 1, f.pushEventIDs("crew").Seq)
}

func TestRevivalOfAnEarlierTimelineCutsWhereTheTimelinesDiverge(t *testing.T) {
	f, directory := startDirectoryArchive(t, 1, archive.Config{})
	f.pushEventIDs("crew", "shared-1", "shared-2")
	f.mustRun("", "backup", "shared")
	f.pushEventIDs("crew", "first-3", "first-4", "first-5")
	f.reviveCrew("shared")
	f.pushEventIDs("crew", "second-3", "second-4")
	f.mustRun("", "admin", "trust-sequence-numbers")

	f.reviveCrew(directory)
	f.pushEventIDs("crew", "second-5")
	f.requireCut("crew", 4)
	f.mustRun("", "admin", "trust-sequence-numbers")

	f.reviveCrew(directory, "--timeline=0")
	f.requireCut("crew", 2)
}

// Only an archive knows the histories that its store has had since.
func TestRevivalFromABackupTrustsNoNumberAfterCutsWereLifted(t *testing.T) {
	f := startClientFixture(t, nil)
	f.pushEventIDs("crew", "shared")
	f.mustRun("", "backup", "shared")
	f.pushEventIDs("crew", "first-2", "first-3")
	f.mustRun("", "backup", "first")
	f.reviveCrew("shared")
	f.pushEventIDs("crew", "second-2")
	f.requireCut("crew", 1)
	f.mustRun("", "admin", "trust-sequence-numbers")
	f.reviveCrew("first")
	f.requireCut("crew", 0)
}

func TestRevivalFromAnotherClusterTrustsNoNumber(t *testing.T) {
	f, otherDirectory := startClientFixture(t, nil), filepath.Join(t.TempDir(), "other")
	other := newClusterFixture(t, t.TempDir(), testcluster.Options{NodeCount: 1, PartitionCount: 1, IsInMemory: true})
	other.pushEventIDs("crew", "other-1", "other-2")
	other.mustRun("", "backup", otherDirectory)
	f.pushEventIDs("crew", "own-1", "own-2")
	f.mustRun("", "backup", "own")
	f.reviveCrew("own")
	f.reviveCrew(otherDirectory)
	f.requireCut("crew", 0)
}

func TestResetCutsBeforeTheUncommittedEventsOfItsSurvivor(t *testing.T) {
	f := startAdminFixture(t, 3)
	f.pushEventIDs("crew", "kept")
	survivorIndex := f.FindLeader("crew")
	survivor, urlFlag := f.Node(survivorIndex).Backend, "--url="+f.URL(survivorIndex)
	// A leader notices only after a timeout that it has lost its followers.
	f.Isolate(survivorIndex)
	record := eventlog.AppendRecord(nil, &eventlog.Event{ClientID: "c", ID: "uncommitted", Type: "t", Data: []byte("1")})
	_, err := survivor.StartAppend(t.Context(), "crew", sequencer.AppendRequest{Records: record, BaseSeq: 1})()
	require.Error(t, err)
	var goneIDs []string
	for _, index := range []int{(survivorIndex + 1) % 3, (survivorIndex + 2) % 3} {
		f.Stop(index)
		goneIDs = append(goneIDs, fmt.Sprint(index+1))
	}
	f.WaitUntil(func(context.Context) error {
		_, err := f.run("", "admin", "accept-data-loss", "--yes", "--gone", strings.Join(goneIDs, ","), urlFlag)
		return err
	})
	f.WaitUntil(func(ctx context.Context) error {
		_, err := survivor.ReadHistory(ctx, "crew")
		return err
	})
	history, err := survivor.ReadHistory(t.Context(), "crew")
	require.NoError(t, err)
	require.Equal(t, new(uint64(1)), history.CutSeq, "the head is %d", history.Head.Seq)
}

func TestStoreBeyondItsQuotaIsRevived(t *testing.T) {
	f := startClientFixture(t, nil)
	f.mustRun(formatLines(1, 5), "import", "crew")
	f.mustRun("", "admin", "mark-event", "crew", "2", "--yes")
	f.mustRun("", "backup", "nightly")
	f.mustRun("", "admin", "set-quota", "1KiB", "--store=crew")
	f.deleteCrew()
	f.mustRun("", "restore", "nightly", "--store=crew", "--retry-timeout=10s")
	f.requireStored("crew", formatLines(1, 5))
	f.requireCode(wire.CodeQuotaExceeded, "/v1/stores/crew/events", formatPush("refused", `"base_seq":0`))
}
