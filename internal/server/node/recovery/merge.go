package recovery

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/outage"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/server/node/datadir"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/node/rpc"
	"github.com/wistera/lineal/internal/storage"
)

const (
	// mergeWaitTimeout is below the time after which the CLI leaves a silent node.
	mergeWaitTimeout  = 10 * time.Second
	mergePollInterval = 100 * time.Millisecond
	// donorViewTimeout closes the view of a merge that has ended or failed.
	donorViewTimeout = 5 * time.Minute
	// minMergeFreeSize leaves 256 MiB after the flush of the memtables that a merge has filled.
	minMergeFreeSize = 256<<20 + 2*datadir.MaxMemTableSize
)

// storeMerger stages the stores of a replication.Reset's donors on its source, and serves this node's stores as a donor.
type storeMerger struct {
	env       *nodeenv.Environment
	loop      nodeenv.Loop
	disk      *datadir.Disk
	pollOrder rpc.Procedure[[]replication.Reset, int]
	pollPart  rpc.Procedure[donorRequest, donorReply]

	// stagingMutex runs one merge at a time.
	stagingMutex sync.Mutex
	// mutex guards both maps, whose keys are groups, and the results of the merges.
	mutex  sync.Mutex
	merges map[uint64]*storeMerge
	views  map[uint64]*donorView
}

// storeMerge outlasts the command that has started it, so that a repeated command finds its result.
type storeMerge struct {
	last   storage.EntryID
	donors []replication.Donor
	// Both are nil while the merge runs.
	staged *storage.Installer
	err    error
}

type donorRequest struct {
	Group uint64 `json:"group"`
	// ViewID names the view that the request with Ordinal 0 opens. Maintenance changes keys, so all parts need one view.
	ViewID  uint64              `json:"view_id"`
	Ordinal uint64              `json:"ordinal"`
	Part    storage.PartRequest `json:"part"`
}

// donorReply has no Part while the read runs, since a bad sector can take longer than rpc.ProcedureTimeout.
type donorReply struct {
	Part *storage.Part `json:"part"`
}

type donorView struct {
	id         uint64
	snapshot   *storage.Snapshot
	closeTimer *time.Timer
	lastRead   *donorRead
}

// donorRead has its result and err once done is closed.
type donorRead struct {
	ordinal uint64
	done    chan struct{}
	result  storage.Part
	err     error
}

func newStoreMerger(loop nodeenv.Loop, disk *datadir.Disk, calls *rpc.Calls) *storeMerger {
	m := &storeMerger{env: loop.Environment(), loop: loop, disk: disk, merges: map[uint64]*storeMerge{}, views: map[uint64]*donorView{}}
	m.pollOrder = rpc.Register(calls, "stage_donor_stores", func(_ context.Context, resets []replication.Reset) (int, error) {
		ready, err := m.prepareResets(resets)
		return len(resets) - len(ready), err
	})
	m.pollPart = rpc.Register(calls, "read_donor_part", func(_ context.Context, request donorRequest) (donorReply, error) {
		started, err := m.startRead(request)
		if err != nil {
			return donorReply{}, err
		}
		select {
		case <-started.done:
			return donorReply{&started.result}, started.err
		case <-time.After(rpc.ProcedureTimeout / 4):
			return donorReply{}, nil
		}
	})
	return m
}

// waitUntilStaged starts the merges of order on its node, and returns nil once all of them have finished.
func (m *storeMerger) waitUntilStaged(ctx context.Context, order outage.Order) error {
	resets := slices.DeleteFunc(slices.Clone(order.Resets), func(reset replication.Reset) bool { return len(reset.Donors) == 0 })
	for endTime := time.Now().Add(mergeWaitTimeout); len(resets) > 0; {
		pendingCount, err := m.pollOrder(ctx, order.NodeID, resets)
		if err != nil || pendingCount == 0 {
			return err
		}
		if time.Now().After(endTime) || !m.env.Sleep(mergePollInterval) {
			return fmt.Errorf("node %d is still copying the stores of %d partitions from more recent, damaged replicas; repeat the command: %w",
				order.NodeID, pendingCount, backend.ErrUnavailable)
		}
	}
	return nil
}

