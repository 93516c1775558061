package replication

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/base/planted"
	"github.com/wistera/lineal/internal/core/replication/replicationpb"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage"
)

// Disk executes a Host's tasks. Tasks of different workers may run concurrently.
type Disk struct{ db *storage.DB }

// NewDisk returns a Disk that uses db.
func NewDisk(db *storage.DB) *Disk { return &Disk{db: db} }

// Run executes task and stores its results, and any error, in it. It touches no
// state of the Host, so it may run on any goroutine.
func (d *Disk) Run(task *Task) {
	switch task.Worker {
	case LogWorker:
		if task.err = d.writeNodeRecord(task.nodeRecord); task.err == nil {
			task.err = d.writeLogs(task)
		}
	case ApplyWorker:
		task.err = d.applyEntries(task)
	case FetchWorker:
		for _, item := range task.fetches {
			item.entries, item.err = d.db.ReadEntries(item.group, item.low, item.high, maxMessageSize)
		}
	case SnapshotWorker:
		for _, operation := range task.snapshots {
			operation.run(d)
		}
	default:
		for _, item := range task.loads {
			d.runLoad(item)
		}
	}
}

// runLoad reads what item needs before it is applied, or the digest of a checkpoint afterwards.
func (d *Disk) runLoad(item *applyItem) {
	if item.view == nil {
		d.db.LoadState(item.group, item.missing)
		return
	}
	defer item.view.Close()
	digest, err := item.view.ComputeDigest()
	item.hash, item.damage = digest.Hash, err
}

// findDamagedGroup returns the group whose stored data caused err, if there is one.
func findDamagedGroup(err error) (group uint64, isFound bool) {
	if groupError, isGroupError := errors.AsType[*storage.GroupError](err); isGroupError && errors.Is(err, eventlog.ErrCorrupt) {
		return groupError.Group, true
	}
	return 0, false
}

// writeLogs leaves out the groups that turn out to be damaged, so that the others carry on.
func (d *Disk) writeLogs(task *Task) error {
	updates := make([]storage.RaftUpdate, 0, len(task.writes))
	for index := range task.writes {
		if write := &task.writes[index]; write.hasUpdate() {
			updates = append(updates, write.update)
		}
	}
	for len(updates) > 0 {
		err := d.db.WriteRaft(updates, task.ShouldSync && !planted.IsActive(planted.AcknowledgeBeforeSync))
		if err == nil {
			break
		}
		group, isDamaged := findDamagedGroup(err)
		if !isDamaged {
			return err
		}
		updates = slices.DeleteFunc(updates, func(update storage.RaftUpdate) bool { return update.Group == group })
		for index := range task.writes {
			if task.writes[index].update.Group == group {
				task.writes[index].damage = err
			}
		}
	}
	for index := range task.writes {
		if write := &task.writes[index]; write.update.Group == MetadataGroup && write.update.Install != nil && write.damage == nil {
			write.values, write.damage = d.db.ReadValues(MetadataGroup)
		}
	}
	return nil
}

// applyEntries leaves out the groups that turn out to be damaged, so that the others carry on.
func (d *Disk) applyEntries(task *Task) (err error) {
	requests := make([]storage.ApplyRequest, len(task.applies))
	for index, item := range task.applies {
		requests[index] = storage.ApplyRequest{
			Group: item.group, Entries: item.entries, Applied: getEntryID(item.getLastEntry()), ConfState: item.confState,
			MayDefer: !item.wasDeferred, MayPostpone: item.isOnlyCopy,
		}
		if item.group == MetadataGroup {
			if item.values, err = decodeValues(item.entries); err != nil {
				return err
			}
			requests[index].Entries, requests[index].Values = nil, item.values
		}
	}
	for {
		if task.results, err = d.db.Apply(requests); err == nil {
			break
		}
		group, isDamaged := findDamagedGroup(err)
		if !isDamaged {
			return err
		}
		requests = slices.DeleteFunc(requests, func(request storage.ApplyRequest) bool { return request.Group == group })
		task.applies[slices.IndexFunc(task.applies, func(item *applyItem) bool { return item.group == group })].damage = err
	}
	for _, item := range task.applies {
		if item.damage == nil {
			item.missing, requests = requests[0].Missing, requests[1:]
		}
		item.checkpointIndex = d.db.GetCheckpointIndex(item.group)
		if item.getLastEntry().GetType() == checkpointEntryType && item.damage == nil && len(item.missing) == 0 {
			item.view, item.damage = d.db.OpenView(item.group)
		}
	}
	return nil
}

func decodeValues(entries []*raftpb.Entry) ([]storage.Value, error) {
	var values []storage.Value
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryNormal || len(entry.GetData()) == 0 {
			continue
		}
		batch := &replicationpb.ValueBatch{}
		if err := proto.Unmarshal(entry.GetData(), batch); err != nil {
			return nil, fmt.Errorf("decode metadata entry %d: %w", entry.GetIndex(), err)
		}
		if batch.Version != formatVersion {
			return nil, fmt.Errorf("decode metadata entry %d: version is %d, expected %d", entry.GetIndex(), batch.Version, formatVersion)
		}
		for _, value := range batch.Values {
			values = append(values, storage.Value{Key: value.Key, Data: value.Data})
		}
	}
	return values, nil
}

func (o *readChunksOperation) run(d *Disk) {
	t := o.transfer
	if t.source == nil {
		if t.source, o.err = d.db.OpenSnapshot(o.group); o.err != nil {
			return
		}
	} else if o.inventory != nil {
		o.err = t.source.OmitBlocks(o.inventory)
	}
	for o.err == nil && !o.isRead && len(o.chunks) < o.maxCount {
		if chunk, err := t.source.Next(); errors.Is(err, io.EOF) {
			o.isRead = true
		} else {
			o.chunks, o.err = append(o.chunks, chunk), err
		}
	}
	o.readSize, o.totalSize = t.source.GetProgress()
}

func (o closeSourceOperation) run(*Disk) {
	if o.transfer.source != nil {
		// Releasing a view changes no data.
		_ = o.transfer.source.Close()
	}
}

func (o *writeChunksOperation) run(d *Disk) {
	t := o.transfer
	if t.installer == nil {
		t.installer, o.err = d.db.BeginInstall(o.group)
	}
	isComplete := false
	for index := 0; o.err == nil && index < len(o.chunks); index++ {
		isComplete, o.err = t.installer.Write(o.chunks[index])
	}
	if isComplete {
		o.snapshot = buildSnapshot(t.installer.Applied, t.installer.ConfState)
		if o.committed.Index > 0 && !HasResetBetween(o.committed.Term, t.installer.Applied.Term) {
			o.discontinuedStoreID = t.installer.FindDiscontinuedStore()
		}
	} else if o.needsInventory && o.err == nil {
		o.inventory = t.installer.BuildInventory()
	}
}

func (o abortInstallOperation) run(*Disk) {
	if o.transfer.installer != nil {
		// The next installation or restart deletes what remains, and a failed disk fails the log worker.
		_ = o.transfer.installer.Abort()
	}
}
