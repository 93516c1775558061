package archive

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/storage"
	"github.com/wistera/lineal/internal/storage/kv"
)

const testGracePeriod = 4 * time.Minute

var testLimits = sizeLimits{block: 1 << 10, extent: 1 << 10, pack: 4 << 10, upload: 16 << 10, fork: 1 << 10}

// world is a bucket, and a partition whose leaders run the real storage and Archiver. It needs testing/synctest.
type world struct {
	t       *testing.T
	random  *rand.Rand
	objects *objectMap
	limits  sizeLimits
	// chooseFate gets the node that sends a request.
	chooseFate func(sender *replica, description string) (_ requestFate, delay, lateDelay time.Duration)
	goroutines sync.WaitGroup
	replicas   []*replica

	// evictsHistory makes every replica evict all that it can.
	evictsHistory bool

	// configure, if set, changes the Config of each new replica.
	configure func(*Config)

	clusterID string
	log       []storage.Command
	leader    atomic.Pointer[replica]
	idCount   int

	// lostDeletions has, for each store whose deletion a loss has removed from log, the length of log after that loss.
	lostDeletions map[string]int
	// expectedDeletions is the set of the stores that were open during a complete upload since takeoverTime, and were then deleted.
	expectedDeletions map[string]bool
	takeoverTime      time.Time
	revivalTimes      map[string]time.Time

	// mutex guards the following fields. commitTimes has the position of every event that was ever committed.
	mutex                            sync.Mutex
	commitTimes                      map[eventlog.Cursor]int64
	deletionTimes, lastDeletionTimes map[string]time.Time
	archived                         map[timelineKey]timelineContent
	// These show that a run has reached the rare paths.
	purgeCount, forkCount, sharingCount, finalPackCount, coldReadCount int
}

type replica struct {
	engine *kv.Memory
	db     *storage.DB
	// log holds the commands that db has applied.
	log      []storage.Command
	archiver *Archiver
	crash    context.CancelFunc
	// isCopy makes a replica on old disks believe that it leads.
	isCopy bool
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), clusterID: "first", limits: testLimits,
		commitTimes: map[eventlog.Cursor]int64{}, deletionTimes: map[string]time.Time{}, lastDeletionTimes: map[string]time.Time{}, archived: map[timelineKey]timelineContent{},
		lostDeletions: map[string]int{}, expectedDeletions: map[string]bool{}, revivalTimes: map[string]time.Time{},
		chooseFate: func(*replica, string) (requestFate, time.Duration, time.Duration) {
			return fateSuccess, 15 * time.Millisecond, 0
		},
	}
	w.objects = &objectMap{objects: map[string][]byte{}, observeChange: w.checkInvariants}
	w.log = []storage.Command{w.newEpochCommand()}
	t.Cleanup(func() {
		w.crashFormerLeaders()
		w.leader.Load().crash()
		w.goroutines.Wait()
	})
	return w
}

func (w *world) newEpochCommand() storage.Command {
	w.idCount++
	epoch := storage.Epoch{}
	copy(epoch.Key[:], fmt.Sprint("key", w.idCount))
	return storage.Command{Values: []storage.Value{storage.NewEpochValue(epoch)}}
}

func (w *world) newBucket(sender *replica) fakeBucket {
	return fakeBucket{w.objects, func(description string) (requestFate, time.Duration, time.Duration) {
		return w.chooseFate(sender, description)
	}, &w.goroutines}
}

// startReplica starts a node with the entries of log. Unless isCopy, it deposes the leader, which keeps running.
func (w *world) startReplica(clusterID string, log []storage.Command, isCopy bool) {
	w.startOnDisk(kv.NewMemory(), clusterID, log, isCopy)
}

// restartLeader cuts the leader's power, which loses a suffix of its writes, and starts it again.
func (w *world) restartLeader() {
	former := w.leader.Load()
	former.crash()
	w.startOnDisk(former.engine.Crash(w.random.IntN(former.engine.UnsyncedWriteCount()+1)), w.clusterID, w.log, false)
}