// prepareResets returns those of resets that can start now, with NewerStores set, and starts the missing merges.
func (m *storeMerger) prepareResets(resets []replication.Reset) (ready []replication.Reset, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, reset := range resets {
		switch merge := m.merges[reset.Group]; {
		case len(reset.Donors) == 0:
			ready = append(ready, reset)
		case merge != nil && merge.err != nil:
			delete(m.merges, reset.Group)
			err = fmt.Errorf("copy the stores of partition %d from its damaged replicas (%s); repeat the command: %w", reset.Group, merge.err.Error(), backend.ErrUnavailable)
		case merge != nil && merge.staged == nil:
		case merge != nil && merge.last == reset.Last && slices.Equal(merge.donors, reset.Donors) && merge.staged.IsCurrent():
			reset.NewerStores = merge.staged
			ready = append(ready, reset)
		default:
			m.startMerge(reset)
		}
	}
	return ready, err
}

// startMerge requires m.mutex.
func (m *storeMerger) startMerge(reset replication.Reset) {
	merge := &storeMerge{last: reset.Last, donors: reset.Donors}
	m.merges[reset.Group] = merge
	// A served call can outlast m.env.Goroutines. The merge ends at its next step once the node has stopped.
	go func() {
		staged, err := m.stageStores(reset)
		m.loop.ReportDamage(reset.Group, err)
		m.mutex.Lock()
		defer m.mutex.Unlock()
		merge.staged, merge.err = staged, err
	}()
}

func (m *storeMerger) stageStores(reset replication.Reset) (*storage.Installer, error) {
	m.stagingMutex.Lock()
	defer m.stagingMutex.Unlock()
	openDonor := func(nodeID uint64) replication.PartReader { return m.openDonor(reset.Group, nodeID) }
	return reset.MergeDonors(m.env.Context, m.disk.DB, openDonor, m.checkFreeSpace)
}

func (m *storeMerger) openDonor(group, nodeID uint64) replication.PartReader {
	m.env.Logger.Warn("copying the readable stores of a more recent, damaged replica", "group", group, "donor_node_id", nodeID)
	request := donorRequest{Group: group, ViewID: rand.Uint64()}
	return func(part storage.PartRequest) (storage.Part, error) {
		defer func() { request.Ordinal++ }()
		for request.Part = part; ; {
			if reply, err := m.pollPart(m.env.Context, nodeID, request); err != nil {
				return storage.Part{}, err
			} else if reply.Part != nil {
				return *reply.Part, nil
			}
		}
	}
}

func (m *storeMerger) checkFreeSpace() error {
	if usage, err := m.disk.Directory.GetDiskUsage(); err == nil && usage.AvailBytes < minMergeFreeSize {
		return fmt.Errorf("node %d has %d MiB of free disk space, and must keep %d MiB beside a second copy of the partition; free space or enlarge its volume",
			m.env.NodeID, usage.AvailBytes>>20, minMergeFreeSize>>20)
	}
	return nil
}

// startRead reads in the background, once for each Ordinal of a view.
func (m *storeMerger) startRead(request donorRequest) (*donorRead, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	view := m.views[request.Group]
	if request.Ordinal == 0 && (view == nil || view.id != request.ViewID) {
		snapshot, err := m.disk.DB.OpenView(request.Group)
		if err != nil {
			return nil, err
		}
		// Releasing a view changes no data.
		view = &donorView{id: request.ViewID, snapshot: snapshot, closeTimer: time.AfterFunc(donorViewTimeout, func() { _ = snapshot.Close() })}
		m.views[request.Group] = view
	}
	if view == nil || view.id != request.ViewID || !view.closeTimer.Stop() {
		return nil, fmt.Errorf("view %d of group %d is closed", request.ViewID, request.Group)
	}
	view.closeTimer.Reset(donorViewTimeout)
	if view.lastRead == nil || view.lastRead.ordinal != request.Ordinal {
		started := &donorRead{ordinal: request.Ordinal, done: make(chan struct{})}
		view.lastRead = started
		go func() {
			defer close(started.done)
			started.result, started.err = view.snapshot.ReadPart(request.Part)
		}()
	}
	return view.lastRead, nil
}
