package archive

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/storage"
)

// maxEpochCount bounds the epochs that a manifest remembers.
const maxEpochCount = 16

var (
	// ErrOldCopy means that the archive has changes of the partition's own epoch that the cluster lacks.
	ErrOldCopy = errors.New("the cluster runs on old disks, or a copy of it has written the archive; " +
		"add the missing events with lineal restore, or continue from the cluster's state with lineal admin take-over-archive")
	// errWriterEnded means that a new writer can continue at once.
	errWriterEnded = errors.New("the writer has ended")
)

// writer extends the archive of one partition from this node's replica. One upload and one repack may run at a time.
type writer struct {
	partitionObjects
	*Archiver
	generation, epoch uint64
	pacer             *partitionPacer

	// The following fields belong to uploads. backlog holds the changes that the archive lacks.
	tracker  *storage.ChangeTracker
	epochKey eventlog.EpochKey
	heads    map[string]*backupwire.StoreHead
	backlog  map[string]storage.StoreChange
	// backlogSize estimates the bytes of records that the latest upload has left. completeTime is the latest Manifest.CompleteTimeMs that this writer has stored.
	backlogSize  int64
	completeTime time.Time
	checkpoints  []checkpoint
	// mayBeStale means that the term has ended, so the replica may lack acknowledged events.
	mayBeStale bool
	// retainedIDs is the set of the deleted stores that await their purge.
	retainedIDs map[string]struct{}
	// withheldIDs is the set of the stores that are deleted in the cluster, but stay open in the archive.
	withheldIDs map[string]struct{}
	// lostIDs and revivingIDs are the sets of the stores that are deleted in the archive, but open or in a revival in the cluster.
	lostIDs, revivingIDs map[string]struct{}
	// storeErrs has the failures of the latest upload. purgeErr is what postpones a purge, if anything does.
	storeErrs map[string]error
	purgeErr  error
	// age continues Manifest.AgeMs up to ageTime.
	age     time.Duration
	ageTime time.Time

	// lock guards the following fields. It is held while the manifest is replaced.
	lock     chan struct{}
	manifest *backupwire.Manifest
	version  string
	// packs holds the packs of each run, by Run.IndexPack.
	packs map[string][]*backupwire.Pack
	// activeBuilds is the set of the build names whose packs may still become a run.
	activeBuilds map[string]struct{}
	buildCount   uint64
	// wasComplete means that the runs have had all of the replica's events, so no unlisted pack has the only copy of one.
	wasComplete bool
	// hasEnded means that manifest may differ from the stored one.
	hasEnded bool
}

// openWriter applies rule 1, unless the archive shows that this cluster must not write it.
func (a *Archiver) openWriter(ctx context.Context, partition, term uint64, pacer *partitionPacer) (_ *writer, err error) {
	w := &writer{
		partitionObjects: partitionObjects{a.config.Bucket, partition}, Archiver: a, pacer: pacer, lock: make(chan struct{}, 1),
		backlog: map[string]storage.StoreChange{}, retainedIDs: map[string]struct{}{}, withheldIDs: map[string]struct{}{}, activeBuilds: map[string]struct{}{},
		lostIDs: map[string]struct{}{}, revivingIDs: map[string]struct{}{},
	}
	a.mutex.Lock()
	archiveID := a.archiveID
	a.mutex.Unlock()
	if storeID, expectedID, err := a.config.DB.FindEvictedStore(partition, archiveID); err != nil {
		return nil, err
	} else if storeID != "" {
		return nil, storage.NewOtherArchiveError(storeID, expectedID, archiveID)
	}
	readTime := time.Now()
	if w.manifest, w.version, err = w.readOrStartManifest(ctx, a.config.Cluster.ClusterID); err != nil {
		return nil, err
	} else if pacer.recordLatency(readTime); !a.config.isOwnID(w.manifest.GetClusterId()) {
		return nil, newOwnerError(w.bucket, w.manifest.GetClusterId())
	}
	stored, err := w.readCatalog(ctx, w.manifest.GetRuns(), false)
	if err != nil {
		return nil, err
	}
	w.heads, w.packs, w.age, w.ageTime = stored.heads, stored.packs, decodeAge(w.manifest.GetAgeMs()), time.Now()
	// After this, the replica has everything that any leader had uploaded when the manifest was read.
	if err := a.config.ConfirmLeadership(ctx, partition, term); err != nil {
		return nil, err
	}
	w.tracker = a.config.DB.TrackChanges(partition)
	if err = w.adoptEpoch(); err == nil {
		// The time keeps generations rising even if an operator deletes the partition's objects.
		w.generation = max(w.manifest.GetGeneration()+1, uint64(time.Now().UnixMilli()))
		err = w.changeManifest(ctx, func(next *backupwire.Manifest) {
			next.ClusterId, next.Generation = a.config.Cluster.ClusterID, w.generation
		})
	}
	if err != nil {
		w.tracker.Close()
		return nil, err
	}
	return w, nil
}