func (w *world) startOnDisk(engine *kv.Memory, clusterID string, log []storage.Command, isCopy bool) {
	ctx, cancel := context.WithCancel(context.Background())
	started := &replica{engine: engine, crash: cancel, isCopy: isCopy}
	reader := NewColdReader(w.newBucket(started), 0)
	db, err := storage.Open(engine, storage.Options{BlockSize: testLimits.block, IndexFlushEventCount: 16, ReadArchive: reader.ReadForStorage})
	require.NoError(w.t, err)
	applied, err := db.ReadApplied(0)
	require.NoError(w.t, err)
	started.db, started.log = db, slices.Clone(log[:applied.Index])
	w.applyCommands(started, log[applied.Index:]...)
	w.goroutines.Go(func() {
		defer reader.Close()
		for evictor := (&Evictor{DB: db, Reader: reader, ClusterID: clusterID, CheckID: acceptID}); ctx.Err() == nil; {
			select {
			case <-ctx.Done():
			case <-time.After(DefaultInterval + 1234*time.Microsecond):
				if w.evictsHistory {
					_, err := evictor.EvictBlocks(ctx, []uint64{0}, 0)
					assert.NotErrorAs(w.t, err, new(*storage.GroupError))
				}
			}
		}
	})
	config := Config{
		Bucket: w.newBucket(started), Cluster: backupwire.Source{ClusterID: clusterID, PartitionCount: 1}, DB: db,
		GracePeriod: testGracePeriod, Logger: slog.New(slog.DiscardHandler), limits: w.limits, CheckID: acceptID,
		ListTerms: func(context.Context) (map[uint64]uint64, error) { return map[uint64]uint64{0: 1}, nil },
		ConfirmLeadership: func(context.Context, uint64, uint64) error {
			if !isCopy && w.leader.Load() != started {
				return errors.New("deposed")
			}
			return nil
		},
	}
	if w.configure != nil {
		w.configure(&config)
	}
	started.archiver = NewArchiver(config)
	if w.replicas = append(w.replicas, started); !isCopy {
		w.leader.Store(started)
	}
	w.goroutines.Go(func() { started.archiver.Run(ctx) })
}

func acceptID(context.Context, string) error { return nil }

func (w *world) electLeader() { w.startReplica(w.clusterID, w.log, false) }

func (w *world) crashFormerLeaders() {
	w.replicas = slices.DeleteFunc(w.replicas, func(former *replica) bool {
		if former != w.leader.Load() {
			former.crash()
		}
		return former != w.leader.Load()
	})
}

func (w *world) applyCommands(target *replica, commands ...storage.Command) {
	request := storage.ApplyRequest{}
	for _, command := range commands {
		target.log = append(target.log, command)
		command.Term = 1
		request.Entries = append(request.Entries, &raftpb.Entry{Index: new(uint64(len(target.log))), Term: new(uint64(1)), Data: storage.EncodeCommand(command)})
	}
	results, err := target.db.Apply([]storage.ApplyRequest{request})
	require.NoError(w.t, err)
	for _, result := range results {
		require.Contains(w.t, []storage.Status{storage.StatusCommitted, storage.StatusDeleted, storage.StatusRevived, storage.StatusValuesStored, storage.StatusSummarized}, result.Status)
	}
	for hasMore := true; hasMore; {
		hasMore, err = target.db.Maintain(time.Now())
		require.NoError(w.t, err)
	}
}

func (w *world) commitCommand(command storage.Command) {
	w.log = append(w.log, command)
	w.applyCommands(w.leader.Load(), command)
}

func (w *world) readHead(storeID string) storage.Head {
	head, err := w.leader.Load().db.ReadHead(0, storeID)
	require.NoError(w.t, err)
	return head
}

func (w *world) commitEvents(storeID string, eventCount, tombstoneCount int) {
	head := w.readHead(storeID)
	if head.IsDeleted {
		return
	}
	var commit eventlog.Commit
	var records []byte
	w.mutex.Lock()
	for index := range eventCount {
		w.idCount++
		data := fmt.Sprintf(`"%x%s"`, w.random.Uint64(), strings.Repeat("x", w.random.IntN(100)))
		records = eventlog.AppendRecord(records, &eventlog.Event{ClientID: "device", ID: fmt.Sprint("e.", w.idCount), Type: "noted", Data: []byte(data)})
		w.commitTimes[head.Cursor.Advance(records, index+1)] = time.Now().UnixMilli()
	}
	w.mutex.Unlock()
	for range tombstoneCount {
		w.idCount++
		commit.Tombstones = append(commit.Tombstones, eventlog.EventKey{ClientID: "device", ID: fmt.Sprint("t.", w.idCount)})
	}
	commit.Block = eventlog.NewBlock(head.Cursor, records, eventCount)
	commit.Block.Metadata = eventlog.NewMetadata(eventCount, time.Now().UnixMilli())
	w.commitCommand(storage.Command{Commits: []storage.StoreCommit{{StoreID: storeID, Commit: commit}}})
}

