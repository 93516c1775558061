package simulator

import (
	"errors"
	"slices"

	"github.com/wistera/lineal/internal/core/outage"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/startup"
	"github.com/wistera/lineal/internal/storage"
	"github.com/wistera/lineal/internal/storage/kv"
)

func (n *node) start() {
	if n.isMember && n.isStopped && !n.isStarting {
		n.open(nil)
	}
}

// open takes the steps of node.Start. While it waits for another node, n counts as stopped and
// its disk may change, so it begins again with the answer. joinResponse is nil until then.
func (n *node) open(joinResponse []byte) {
	w := n.world
	w.log("%s starts", n.name)
	// A power loss may have dropped the write that replaced a damaged value.
	n.hasLostData = n.hasLostData || n.hasDurableDamage(n)
	initial, err := n.settings.BuildInitialMap()
	w.require(err)
	switch err = n.openMembership(initial, joinResponse); {
	case n.isDamage(err):
		w.cover("storage: damage prevents the start")
		n.hasLostData = true
		n.askCluster(n.settings.BuildRebuildRequest(initial), func([]byte) {
			n.engine, n.hasLostData, n.hasFirstDisk = kv.NewMemory(), true, false
			n.open(nil)
		})
	case errors.Is(err, startup.ErrRemoved) || errors.Is(err, startup.ErrRefused):
		w.cover("startup: removed node refused")
		n.isMember = false
	default:
		w.require(err)
	}
}

func (n *node) openMembership(initial *placement.Map, joinResponse []byte) error {
	db, err := storage.Open(n.engine, n.world.scenario.storage)
	if err != nil {
		return err
	}
	stored, err := startup.Load(db)
	if err != nil {
		return err
	}
	member, err := n.settings.Resume(db, stored, initial)
	if err == nil && member.Placement == nil {
		if joinResponse == nil {
			n.askCluster(n.settings.BuildJoinRequest(stored, initial), n.open)
			return nil
		}
		if member, err = startup.CompleteJoin(db, joinResponse); n.isMember {
			n.world.cover("startup: node joins again")
		}
	}
	if err != nil {
		return err
	}
	return n.run(db, member)
}

// askCluster repeats request at each seed in turn until one accepts it. A real node exits after
// a minute, and its supervisor starts it again.
func (n *node) askCluster(request startup.Request, handle func(response []byte)) {
	w, isDone := n.world, false
	n.isStarting = true
	var attempt func(attemptCount int)
	attempt = func(attemptCount int) {
		if isDone {
			return
		}
		if request.Kind == startup.KindRebuild && w.shouldEmptyDamagedDisk() {
			isDone, n.isStarting = true, false
			handle(nil)
			return
		}
		w.schedule(nil, startup.RetryInterval, func() { attempt(attemptCount + 1) })
		w.updateSeeds(n)
		seed := n.seeds[attemptCount%len(n.seeds)]
		if !w.canCall(n, seed) {
			return
		}
		seed.schedule(w.drawDuration(0, w.scenario.maxPeerDelay), func() {
			seed.answerStartRequest(request, func(response []byte, err error) {
				if w.log("%s answers the %s request of %s with error %v", seed.name, request.Kind, n.name, err); err == nil && !isDone {
					isDone, n.isStarting = true, false
					handle(response)
				}
			})
		})
	}
	attempt(0)
}

func (w *world) canCall(from, to *node) bool {
	return !to.isStopped && !to.isPaused && (from == to || w.getRoute(from, to).blockCount+w.getRoute(to, from).blockCount == 0)
}

func (n *nodeProcess) answerStartRequest(request startup.Request, answer func(response []byte, err error)) {
	switch senderID, err := request.Check(n.state.Placement()); {
	case err != nil:
		answer(nil, err)
	case request.Kind == startup.KindRebuild:
		survey, leaderlessPartitions := n.surveyCluster()
		answer(nil, survey.CheckRebuild(senderID, request.Salvage, leaderlessPartitions))
	default:
		n.submitChange(placement.Request{Action: placement.ActionJoin, Node: request.Node}, func(result placement.Result) {
			answer(startup.EncodeJoinResponse(result))
		})
	}
}

// surveyCluster returns what lineal status learns through n.
func (n *nodeProcess) surveyCluster() (survey *outage.Survey, leaderlessPartitions []uint64) {
	w, current := n.world, n.state.Placement()
	survey, leaderlessPartitions = outage.NewSurvey(current), current.ListGroupIDs()[:current.PartitionCount()]
	for _, member := range current.Nodes() {
		if peer := w.nodes[member.ID-1]; w.canCall(n.node, peer) {
			survey.AddReport(peer.id, peer.state.DescribeReplicas().Groups)
			leaderlessPartitions = slices.DeleteFunc(leaderlessPartitions, func(partition uint64) bool {
				return peer.state.Host.Leadership(partition).IsReady && peer.state.Host.HasMajorityContact(partition)
			})
		}
	}
	return survey, leaderlessPartitions
}
