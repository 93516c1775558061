package archive

import (
	"context"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/server/backup/backupwire"
)

// checkRebuiltManifest requires that the loss of the manifest at this moment would cost no upload.
func (w *world) checkRebuiltManifest(objects *objectMap, stored *backupwire.Manifest) {
	storedRuns, source := stored.GetRuns(), partitionObjects{bucket: fakeBucket{objectMap: objects}}
	if len(storedRuns) == 0 {
		return
	}
	rebuilt, err := source.rebuildManifest(context.Background())
	if !assert.NoError(w.t, err) || !assert.NotNil(w.t, rebuilt) {
		return
	}
	runs := rebuilt.GetRuns()
	assert.GreaterOrEqual(w.t, getLastUpload(runs[len(runs)-1]), getLastUpload(storedRuns[len(storedRuns)-1]))
	_, err = source.readCatalog(context.Background(), runs, true)
	assert.NoError(w.t, err)
}

func TestPartialReaderNeedsNoManifest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.electLeader()
		w.commitEvents("deleted", 3, 0)
		for step := range 3 * minRepackedRunCount {
			if w.commitEvents("crew", 30, 1); step == minRepackedRunCount/2 {
				w.deleteStore("deleted")
			}
			time.Sleep(DefaultInterval + time.Second)
			intact := w.openReader()
			bucket := fakeBucket{objectMap: &objectMap{objects: maps.Clone(intact.bucket.(fakeBucket).objects)}}
			if delete(bucket.objects, intact.buildManifestKey()); step%2 == 1 {
				bucket.objects[intact.buildManifestKey()] = []byte("damaged")
			}
			reader, err := OpenPartialReader(t.Context(), bucket, 0, readAll)
			require.NoError(t, err)
			require.Len(t, reader.ListProblems(), 1)
			require.ErrorContains(t, reader.ListProblems()[0], intact.buildManifestKey())
			eventCount, tombstoneCount, err := countRestored(reader, "crew")
			require.NoError(t, err)
			require.GreaterOrEqual(t, eventCount, intact.stored.heads["crew"].GetSeq())
			require.GreaterOrEqual(t, uint64(tombstoneCount), intact.stored.heads["crew"].GetTombstoneCount())
			require.Equal(t, isDeleted(intact.stored.heads["deleted"]), isDeleted(reader.stored.heads["deleted"]))
		}
		require.True(t, isDeleted(w.readArchivedHead("deleted")))
		require.NotEmpty(t, w.openReader().manifest.GetRuns()[0].GetLastUploadPack())
	})
}