func (w *world) deleteStore(storeID string) {
	if head := w.readHead(storeID); head.Seq > 0 && w.readManifest() != nil {
		completeTime := time.UnixMilli(w.openReader().manifest.GetCompleteTimeMs())
		if completeTime.UnixMilli() > head.CommitTimeMs && completeTime.After(w.takeoverTime) && completeTime.After(w.revivalTimes[storeID]) {
			w.expectedDeletions[storeID] = true
		}
	}
	w.mutex.Lock()
	if _, wasDeleted := w.deletionTimes[storeID]; !wasDeleted {
		w.deletionTimes[storeID] = time.Now()
	}
	w.lastDeletionTimes[storeID] = time.Now()
	w.mutex.Unlock()
	w.commitCommand(storage.Command{DeletedStores: []string{storeID}})
}

func (w *world) wasDeletedAfter(storeID string, timeMs int64) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.lastDeletionTimes[storeID].UnixMilli() >= timeMs
}

// reviveStore begins and ends a revival in one entry.
func (w *world) reviveStore(storeID string) {
	command := w.newEpochCommand()
	command.RevivedStores, command.Values = []string{storeID}, append(command.Values, storage.NewRestoreValue(storeID, uint64(w.idCount)))
	w.revivalTimes[storeID] = time.Now()
	w.commitCommand(command)
}

// truncateLog continues in a new epoch after the first entryCount entries.
func (w *world) truncateLog(entryCount int) {
	for storeID, length := range w.lostDeletions {
		w.lostDeletions[storeID] = min(length, entryCount)
	}
	for _, command := range w.log[entryCount:] {
		for _, storeID := range command.DeletedStores {
			w.lostDeletions[storeID], w.revivalTimes[storeID] = entryCount, time.Now()
		}
	}
	w.log = append(slices.Clone(w.log[:entryCount]), w.newEpochCommand())
}

// hasLostDeletion reports whether a loss has removed a deletion of the store, which no operator has restored since.
func (w *world) hasLostDeletion(storeID string) bool {
	length, isLost := w.lostDeletions[storeID]
	return isLost && !slices.ContainsFunc(w.log[length:], func(command storage.Command) bool { return slices.Contains(command.RevivedStores, storeID) })
}

type timelineKey struct {
	storeID  string
	timeline uint64
}

type timelineContent struct {
	// cursors has the position after each event.
	cursors    []eventlog.Cursor
	tombstones map[eventlog.EventKey]bool
}

func (c *timelineContent) addBlock(storeID string, block eventlog.Block, observeTime func(eventlog.Cursor, int64)) error {
	records, err := block.AppendRecords(nil, 0)
	cursor, times := eventlog.StartCursor(storeID), block.Metadata.ReadTimes()
	if len(c.cursors) > 0 {
		cursor = c.cursors[len(c.cursors)-1]
	}
	for _, record := range records {
		cursor = cursor.Advance(record.Bytes, 1)
		c.cursors = append(c.cursors, cursor)
		observeTime(cursor, times.Next())
	}
	return err
}

func (c timelineContent) covers(other timelineContent) bool {
	count := len(other.cursors)
	return len(c.cursors) >= count && (count == 0 || c.cursors[count-1] == other.cursors[count-1]) &&
		!slices.ContainsFunc(slices.Collect(maps.Keys(other.tombstones)), func(key eventlog.EventKey) bool { return !c.tombstones[key] })
}

// readTimeline also checks that each event was committed, at its time.
func (w *world) readTimeline(reader *Reader, key timelineKey) (timelineContent, error) {
	content := timelineContent{tombstones: map[eventlog.EventKey]bool{}}
	err := reader.ReadTimeline(context.Background(), key.storeID, key.timeline, func(fragment *backupwire.Fragment) error {
		for _, tombstone := range fragment.GetTombstones() {
			content.tombstones[tombstone.Decode()] = true
		}
		w.mutex.Lock()
		defer w.mutex.Unlock()
		blocks, err := fragment.DecodeBlocks()
		for _, block := range blocks {
			err = errors.Join(err, content.addBlock(key.storeID, block, func(cursor eventlog.Cursor, timeMs int64) {
				if w.commitTimes[cursor] != timeMs {
					w.t.Errorf("event %d of %v has the time %d, expected %d", cursor.Seq, key, timeMs, w.commitTimes[cursor])
				}
			}))
		}
		return err
	})
	return content, err
}

func readAll(string) bool { return true }