func computeEpochID(key eventlog.EpochKey) uint64 {
	hash := sha256.Sum256(key[:])
	return binary.LittleEndian.Uint64(hash[:])
}

// adoptEpoch puts all stores into the backlog, and the partition's epoch into the manifest.
func (w *writer) adoptEpoch() error {
	changes, err := w.tracker.TakeChanges()
	if err != nil {
		return err
	} else if changes.EpochKey == (eventlog.EpochKey{}) {
		return fmt.Errorf("partition %d has no epoch yet: %w", w.partition, errWriterEnded)
	}
	epochID, epochIDs := computeEpochID(changes.EpochKey), w.manifest.GetEpochIds()
	if index := slices.Index(epochIDs, epochID); index < 0 {
		w.manifest.Epoch, w.manifest.EpochIds = w.manifest.GetEpoch()+1, append(epochIDs[max(len(epochIDs)-maxEpochCount, 0):], epochID)
		if len(epochIDs) == 0 || changes.HistoryID != w.manifest.GetHistoryId() {
			w.manifest.HistoryEpoch = w.manifest.GetEpoch()
		}
	} else if index < len(epochIDs)-1 {
		return fmt.Errorf("%s is from after a later restore or loss of data: %w", w.bucket.Locate(w.buildManifestKey()), ErrOldCopy)
	}
	w.epoch, w.epochKey, w.manifest.HistoryId = w.manifest.GetEpoch(), changes.EpochKey, changes.HistoryID
	for _, change := range changes.Stores {
		w.backlog[change.ID] = change
	}
	for storeID, archived := range w.heads {
		w.recordHead(archived)
		if err := w.checkNotBehind(archived, w.backlog[storeID].Head); err != nil {
			return err
		}
	}
	return nil
}

func (w *writer) checkNotBehind(archived *backupwire.StoreHead, local storage.Head) error {
	if archived.GetEpoch() != w.epoch || local.IsDeleted {
		return nil
	}
	if isDeleted(archived) && !archived.GetIsDeletionLost() || local.Seq < archived.GetSeq() || local.TombstoneCount < archived.GetTombstoneCount() ||
		local.Seq > 0 && local.Seq == archived.GetSeq() && local.Hash != archived.GetHash() {
		return newOldCopyError(archived, local)
	}
	return nil
}

func newOldCopyError(archived *backupwire.StoreHead, local storage.Head) error {
	return fmt.Errorf("store %q has seq %d in the cluster, and lacks changes that the archive has at seq %d: %w", archived.GetStoreId(), local.Seq, archived.GetSeq(), ErrOldCopy)
}

func (w *writer) recordHead(head *backupwire.StoreHead) {
	if w.heads[head.GetStoreId()] = head; isRetained(head) {
		w.retainedIDs[head.GetStoreId()] = struct{}{}
	} else {
		delete(w.retainedIDs, head.GetStoreId())
	}
	if delete(w.lostIDs, head.GetStoreId()); head.GetIsDeletionLost() {
		w.lostIDs[head.GetStoreId()] = struct{}{}
	}
}

func (w *writer) acquireLock() (release func()) {
	w.lock <- struct{}{}
	return func() { <-w.lock }
}

func (w *writer) getManifest() (_ *backupwire.Manifest, hasEnded bool) {
	defer w.acquireLock()()
	return w.manifest, w.hasEnded
}

func (w *writer) markComplete() {
	defer w.acquireLock()()
	w.wasComplete = true
}

func (w *writer) mayDeleteUnknownPacks() bool {
	defer w.acquireLock()()
	return w.wasComplete
}

// checkManifest fails unless the stored manifest is this writer's.
func (w *writer) checkManifest(ctx context.Context) error {
	defer w.acquireLock()()
	_, version, err := w.readManifest(ctx)
	if err == nil && version != w.version {
		return errWriterEnded
	}
	return err
}

// changeManifest calls change with the lock.
func (w *writer) changeManifest(ctx context.Context, change func(next *backupwire.Manifest)) error {
	defer w.acquireLock()()
	if w.hasEnded {
		return errWriterEnded
	}
	next := proto.CloneOf(w.manifest)
	change(next)
	startTime := time.Now()
	version, err := w.replaceManifest(ctx, next, w.version)
	if w.hasEnded = err != nil; err == nil {
		w.pacer.recordLatency(startTime)
		w.manifest, w.version = next, version
	}
	return err
}

// beginBuild returns a builder whose packs are not garbage until endBuild.
func (w *writer) beginBuild(ctx context.Context, shared resources) (_ *runBuilder, endBuild func()) {
	defer w.acquireLock()()
	w.buildCount++
	name := formatBuildName(w.generation, w.buildCount)
	w.activeBuilds[name] = struct{}{}
	builder := newRunBuilder(ctx, w.partitionObjects, shared, name)
	return builder, func() {
		builder.releaseBuffer()
		defer w.acquireLock()()
		delete(w.activeBuilds, name)
	}
}
