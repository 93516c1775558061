package node

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/server/admission"
	"github.com/wistera/lineal/internal/server/scheduler"
)

// environment is what the components of a node share: its settings, its lifetime and what the loop publishes.
type environment struct {
	config Config
	logger *slog.Logger
	// ctx ends when the node is closed or has failed.
	ctx        context.Context
	stop       context.CancelCauseFunc
	goroutines sync.WaitGroup
	// lastID numbers connections and calls. It starts at a random value in every process.
	lastID  atomic.Uint64
	startID string

	placement        atomic.Pointer[placement.Map]
	storedMapVersion atomic.Uint64
	nodeCount        atomic.Int64
	// epochStarts holds, by partition, the first term after its latest known reset.
	epochStarts sync.Map
	health      *healthState
	scheduler   *scheduler.Scheduler
	admission   *admission.Controller
}

func (e *environment) publishPlacement(current *placement.Map) {
	e.placement.Store(current)
	e.storedMapVersion.CompareAndSwap(0, current.Version) // The first map is from the disk.
	e.nodeCount.Store(int64(len(current.Nodes())))
	e.scheduler.SetReplicaSetCount(current.CountSets())
}

func (e *environment) getEpochStart(partition uint64) uint64 {
	return loadTerm(&e.epochStarts, partition)
}

// loadTerm returns 0 if terms has no value for partition.
func loadTerm(terms *sync.Map, partition uint64) uint64 {
	stored, _ := terms.Load(partition)
	term, _ := stored.(uint64)
	return term
}

func (e *environment) resolveAddress(nodeID uint64) string {
	member, _ := e.placement.Load().FindNode(nodeID)
	return member.PeerAddress
}

// sleep reports whether the node is still running after duration.
func (e *environment) sleep(duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return e.ctx.Err() == nil
	case <-e.ctx.Done():
		return false
	}
}

func receiveResult[T any](ctx context.Context, e *environment, results <-chan T) (result T, err error) {
	select {
	case result = <-results:
	case <-ctx.Done():
		err = context.Cause(ctx)
	case <-e.ctx.Done():
		err = errStopped
	}
	return result, err
}