// checkInvariants requires that a crash at this moment would leave everything that was ever archived, except after a deletion's grace period.
func (w *world) checkInvariants(objects *objectMap) {
	if objects.objects[partitionObjects{}.buildManifestKey()] == nil || w.t.Failed() {
		return
	}
	reader, err := OpenReader(context.Background(), fakeBucket{objectMap: objects}, 0, readAll)
	if !assert.NoError(w.t, err) {
		return
	}
	current := map[timelineKey]timelineContent{}
	for _, store := range reader.ListStores() {
		for timeline := store.MinTimeline; timeline <= store.Timeline; timeline++ {
			current[timelineKey{store.ID, timeline}], err = w.readTimeline(reader, timelineKey{store.ID, timeline})
			assert.NoError(w.t, err)
		}
	}
	w.checkRebuiltManifest(objects, reader.manifest)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for key, previous := range w.archived {
		content, isPresent := current[key]
		if deletionTime, wasDeleted := w.deletionTimes[key.storeID]; !isPresent && wasDeleted && time.Since(deletionTime) >= testGracePeriod {
			w.purgeCount++
		} else if !content.covers(previous) {
			w.t.Errorf("%v had %d events and %d tombstones, and has %d and %d", key, len(previous.cursors), len(previous.tombstones), len(content.cursors), len(content.tombstones))
		}
	}
	w.archived = current
}

// requireEvictedEvents requires that the archive has, at this moment, all that the replicas have evicted. A replica that
// has missed a deletion is an exception after the purge.
func (w *world) requireEvictedEvents() {
	for _, checked := range w.replicas {
		stores, err := checked.db.ListStores(0, "", 0)
		require.NoError(w.t, err)
		for _, store := range stores {
			headers, err := checked.db.ReadStoredBlocks(0, store.ID, 0, 1<<30)
			if require.NoError(w.t, err); len(headers) == 0 || !storage.IsEvicted(headers[0]) {
				continue
			}
			w.objects.mutex.Lock()
			reader := NewColdReader(fakeBucket{objectMap: &objectMap{objects: maps.Clone(w.objects.objects)}}, 0)
			w.objects.mutex.Unlock()
			_, err = reader.ReadBlocks(context.Background(), 0, store.ID, headers)
			reader.Close()
			w.mutex.Lock()
			_, wasDeleted := w.deletionTimes[store.ID]
			w.coldReadCount++
			w.mutex.Unlock()
			if checked == w.leader.Load() || !wasDeleted {
				require.NoError(w.t, err, store.ID)
			}
		}
	}
}

func (w *world) readLocalStore(view *storage.Snapshot, store storage.StoreInfo) timelineContent {
	content := timelineContent{tombstones: map[eventlog.EventKey]bool{}}
	for uint64(len(content.cursors)) < store.Head.Seq {
		blocks, err := view.ReadBlocks(store.ID, uint64(len(content.cursors)), 1<<30)
		require.NoError(w.t, err)
		for _, block := range blocks {
			require.NoError(w.t, content.addBlock(store.ID, block, func(eventlog.Cursor, int64) {}))
		}
	}
	require.NoError(w.t, view.ScanTombstones(store.ID, func(key eventlog.EventKey) error {
		content.tombstones[key] = true
		return nil
	}))
	return content
}

func (w *world) openReader() *Reader {
	w.objects.mutex.Lock()
	objects := &objectMap{objects: maps.Clone(w.objects.objects)}
	w.objects.mutex.Unlock()
	reader, err := OpenReader(context.Background(), fakeBucket{objectMap: objects}, 0, readAll)
	require.NoError(w.t, err)
	return reader
}

// requireComplete compares the archive with the leader. The archive may have more only if mayHaveMore.
func (w *world) requireComplete(mayHaveMore bool) {
	reader := w.openReader()
	view, err := w.leader.Load().db.OpenSnapshot(0)
	require.NoError(w.t, err)
	defer view.Close()
	stores, err := view.ListStores("", 0)
	require.NoError(w.t, err)
	for _, store := range stores {
		head := reader.stored.heads[store.ID]
		require.NotNil(w.t, head, store.ID)
		// After a loss or a takeover, the archive keeps a deletion that the cluster has lost, and reports one that it withholds.
		if isWithheld := store.Head.IsDeleted && !isDeleted(head); isWithheld || head.GetIsDeletionLost() {
			require.True(w.t, mayHaveMore, store.ID)
			require.NotEmpty(w.t, w.leader.Load().archiver.GetStatus().KeepReason, store.ID)
			require.True(w.t, !isWithheld || !w.takeoverTime.IsZero() && !w.expectedDeletions[store.ID], store.ID)
			require.True(w.t, isWithheld || w.hasLostDeletion(store.ID), store.ID)
			require.True(w.t, isWithheld || !store.Head.IsDeleted && w.wasDeletedAfter(store.ID, store.Head.CommitTimeMs), store.ID)
		} else {
			require.Equal(w.t, store.Head.IsDeleted, isDeleted(head), store.ID)
		}
		if !store.Head.IsDeleted {
			archived, err := w.readTimeline(reader, timelineKey{store.ID, head.GetTimeline()})
			require.NoError(w.t, err)
			local := w.readLocalStore(view, store)
			require.True(w.t, archived.covers(local) && (mayHaveMore || local.covers(archived)), "store %s is %+v, and its archive %v", store.ID, store.Head, head)
			require.False(w.t, isNewTimelinePending(head) && !mayHaveMore, store.ID)
			restored := getCurrentHead(head)
			require.True(w.t, restored.GetSeq() == store.Head.Seq || mayHaveMore && restored.GetSeq() > store.Head.Seq, "store %s is %+v, and its archive %v", store.ID, store.Head, head)
			w.sharingCount += len(head.GetForks())
			w.forkCount += int(head.GetTimeline() - head.GetMinTimeline())
		}
	}
	status := w.leader.Load().archiver.GetStatus()
	require.Empty(w.t, status.Error)
	require.False(w.t, status.IsLagging)
}

