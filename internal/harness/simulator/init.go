package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/core/startup"
	"github.com/wistera/lineal/internal/harness/checker"
)

const initRetryInterval = 100 * time.Millisecond

// initializeCluster runs lineal init, sometimes twice at once, and cuts the power of waiting nodes meanwhile.
func (w *world) initializeCluster() {
	initialNodes, successCount := slices.Clone(w.nodes), 0
	for range drawItem(&w.scheduler, 1, 1, 2) {
		w.runInit(initialNodes, func(clusterID string) {
			if successCount++; successCount > 1 {
				w.requireFirstClusterLost(clusterID)
			}
		})
	}
	w.repairs = append(w.repairs, func() { w.schedule(nil, interventionDelay, func() { w.repeatLostInit(initialNodes) }) })
	for range drawItem(&w.scheduler, 0, 0, 1, 4) {
		w.schedule(nil, w.drawDuration(0, 8*w.scenario.maxPeerDelay), func() {
			if target := drawItem(&w.scheduler, initialNodes...); target.starting != nil && !target.hasRun {
				w.cover("startup: power loss during init")
				target.abortStart()
				target.engine = w.dropUnsyncedWrites(target.engine)
				target.start()
			}
		})
	}
}

// runInit repeats one request at random nodes until it is accepted or refused.
func (w *world) runInit(nodes []*node, handleSuccess func(clusterID string)) {
	request, isDone := startup.Request{Kind: startup.KindInit, Init: startup.InitRequest{RequestID: fmt.Sprint(w.newID())}}, false
	var attempt func()
	attempt = func() {
		if isDone {
			return
		}
		w.schedule(nil, initRetryInterval, attempt)
		drawItem(&w.scheduler, nodes...).answerStartRequest(request, func(response startup.Response) {
			switch w.log("init gives error %v", response.Error); {
			case isDone:
			case response.Error == nil:
				isDone = true
				handleSuccess(response.Identity.ClusterID)
			case response.Error.Code == startup.CodeInitialized:
				isDone = true
				w.cover("startup: second init refused")
			}
		})
	}
	attempt()
}

// repeatLostInit follows the advice of nodes that are all empty. The coordinator has lost its disk before another node asked it.
func (w *world) repeatLostInit(nodes []*node) {
	if !slices.ContainsFunc(w.nodes, func(other *node) bool { return !other.isStopped }) && w.shouldEmptyDamagedDisk() {
		w.cover("operator: init repeated")
		w.runInit(nodes, w.requireFirstClusterLost)
	}
}

// requireFirstClusterLost follows a second successful init. Only the coordinator may have been a member before, on a disk that is gone.
func (w *world) requireFirstClusterLost(clusterID string) {
	for _, other := range w.nodes {
		isCoordinator := other.id == 1
		if (isCoordinator && other.hasFirstDisk) || (!isCoordinator && other.hasRun && other.state.Placement().ClusterID != clusterID) {
			w.fail(checker.P2, nil, other.name, "two runs of init have succeeded, the second with cluster %s", clusterID)
		}
		other.backup, other.oldPeerRecord, other.oldWatermarks = nil, nil, replication.Watermarks{}
	}
	// The node ignores the watermark file of another cluster.
	w.nodes[0].watermarks = replication.Watermarks{}
}
