package archive

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
)

const (
	// A repack takes at least minRepackedRunCount runs, and makes the oldest one growthFactor times larger.
	// So the number of runs, and of the times that a byte is rewritten, is logarithmic in the size of the history.
	minRepackedRunCount = 16
	growthFactor        = 4
)

// selectRepack returns the index of the first of the newest runs that are worth replacing, or -1.
func selectRepack(runs []*backupwire.Run, limits sizeLimits) int {
	var totalSize uint64
	for _, run := range runs {
		if totalSize += run.GetRewriteSize(); run.GetHasPurge() {
			return 0
		}
	}
	for index := 0; len(runs)-index >= minRepackedRunCount; index++ {
		size := runs[index].GetRewriteSize()
		if growthFactor*size <= totalSize || size <= uint64(limits.block/4) {
			return index
		}
		totalSize -= size
	}
	return -1
}

// repackRuns replaces the runs that selectRepack chooses, if any, and deletes their packs.
func (w *writer) repackRuns(ctx context.Context) error {
	manifest, _ := w.getManifest()
	firstIndex := selectRepack(manifest.GetRuns(), w.repackResources.limits)
	if firstIndex < 0 {
		return nil
	}
	runs := manifest.GetRuns()[firstIndex:]
	source, err := w.readCatalog(ctx, runs, true)
	if err != nil {
		return err
	}
	builder, endBuild := w.beginBuild(ctx, w.repackResources)
	defer endBuild()
	// This comes first, because the two builders may have to share one large buffer.
	condensed, endCondensedBuild, err := w.addCondensedRun(ctx, runs, builder)
	defer endCondensedBuild()
	if err != nil {
		return err
	}
	if err := copyStores(ctx, source, builder); err != nil {
		return err
	}
	builder.chargeWork()
	run, err := builder.finishRun(&backupwire.RunOrigin{
		Run:         &backupwire.Run{Condensed: condensed, LastUploadPack: getLastUpload(runs[len(runs)-1])},
		EarlierRuns: manifest.GetRuns()[:firstIndex], CompleteTimeMs: manifest.GetCompleteTimeMs(),
	})
	if err == nil {
		err = w.verifyRepack(ctx, source, run)
	}
	if err != nil {
		return err
	}
	// Uploads only append, so the runs still have their indexes.
	err = w.changeManifest(ctx, func(next *backupwire.Manifest) {
		next.Runs, w.packs[run.GetIndexPack()] = slices.Replace(next.Runs, firstIndex, firstIndex+len(runs), run), builder.heads.Packs
	})
	if err != nil {
		return err
	}
	// Most repacks replace only recent packs, and need not list the whole history.
	afterName := ""
	if firstIndex > 0 {
		afterName = getBuildName(runs[0].GetIndexPack())
		for _, replaced := range runs {
			afterName = min(afterName, getBuildName(replaced.GetIndexPack()))
		}
	}
	return w.deleteGarbage(ctx, afterName)
}

// verifyRepack reads the new packs of run back, because the packs of source may have the only other copy of evicted events.
func (w *writer) verifyRepack(ctx context.Context, source *catalog, run *backupwire.Run) error {
	result, err := w.readCatalog(ctx, []*backupwire.Run{run}, true)
	if err != nil {
		return err
	}
	isNew := func(listed extent) bool {
		return getBuildName(listed.pack.GetName()) == getBuildName(run.GetIndexPack())
	}
	reader := w.newExtentReader(result)
	for _, extents := range result.extents {
		reader.planReads(extents)
	}
	for _, storeID := range source.listStoreIDs() {
		if !maps.Equal(findTimelineEnds(source.extents[storeID]), findTimelineEnds(result.extents[storeID])) {
			return newDamageError(w.bucket, w.buildPackKey(run.GetIndexPack()), fmt.Errorf("it lacks events of store %q", storeID))
		}
		var previous extent
		for _, listed := range result.extents[storeID] {
			var blocks []eventlog.Block
			if isNew(listed) && listed.hasTombstones() {
				_, err = reader.readFragment(ctx, listed)
			} else if isNew(listed) {
				blocks, err = reader.readBlocks(ctx, listed)
			}
			if len(blocks) > 0 && previous.GetEndSeq() > 0 && previous.GetTimeline() == listed.GetTimeline() && blocks[0].Start.Seq != previous.GetEndSeq() {
				err = reader.newExtentError(listed, fmt.Errorf("it does not continue store %q after seq %d", storeID, previous.GetEndSeq()))
			}
			if previous = listed; err != nil {
				return err
			}
		}
	}
	return nil
}