// startFromSummaries replaces the cluster with one that takes the archive over, and restores only its summaries and tombstones.
func (w *world) startFromSummaries() {
	w.takeOver()
	bucket := w.openReader().bucket
	description, err := ReadDescription(context.Background(), bucket)
	require.NoError(w.t, err)
	reader, err := OpenSummaryReader(context.Background(), bucket, 0)
	require.NoError(w.t, err)
	w.log = []storage.Command{w.newEpochCommand()}
	for _, store := range reader.ListStores() {
		if !store.DeletionTime.IsZero() {
			w.log = append(w.log, storage.Command{DeletedStores: []string{store.ID}})
			continue
		}
		isRestored := map[eventlog.EventKey]bool{}
		require.NoError(w.t, reader.ReadSummaries(context.Background(), store.ID, description.ID, func(fragment *backupwire.Fragment) error {
			for _, summary := range fragment.GetSummaries() {
				w.log = append(w.log, storage.Command{Summaries: []storage.StoreSummary{{StoreID: store.ID, Data: summary}}})
			}
			blocks, err := fragment.DecodeBlocks()
			require.NoError(w.t, err)
			for _, block := range blocks {
				plain, err := block.Decompress()
				require.NoError(w.t, err)
				w.log = append(w.log, storage.Command{Commits: []storage.StoreCommit{{StoreID: store.ID, Commit: eventlog.Commit{Block: plain}}}})
			}
			commit := eventlog.Commit{Block: eventlog.Block{Start: fragment.End(), End: fragment.End()}}
			for _, key := range fragment.GetTombstones() {
				if !isRestored[key.Decode()] {
					isRestored[key.Decode()], commit.Tombstones = true, append(commit.Tombstones, key.Decode())
				}
			}
			w.log = append(w.log, storage.Command{Commits: []storage.StoreCommit{{StoreID: store.ID, Commit: commit}}})
			return nil
		}))
	}
	w.electLeader()
}

// requireNoGarbage requires that every stored byte is an index or belongs to a store that is not deleted.
func (w *world) requireNoGarbage() {
	reader, usedSizes := w.openReader(), map[string]uint64{}
	for _, run := range reader.manifest.GetRuns() {
		usedSizes[reader.buildPackKey(run.GetIndexPack())] += run.GetHeadsSize() + run.GetExtentsSize()
	}
	for _, run := range reader.manifest.GetRuns() {
		if condensed := run.GetCondensed(); condensed != nil {
			usedSizes[reader.buildPackKey(condensed.GetIndexPack())] += condensed.GetHeadsSize() + condensed.GetExtentsSize()
			stored, err := reader.readCatalog(context.Background(), []*backupwire.Run{condensed}, true)
			require.NoError(w.t, err)
			for storeID, extents := range stored.extents {
				reader.stored.extents[storeID] = append(reader.stored.extents[storeID], extents...)
			}
		}
	}
	for storeID, extents := range reader.stored.extents {
		for _, listed := range extents {
			if head := reader.stored.heads[storeID]; (!isDeleted(head) || head.GetIsDeletionLost()) && listed.GetTimeline() >= head.GetMinTimeline() {
				usedSizes[reader.buildPackKey(listed.pack.GetName())] += listed.GetSize()
			}
			if listed.pack.GetIsFinal() {
				w.finalPackCount++
			}
		}
	}
	storedSizes := map[string]uint64{}
	for key, data := range reader.bucket.(fakeBucket).objects {
		if strings.HasPrefix(key, reader.buildPackKey("")) {
			storedSizes[key] = uint64(len(data))
		}
	}
	require.Equal(w.t, usedSizes, storedSizes)
}
