package backup_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/server/archive"
	"github.com/wistera/lineal/internal/server/backup"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/server/node"
	"github.com/wistera/lineal/internal/server/objectstore"
)

func TestStoreOfAnUnfinishedFirstUploadIsIncomplete(t *testing.T) {
	bucket := objectstore.OpenDirectory(t.TempDir())
	cluster := backupwire.Source{ClusterID: "first", PartitionCount: 1}
	require.NoError(t, archive.WriteDescription(t.Context(), bucket, &archive.Description{Summary: archive.Summary{Source: cluster}}))
	// A takeover writes the manifest that a partition has until its first upload ends.
	require.NoError(t, archive.TakeOver(t.Context(), bucket, cluster))
	source, err := backup.OpenSource(t.Context(), bucket)
	require.NoError(t, err)
	request := backup.StoreRequest{StoreID: "crew"}
	coverage, err := backup.AwaitCoverage(t.Context(), nil, source, request, time.Minute)
	require.NoError(t, err)
	_, err = coverage.Check(request, 0)
	require.ErrorContains(t, err, "first upload")
}

func TestSummaryRestoreIgnoresTheMarkersOfItsOwnCluster(t *testing.T) {
	bucket := objectstore.OpenDirectory(t.TempDir())
	f := newFixture(t, testcluster.Options{NodeCount: 1, PartitionCount: 1, Configure: func(config *node.Config) {
		config.Archive = archive.Config{Bucket: bucket, Interval: 10 * time.Millisecond}
	}})
	require.NoError(t, backup.MarkDeleted(t.Context(), f.client, []string{"unknown"}))
	var source *backup.Source
	f.WaitUntil(func(ctx context.Context) (err error) {
		if source, err = backup.OpenSource(ctx, bucket); err != nil {
			return err
		}
		inventory, err := backup.Verify(ctx, source, newOptions())
		if err == nil && inventory.DeletedStoreCount == 0 {
			err = errors.New("the marker is not uploaded")
		}
		return err
	})
	options := newOptions()
	options.ObserveStore = func(storeID string) { t.Errorf("store %q counts as one of the source", storeID) }
	_, _, err := backup.RestoreSummaries(t.Context(), f.client, source, options)
	require.NoError(t, err)
}
