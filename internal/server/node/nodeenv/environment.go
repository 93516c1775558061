// Package nodeenv holds what the components of a node share: its identity, its lifetime, the state
// that they publish for each other, and the way onto its loop. It has none of the node's other settings.
package nodeenv

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/server/admission"
)

// ErrStopped ends a wait on a node that is closed or has failed.
var ErrStopped = fmt.Errorf("the node is stopping: %w", backend.ErrUnavailable)

// RestoreExplanation continues a sentence about a cluster whose placement.Map IsRestoring.
const RestoreExplanation = "serves no client until lineal init --from has restored its backup; if that command has ended, run it again"

// ErrRestoring refuses clients of such a cluster.
const ErrRestoring = backend.UnavailableError("the cluster " + RestoreExplanation)

// Environment is safe for concurrent use. Its plain fields are set before the node serves.
type Environment struct {
	// NodeID is 0 on a joining node until the cluster has assigned one.
	NodeID                          uint64
	URL, PeerAddress, FailureDomain string
	// StartID is random, and differs after each start of the node.
	StartID   string
	Logger    *slog.Logger
	Admission *admission.Controller

	// Context ends when the node is closed or has failed.
	Context    context.Context
	Stop       context.CancelCauseFunc
	Goroutines sync.WaitGroup

	Placement        atomic.Pointer[placement.Map]
	StoredMapVersion atomic.Uint64
	NodeCount        atomic.Int64
	Health           *HealthState
	// EpochStarts holds the first term after the latest known reset.
	EpochStarts PartitionValues
	IsStopping  atomic.Bool
	// DiskSpace is a replication.DiskSpace.
	DiskSpace atomic.Uint32

	lastID atomic.Uint64
}

// New returns the environment of the node self, which runs until Stop.
func New(self placement.Node, logger *slog.Logger) *Environment {
	e := &Environment{
		NodeID: self.ID, URL: self.URL, PeerAddress: self.PeerAddress, FailureDomain: self.FailureDomain,
		StartID: fmt.Sprintf("%016x", rand.Uint64()), Logger: logger, Health: NewHealthState(),
	}
	e.Context, e.Stop = context.WithCancelCause(context.Background())
	e.lastID.Store(rand.Uint64() >> 1)
	return e
}

func (e *Environment) DescribeSelf() placement.Node {
	return placement.Node{ID: e.NodeID, PeerAddress: e.PeerAddress, URL: e.URL, FailureDomain: e.FailureDomain}
}

// AllocateID numbers connections and calls. It starts at a random value in every process.
func (e *Environment) AllocateID() uint64 { return e.lastID.Add(1) }

// Sleep reports whether the node is still running after duration.
func (e *Environment) Sleep(duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return e.Context.Err() == nil
	case <-e.Context.Done():
		return false
	}
}

// ReceiveResult waits for results until ctx ends or the node stops.
func ReceiveResult[T any](ctx context.Context, e *Environment, results <-chan T) (result T, err error) {
	select {
	case result = <-results:
	case <-ctx.Done():
		err = context.Cause(ctx)
	case <-e.Context.Done():
		err = ErrStopped
	}
	return result, err
}

// PartitionValues holds a number for each partition, which is 0 at first. It is safe for concurrent use.
type PartitionValues struct{ values sync.Map }

func (v *PartitionValues) Store(partition, value uint64) { v.values.Store(partition, value) }

func (v *PartitionValues) Load(partition uint64) uint64 {
	stored, _ := v.values.Load(partition)
	value, _ := stored.(uint64)
	return value
}