func findTimelineEnds(extents []extent) map[uint64]uint64 {
	endSeqs := map[uint64]uint64{}
	for _, listed := range extents {
		endSeqs[listed.GetTimeline()] = max(endSeqs[listed.GetTimeline()], listed.GetEndSeq())
	}
	return endSeqs
}

// copyStores keeps the final packs that have no purged extent, and rewrites the others.
func copyStores(ctx context.Context, source *catalog, builder *runBuilder) error {
	hasPurgedExtent := map[string]bool{}
	for storeID, extents := range source.extents {
		source.extents[storeID] = slices.DeleteFunc(extents, func(listed extent) bool {
			isPurged := listed.GetTimeline() < source.heads[storeID].GetMinTimeline()
			hasPurgedExtent[listed.pack.GetName()] = hasPurgedExtent[listed.pack.GetName()] || isPurged
			return isPurged
		})
	}
	isKept := func(listed extent) bool { return listed.pack.GetIsFinal() && !hasPurgedExtent[listed.pack.GetName()] }
	reader := builder.newExtentReader(source)
	for _, extents := range source.extents {
		reader.planReads(extents)
	}
	for _, storeID := range source.listStoreIDs() {
		for _, listed := range source.extents[storeID] {
			if builder.selectTimeline(storeID, listed.GetTimeline()); isKept(listed) {
				builder.keepExtent(listed)
			} else if err := copyExtent(ctx, reader, listed, builder); err != nil {
				return err
			}
		}
		builder.endStore(source.heads[storeID])
	}
	return builder.err
}

func copyExtent(ctx context.Context, reader *extentReader, source extent, builder *runBuilder) error {
	if builder.err != nil {
		return builder.err
	}
	if source.hasTombstones() {
		keys, err := reader.readTombstones(ctx, source)
		builder.addTombstones(keys)
		return err
	}
	blocks, err := reader.readBlocks(ctx, source)
	for _, block := range blocks {
		builder.addBlock(block)
	}
	return err
}

// deleteGarbage applies rule 2 to the packs whose names follow afterName. An operator may have put an earlier
// manifest back, so a pack that w has never listed stays until w has uploaded everything.
func (w *writer) deleteGarbage(ctx context.Context, afterName string) error {
	prefix := w.buildPackKey("")
	var keys []string
	for key, err := range w.bucket.List(ctx, prefix, prefix+afterName) {
		if err != nil {
			return err
		}
		keys = append(keys, key)
	}
	release := w.acquireLock()
	wasListed, isListed, listedPacks := map[string]bool{}, map[string]bool{}, map[string][]*backupwire.Pack{}
	for _, packs := range w.packs {
		for _, pack := range packs {
			wasListed[pack.GetName()] = true
		}
	}
	for _, run := range w.manifest.GetRuns() {
		listedPacks[run.GetIndexPack()] = w.packs[run.GetIndexPack()]
		for _, pack := range w.packs[run.GetIndexPack()] {
			isListed[pack.GetName()] = true
		}
	}
	w.packs = listedPacks
	keys = slices.DeleteFunc(keys, func(key string) bool {
		name := strings.TrimPrefix(key, prefix)
		_, isActive := w.activeBuilds[getBuildName(name)]
		return w.hasEnded || isListed[name] || isActive || !w.wasComplete && !wasListed[name] || name >= formatBuildName(w.generation+1, 0)
	})
	release()
	return w.bucket.Delete(ctx, keys)
}
