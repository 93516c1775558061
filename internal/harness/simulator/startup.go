package simulator

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/outage"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/startup"
	"github.com/wistera/lineal/internal/harness/checker"
	"github.com/wistera/lineal/internal/storage"
	"github.com/wistera/lineal/internal/storage/kv"
)

const (
	minStartInterval, maxStartInterval = 10 * time.Millisecond, 500 * time.Millisecond
	searchInterval                     = 500 * time.Millisecond
)

// startingProcess takes the steps of node.Start. Meanwhile its node counts as stopped.
type startingProcess struct {
	process
	// engine is the disk on which the process has started. steps is nil until its database is open.
	engine *kv.Memory
	steps  *startup.Starter
	// foreignMap is set on a member of another cluster. It has no engine, because the handshake refuses all its messages.
	foreignMap *placement.Map
}

// start does nothing while the node runs, or is starting on its current disk.
func (n *node) start() {
	if n.isMember && n.isStopped && (n.starting == nil || n.starting.engine != n.engine) {
		n.open()
	}
}

func (n *node) abortStart() {
	if n.starting != nil {
		n.starting.isStopped, n.starting = true, nil
	}
}

// open starts a node that may have yet to join.
func (n *node) open() {
	w := n.world
	w.log("%s starts", n.name)
	// A power loss may have dropped the write that replaced a damaged value.
	n.hasLostData = n.hasLostData || n.hasDurableDamage(n)
	n.abortStart()
	p := &startingProcess{process: process{scheduler: &w.scheduler}, engine: n.engine}
	n.starting = p
	w.startRoutine(&p.process, func(r *routine) {
		env := n.newStartEnvironment()
		err := n.establishIdentity(r, env)
		if n.isDamage(err) {
			w.cover("storage: damage prevents the start")
			n.hasLostData = true
			if err = n.repeatWhileWaiting(r, env, func() error {
				if w.shouldEmptyDamagedDisk() {
					return nil
				}
				return env.RequestRebuild(storage.Identity{}, nil)
			}); err == nil {
				n.engine, n.hasFirstDisk, n.hasForeignDisk = kv.NewMemory(), false, false
				n.open()
				return
			}
			if listed, _ := w.newestMap.FindNode(n.id); listed.State != placement.NodeRemoved {
				w.require(err)
			}
		}
		if p.foreignMap != nil {
			return
		}
		switch n.abortStart(); {
		case errors.Is(err, startup.ErrForeignDirectory) && (n.hasForeignDisk || n.hasForeignPeerFile()):
			w.cover("startup: foreign file refused")
		case errors.Is(err, startup.ErrRemoved) || startup.HasCode(err, startup.CodeRefused):
			w.cover("startup: removed node refused")
			n.isMember = false
		default:
			w.require(err)
		}
	})
}

func (n *node) establishIdentity(r *routine, env *startup.Environment) error {
	db, err := storage.Open(n.engine, n.world.scenario.storage)
	if err != nil {
		return err
	}
	stored, err := startup.Load(db)
	if err != nil {
		return err
	}
	steps, err := startup.NewStarter(*env, db, stored)
	if err != nil {
		return err
	}
	n.starting.steps = steps
	var member startup.Member
	if err := n.repeatWhileWaiting(r, &steps.Environment, func() (err error) {
		member, err = steps.TryStart()
		return err
	}); err != nil {
		return err
	}
	if member.Placement.ClusterID == foreignClusterID {
		if !n.hasForeignDisk {
			n.world.fail(checker.P2, nil, n.name, "the node has joined another cluster")
		}
		n.starting.foreignMap = member.Placement
		return nil
	}
	if stored.Placement == nil && n.hasRun {
		n.world.cover("startup: node joins again")
	}
	return n.run(db, member)
}

// repeatWhileWaiting lets the operator change the seeds in env between two attempts.
func (n *node) repeatWhileWaiting(r *routine, env *startup.Environment, attempt func() error) error {
	for interval := minStartInterval; ; interval = min(2*interval, maxStartInterval) {
		err := attempt()
		if !startup.HasCode(err, startup.CodeWaiting) {
			return err
		}
		n.world.log("%s waits: %v", n.name, err)
		r.sleep(interval)
		n.world.updateSeeds(n)
		env.SeedAddresses = n.settings.SeedAddresses
	}
}

