package node

import (
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/scheduler"
)

// environment adds the settings and the scheduler to what all components share.
type environment struct {
	env       *nodeenv.Environment
	config    Config
	scheduler *scheduler.Scheduler
}

func (e *environment) publishPlacement(current *placement.Map) {
	e.env.Placement.Store(current)
	e.env.StoredMapVersion.CompareAndSwap(0, current.Version) // The first map is from the disk.
	e.env.NodeCount.Store(int64(len(current.Nodes())))
	e.scheduler.SetReplicaSetCount(current.CountSets())
}

func (e *environment) resolveAddress(nodeID uint64) string {
	member, _ := e.env.Placement.Load().FindNode(nodeID)
	return member.PeerAddress
}
