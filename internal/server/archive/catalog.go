package archive

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/server/objectstore"
)

const (
	checksumSize = 4
	// A pack with up to maxPrefetchedSize bytes before its index is read in one request with that.
	maxPrefetchedSize = 128 << 10
	indexParallelism  = 8
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

// partitionObjects reads and writes the objects of one partition.
type partitionObjects struct {
	bucket    objectstore.Bucket
	partition uint64
}

func (p partitionObjects) buildKey(name string) string {
	return fmt.Sprintf("%s%05d/%s", partitionsPrefix, p.partition, name)
}

func (p partitionObjects) buildManifestKey() string        { return p.buildKey("manifest") }
func (p partitionObjects) buildPackKey(name string) string { return p.buildKey("packs/" + name) }

// decodeMessage verifies data, which is a part of the object key.
func (p partitionObjects) decodeMessage(key string, data []byte, expectedChecksum uint32, message proto.Message) error {
	if checksum := computeChecksum(data); checksum != expectedChecksum {
		return newDamageError(p.bucket, key, fmt.Errorf("CRC-32C is %08x, expected %08x", checksum, expectedChecksum))
	}
	if err := proto.Unmarshal(data, message); err != nil {
		return newDamageError(p.bucket, key, err)
	}
	return nil
}

func (p partitionObjects) readManifest(ctx context.Context) (_ *backupwire.Manifest, version string, _ error) {
	key, manifest := p.buildManifestKey(), &backupwire.Manifest{}
	data, version, err := p.bucket.Get(ctx, key)
	if err != nil {
		return nil, "", err
	}
	size := len(data) - checksumSize
	if size <= 0 {
		return nil, "", newDamageError(p.bucket, key, fmt.Errorf("it has %d bytes", len(data)))
	}
	if err = p.decodeMessage(key, data[:size], binary.LittleEndian.Uint32(data[size:]), manifest); err == nil && manifest.GetPartition() != p.partition {
		err = newDamageError(p.bucket, key, fmt.Errorf("it belongs to partition %d", manifest.GetPartition()))
	}
	return manifest, version, err
}

// readOrStartManifest returns an empty manifest and version if the partition has no objects.
func (p partitionObjects) readOrStartManifest(ctx context.Context, clusterID string) (_ *backupwire.Manifest, version string, _ error) {
	manifest, version, err := p.readManifest(ctx)
	if errors.Is(err, objectstore.ErrNotFound) {
		// A new manifest would make garbage of the packs of a lost one.
		return &backupwire.Manifest{ClusterId: clusterID, Partition: p.partition}, "", checkNoObjects(ctx, p.bucket, p.buildPackKey(""), err)
	}
	return manifest, version, err
}

func (p partitionObjects) replaceManifest(ctx context.Context, manifest *backupwire.Manifest, version string) (newVersion string, _ error) {
	manifest.Nonce = rand.Text()
	data, err := proto.Marshal(manifest)
	if err != nil {
		return "", err
	}
	return p.bucket.Replace(ctx, p.buildManifestKey(), binary.LittleEndian.AppendUint32(data, computeChecksum(data)), version)
}

func (p partitionObjects) readRange(ctx context.Context, packName string, offset, size uint64) ([]byte, error) {
	data, err := p.bucket.GetRange(ctx, p.buildPackKey(packName), offset, size)
	if err == nil && uint64(len(data)) != size {
		err = newDamageError(p.bucket, p.buildPackKey(packName), fmt.Errorf("it ends before byte %d", offset+size))
	}
	return data, err
}

// extent is a backupwire.Extent with its pack.
type extent struct {
	*backupwire.Extent
	pack *backupwire.Pack
	// untilSeq, unless it is 0, ends the events early, because the selected timeline has other ones after it.
	untilSeq uint64
}

// GetEndSeq replaces the method of backupwire.Extent.
func (e extent) GetEndSeq() uint64 { return cmp.Or(e.untilSeq, e.Extent.GetEndSeq()) }

func findEndSeq(extents []extent) (endSeq uint64) {
	for _, listed := range extents {
		endSeq = max(endSeq, listed.GetEndSeq())
	}
	return endSeq
}

func (e extent) hasTombstones() bool  { return e.GetEndSeq() == 0 }
func (e extent) getEndOffset() uint64 { return e.GetOffset() + e.GetSize() }

// catalog is the merged index of consecutive runs.
type catalog struct {
	heads map[string]*backupwire.StoreHead
	// packs holds the packs of each run, by Run.IndexPack.
	packs map[string][]*backupwire.Pack
	// extents is in the order in which a store is read: by timeline, and the events before the tombstones.
	extents map[string][]extent
	// prefetched holds the content of small packs, by name.
	prefetched map[string][]byte
	// problems holds the damage that readIntactCatalog has skipped.
	problems []error
	// lacksHeads means that the manifest or the heads of a run are lost, so a store may have an outdated one.
	lacksHeads bool
}

// MayLackDeletions reports whether OpenPartialReader has skipped the manifest or the heads of a run.
func (r *Reader) MayLackDeletions() bool { return r.stored.lacksHeads }

func (c *catalog) listStoreIDs() []string { return slices.Sorted(maps.Keys(c.heads)) }

// selectExtents also returns those that timeline shares with earlier ones.
func (c *catalog) selectExtents(storeID string, timeline uint64) (selected []extent) {
	for _, part := range listSegments(c.heads[storeID], timeline) {
		for _, listed := range c.selectOwnExtents(storeID, part.timeline) {
			if listed.hasTombstones() && part.timeline != timeline {
				break
			}
			listed, isLast := part.cutExtent(listed)
			if selected = append(selected, listed); isLast {
				break
			}
		}
	}
	return selected
}

func (c *catalog) selectOwnExtents(storeID string, timeline uint64) []extent {
	return slices.DeleteFunc(slices.Clone(c.extents[storeID]), func(listed extent) bool { return listed.GetTimeline() != timeline })
}

type runIndex struct {
	heads      backupwire.RunHeads
	extents    backupwire.RunExtents
	prefetched []byte
	damageErr  error
	lacksHeads bool
}

func (p partitionObjects) readIndex(ctx context.Context, run *backupwire.Run, needsExtents bool, index *runIndex) error {
	key, offset, end := p.buildPackKey(run.GetIndexPack()), run.GetIndexOffset(), run.GetIndexOffset()+run.GetHeadsSize()
	if needsExtents {
		if end += run.GetExtentsSize(); offset <= maxPrefetchedSize {
			offset = 0
		}
	}
	data, err := p.readRange(ctx, run.GetIndexPack(), offset, end-offset)
	if err != nil {
		return err
	}
	if offset == 0 {
		index.prefetched, data = data[:run.GetIndexOffset()], data[run.GetIndexOffset():]
	}
	if err := p.decodeMessage(key, data[:run.GetHeadsSize()], run.GetHeadsChecksum(), &index.heads); err != nil || !needsExtents {
		return err
	}
	if err := p.decodeMessage(key, data[run.GetHeadsSize():], run.GetExtentsChecksum(), &index.extents); err != nil {
		return err
	}
	index.extents.Trailer = nil
	for _, listed := range index.extents.GetExtents() {
		if listed.GetStoreIndex() >= uint64(len(index.heads.GetStores())) || listed.GetPackIndex() >= uint64(len(index.heads.GetPacks())) {
			return newDamageError(p.bucket, key, fmt.Errorf("an extent has store %d and pack %d", listed.GetStoreIndex(), listed.GetPackIndex()))
		}
	}
	return nil
}

// readCatalog leaves out the extents and the prefetched packs unless needsExtents.
func (p partitionObjects) readCatalog(ctx context.Context, runs []*backupwire.Run, needsExtents bool) (*catalog, error) {
	return mergeIndexes(ctx, runs, func(ctx context.Context, run *backupwire.Run, index *runIndex) error {
		return p.readIndex(ctx, run, needsExtents, index)
	})
}

// readIntactCatalog leaves out the extents of each run whose index is missing or damaged.
func (p partitionObjects) readIntactCatalog(ctx context.Context, runs []*backupwire.Run) (*catalog, error) {
	return mergeIndexes(ctx, runs, func(ctx context.Context, run *backupwire.Run, index *runIndex) error {
		damageErr := p.readIndex(ctx, run, true, index)
		if !IsDamage(damageErr) {
			return damageErr
		}
		// Its heads may survive, and keep a store deleted whose events are in other runs.
		for _, source := range []*backupwire.Run{run, cmp.Or(run.GetCondensed(), run)} {
			*index = runIndex{damageErr: damageErr}
			if err := p.readIndex(ctx, source, false, index); !IsDamage(err) {
				index.prefetched = nil
				return err
			}
		}
		*index = runIndex{damageErr: damageErr, lacksHeads: true}
		index.heads.Stores = run.GetDeletions()
		return nil
	})
}

func mergeIndexes(ctx context.Context, runs []*backupwire.Run, readIndex func(context.Context, *backupwire.Run, *runIndex) error) (*catalog, error) {
	indexes := make([]runIndex, len(runs))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(indexParallelism)
	for runNumber, run := range runs {
		reads.Go(func() error { return readIndex(ctx, run, &indexes[runNumber]) })
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	result := &catalog{heads: map[string]*backupwire.StoreHead{}, packs: map[string][]*backupwire.Pack{}, extents: map[string][]extent{}, prefetched: map[string][]byte{}}
	for runNumber, run := range runs {
		index := &indexes[runNumber]
		if index.damageErr != nil {
			result.problems, result.lacksHeads = append(result.problems, index.damageErr), result.lacksHeads || index.lacksHeads
		}
		result.packs[run.GetIndexPack()], result.prefetched[run.GetIndexPack()] = index.heads.GetPacks(), index.prefetched
		for _, head := range index.heads.GetStores() {
			result.heads[head.GetStoreId()] = head
		}
		for _, listed := range index.extents.GetExtents() {
			storeID := index.heads.Stores[listed.GetStoreIndex()].GetStoreId()
			result.extents[storeID] = append(result.extents[storeID], extent{Extent: listed, pack: index.heads.Packs[listed.GetPackIndex()]})
		}
	}
	for _, extents := range result.extents {
		// Subtracting 1 moves the tombstones, whose EndSeq is 0, behind the events.
		slices.SortStableFunc(extents, func(a, b extent) int {
			return cmp.Or(cmp.Compare(a.GetTimeline(), b.GetTimeline()), cmp.Compare(a.GetEndSeq()-1, b.GetEndSeq()-1))
		})
	}
	return result, nil
}

func getCursor(head *backupwire.StoreHead) eventlog.Cursor {
	return eventlog.Cursor{Seq: head.GetSeq(), Hash: head.GetHash()}
}

func isDeleted(head *backupwire.StoreHead) bool { return head.GetDeletionTimeMs() != 0 }

// hasContent reports whether the store may have extents that are not purged.
func hasContent(head *backupwire.StoreHead) bool {
	return head.GetSeq() > 0 || head.GetTombstoneCount() > 0 || head.GetTimeline() > head.GetMinTimeline()
}