// newStartEnvironment returns one whose requests suspend the routine that is running.
func (n *node) newStartEnvironment() *startup.Environment {
	w := n.world
	var seed [32]byte
	copy(seed[:], fmt.Sprint(w.random.Uint64()))
	return &startup.Environment{
		Settings: n.settings, PeerRecord: n.peerRecord, Random: rand.NewChaCha8(seed),
		DeletePeerFile: func() error {
			n.peerRecord = nil
			return nil
		},
		Send: func(request startup.Request, addresses ...string) []startup.Response {
			return w.sendStartRequests(n, request, addresses)
		},
		ListCallers: func(nodeID uint64) (addresses []string) {
			for _, caller := range w.nodes {
				if w.canCall(n, caller) && slices.ContainsFunc(caller.state.Placement().Nodes(), func(listed placement.Node) bool { return listed.ID == nodeID }) {
					addresses = append(addresses, caller.name)
				}
			}
			return addresses
		},
	}
}

// sendStartRequests suspends the current routine until every address has answered or timed out.
func (w *world) sendStartRequests(from *node, request startup.Request, addresses []string) []startup.Response {
	if len(addresses) == 0 {
		return nil
	}
	timeout, pendingCount := 15*time.Second, len(addresses)
	if request.Kind == startup.KindIdentify {
		timeout = 3 * time.Second
	}
	unreachable := startup.Response{Error: &startup.Error{Code: startup.CodeUnreachable, Message: "no answer"}}
	responses := slices.Repeat([]startup.Response{unreachable}, len(addresses))
	w.currentRoutine.wait(timeout, func(resume func()) {
		for index, address := range addresses {
			to := w.nodes[slices.IndexFunc(w.nodes, func(other *node) bool { return other.name == address })]
			answer := func(response startup.Response) {
				w.schedule(nil, w.drawDuration(0, w.scenario.maxPeerDelay), func() {
					if responses[index], pendingCount = response, pendingCount-1; pendingCount == 0 {
						resume()
					}
				})
			}
			w.schedule(nil, w.drawDuration(0, w.scenario.maxPeerDelay), func() {
				switch {
				case w.getRoute(from, to).blockCount+w.getRoute(to, from).blockCount > 0:
					w.schedule(nil, time.Second, func() { answer(unreachable) })
				case !to.isStopped || to.starting != nil:
					to.answerStartRequest(request, answer)
				default:
					answer(unreachable)
				}
			})
		}
	})
	return slices.Clone(responses)
}

func (w *world) canCall(from, to *node) bool {
	return !to.isStopped && !to.isPaused && (from == to || w.getRoute(from, to).blockCount+w.getRoute(to, from).blockCount == 0)
}

// answerStartRequest never calls answer if the process stops first.
func (n *node) answerStartRequest(request startup.Request, answer func(startup.Response)) {
	switch starting, running := n.starting, n.nodeProcess; {
	case !running.isStopped:
		running.schedule(0, func() { running.answerAsMember(request, answer) })
	case starting == nil || starting.steps == nil:
		answer(startup.Response{Error: &startup.Error{Code: startup.CodeWaiting, Message: "no database"}})
	case starting.foreignMap != nil:
		if response, isAnswered := startup.AnswerAsMember(request, n.settings.Self, starting.foreignMap, false); isAnswered {
			answer(response)
		}
	default:
		n.world.startRoutine(&starting.process, func(*routine) { answer(starting.steps.Answer(request)) })
	}
}

func (n *nodeProcess) answerAsMember(request startup.Request, answer func(startup.Response)) {
	switch response, isAnswered := startup.AnswerAsMember(request, n.node.settings.Self, n.state.Placement(), n.state.Manager.HasControllerContact()); {
	case isAnswered:
		answer(response)
	case request.Kind == startup.KindRebuild:
		survey, leaderlessPartitions := n.surveyCluster()
		answer(startup.NewErrorResponse(survey.CheckRebuild(request.Node.ID, request.Salvage, leaderlessPartitions)))
	default:
		n.submitChange(request.BuildPlacementRequest(), func(result placement.Result) { answer(startup.NewJoinResponse(result)) })
	}
}

// searchCluster is the node's search for nodes that its map lacks.
func (n *nodeProcess) searchCluster(member startup.Member) {
	n.world.startRoutine(&n.process, func(r *routine) {
		env := n.node.newStartEnvironment()
		for attemptCount := 0; ; attemptCount++ {
			if startup.NeedsSearch(n.state.Manager) {
				result, err := env.SearchCluster(member, n.state.Placement(), attemptCount)
				n.world.require(err)
				result.ApplyTo(n.state.Manager)
				n.requestFlush()
			}
			r.sleep(searchInterval)
		}
	})
}

// recordPeers updates the peer file. The database must hold current already.
func (n *node) recordPeers(current *placement.Map) {
	if record := startup.UpdatePeerRecord(n.peerRecord, current, n.id); record != nil {
		n.peerRecord = record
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
