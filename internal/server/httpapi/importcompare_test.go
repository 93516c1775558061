package httpapi_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/knownbug"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func TestRepeatedImportComparesTopics(t *testing.T) {
	f := startFixture(t, 1, nil)
	events := generateTopicEvents(6000)
	require.NoError(t, f.importEvents(0, events[:5000]))
	changed := slices.Clone(events)
	changed[slices.IndexFunc(events, func(event eventlog.Event) bool { return len(event.Topics) > 0 })].Topics = nil
	for _, eventCount := range []int{100, 5000, 6000} {
		require.ErrorIs(t, f.importEvents(0, changed[:eventCount]), eventlog.ErrHistoryMismatch, "%d events", eventCount)
	}
	require.Len(t, f.readBlocks(f.client, apiwire.Query{}), 5000)
	require.NoError(t, f.importEvents(0, events))
}

func TestRepeatedImportComparesTimes(t *testing.T) {
	f := startFixture(t, 1, nil)
	events := generateEvents(5)
	importWithTimes := func(timesMs ...int64) error {
		importer, err := f.client.NewImporter(f.ctx, storeID, 0)
		require.NoError(t, err)
		for index, timeMs := range timesMs {
			err = errors.Join(err, importer.AddWithTime(&events[index], timeMs))
		}
		_, closeErr := importer.Close()
		return errors.Join(err, closeErr)
	}
	// The leader raises the third time, and lowers the last.
	for range 2 {
		require.NoError(t, importWithTimes(1000, 3000, 2000, 0, apiclient.ImportTime-1))
	}
	require.ErrorIs(t, importWithTimes(1000, 2999), eventlog.ErrHistoryMismatch)
	require.ErrorIs(t, importWithTimes(1000, 3001), eventlog.ErrHistoryMismatch)
}

func TestKnownBugTopicCursorOutlastsAnImportWithOtherTopics(t *testing.T) {
	knownbug.ExpectFailure(t, "K579", `"history mismatch" in chain but got nil`)
	query := apiwire.Query{Subscription: newSubscription(t, []string{"ann"}, nil)}
	readAfterImport := func(f *fixture, topic string) (apiwire.Page, error) {
		events := generateEvents(1)
		events[0].ConflictKeys, events[0].Topics = eventlog.Scope{}, []string{topic}
		require.NoError(t, f.importEvents(0, events))
		return f.client.ReadPage(f.ctx, storeID, query)
	}
	page, err := readAfterImport(startFixture(t, 1, nil), "bob")
	require.NoError(t, err)
	query.Cursor = &page.Cursor
	_, err = readAfterImport(startSerialFixture(t, testcluster.Options{NodeCount: 1}), "ann")
	require.ErrorIs(t, err, eventlog.ErrHistoryMismatch)
}
