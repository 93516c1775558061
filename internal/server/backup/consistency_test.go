package backup_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
)

var refusedKey = eventlog.EventKey{ClientID: "device", ID: "refused"}

func (f *fixture) appendTombstone(key eventlog.EventKey, refusal string) sequencer.AppendResult {
	f.t.Helper()
	request := sequencer.AppendRequest{Records: eventlog.AppendTombstone(nil, key), Refusal: refusal}
	result, err := f.Node(0).Backend.StartAppend(f.t.Context(), "crew", request)()
	require.NoError(f.t, err)
	return result
}

func TestBackupHoldsOneStateOfAStore(t *testing.T) {
	source := startFixture(t, 1, 1)
	var tombstones []eventlog.Event
	for index := range 4000 {
		tombstones = append(tombstones, newTombstone(fmt.Sprint("m", index)))
	}
	source.appendEvents("crew", append(tombstones, newEvent("first", 10))...)
	// The second page continues between the tombstones "a" and "z".
	source.interceptRequest(3, func() {
		source.appendEvents("crew", newEvent("second", 10), newTombstone("a"), newTombstone("z"))
		source.appendTombstone(eventlog.EventKey{ClientID: "device", ID: "b"}, "forbidden")
	})
	_, manifest := source.createBackup()
	assert.EqualValues(t, 2, source.readHead("crew").Seq)
	assert.EqualValues(t, 1, manifest.EventCount)
	assert.EqualValues(t, len(tombstones), manifest.TombstoneCount)
}

func TestRestoreRepairsThePartialTombstonesOfVersion020(t *testing.T) {
	target := startFixture(t, 1, 1)
	block := eventlog.NewBlock(eventlog.StartCursor("crew"), eventlog.AppendRecord(nil, new(newEvent("first", 10))), 1)
	fragment := &backupwire.Fragment{StoreId: "crew", Blocks: apiwire.AppendBlock(nil, block), EndSeq: 1, EndHash: block.End.Hash}
	for _, key := range []eventlog.EventKey{eventlog.NewMarkKey(1), eventlog.NewMarkKey(2), eventlog.NewRefusalKey(refusedKey)} {
		fragment.Tombstones = append(fragment.Tombstones, backupwire.EncodeEventKey(key))
	}
	page := &backupwire.Page{Fragments: []*backupwire.Fragment{fragment}}
	require.NoError(t, target.client.CallMessage(t.Context(), backupwire.RestorePath, backupwire.ContentType, page, &backupwire.RestoreResult{}))

	assert.Equal(t, []sequencer.Duplicate{{Outcome: eventlog.Outcome{IsRefused: true}}}, target.appendTombstone(refusedKey, "forbidden").Duplicates)
	assert.Equal(t, sequencer.AppendDuplicate, target.appendTombstone(eventlog.NewMarkKey(1), "").Status)
	assert.Equal(t, sequencer.AppendCommitted, target.appendTombstone(eventlog.NewMarkKey(2), "").Status, "the mark beyond the head was restored")
}

func TestRestoreKeepsAnAliasAndCanBeRepeated(t *testing.T) {
	source, target := startFixture(t, 1, 1), startFixture(t, 1, 1)
	aliasKey := eventlog.NewAliasKey(eventlog.EventKey{ClientID: "random-id-01", ID: "prefix-00001.1"})
	source.appendEvents("crew", newEvent(aliasKey.ID, 10))
	require.Equal(t, sequencer.AppendCommitted, source.appendTombstone(aliasKey, "").Status)
	directory, manifest := source.createBackup()
	for range 2 {
		assert.Zero(t, target.restoreBackup(directory, manifest).ConflictCount)
	}
	assert.Equal(t, []sequencer.Duplicate{{Outcome: eventlog.Outcome{Seq: 1}}}, target.appendTombstone(aliasKey, "").Duplicates)
	require.NoError(t, target.Node(0).Maintenance.VerifyReplicas(t.Context()))
}

func TestRepeatedRestoreWritesAnAliasWithoutItsOutcomeOnce(t *testing.T) {
	target := startFixture(t, 1, 1)
	aliasKey := eventlog.NewAliasKey(eventlog.EventKey{ClientID: "random-id-01", ID: "prefix-00001.1"})
	// The tombstone that the alias refers to would be on a later page.
	page := &backupwire.Page{Fragments: []*backupwire.Fragment{{
		StoreId: "crew", EndHash: eventlog.StartCursor("crew").Hash, Tombstones: []*backupwire.EventKey{backupwire.EncodeEventKey(aliasKey)},
	}}}
	for range 3 {
		require.NoError(t, target.client.CallMessage(t.Context(), backupwire.RestorePath, backupwire.ContentType, page, &backupwire.RestoreResult{}))
	}
	require.NoError(t, target.Node(0).Maintenance.VerifyReplicas(t.Context()))
	_, manifest := target.createBackup()
	assert.EqualValues(t, 1, manifest.TombstoneCount)
}

func TestRefusalThatVersion020RestoredWithoutItsTombstoneIsNoDamage(t *testing.T) {
	cluster := startFixture(t, 1, 1)
	cluster.appendTombstone(eventlog.NewRefusalKey(refusedKey), "")
	require.Equal(t, sequencer.AppendCommitted, cluster.appendTombstone(refusedKey, "forbidden").Status)
	cluster.appendTombstone(eventlog.NewRefusalKey(eventlog.EventKey{ClientID: "device", ID: "permitted later"}), "")
	cluster.appendEvents("crew", newEvent("permitted later", 10))
	require.NoError(t, cluster.Node(0).Maintenance.VerifyReplicas(t.Context()))
	directory, manifest := cluster.createBackup()
	assert.EqualValues(t, 3, manifest.TombstoneCount)
	assert.Zero(t, startFixture(t, 1, 1).restoreBackup(directory, manifest).ConflictCount)
}

func TestRestoreAddsTheTombstoneOfAFailure(t *testing.T) {
	target := startFixture(t, 1, 1)
	failedKey := eventlog.EventKey{ClientID: "device", ID: "failed"}
	page := &backupwire.Page{Fragments: []*backupwire.Fragment{{
		StoreId: "crew", EndHash: eventlog.StartCursor("crew").Hash, Tombstones: []*backupwire.EventKey{backupwire.EncodeEventKey(eventlog.NewFailureKey(failedKey))},
	}}}
	require.NoError(t, target.client.CallMessage(t.Context(), backupwire.RestorePath, backupwire.ContentType, page, &backupwire.RestoreResult{}))
	assert.Equal(t, []sequencer.Duplicate{{}}, target.appendTombstone(failedKey, "").Duplicates)
}
