// Package recovery executes an operator's commands that resume stopped partitions: the assertion that
// disks are current, and the acceptance of a loss. The package outage plans them.
package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/engine"
	"github.com/wistera/lineal/internal/core/leader"
	"github.com/wistera/lineal/internal/core/outage"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/server/node/datadir"
	"github.com/wistera/lineal/internal/server/node/membership"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/node/requests"
	"github.com/wistera/lineal/internal/server/node/rpc"
)

const (
	resetPollInterval = 10 * time.Millisecond
	// A replica refuses a reset while it still believes in a leader, so the command makes several attempts.
	maxResetAttemptCount = 4
)

var errReplicaChanged = fmt.Errorf("changed during the command; repeat it: %w", backend.ErrUnavailable)

// LossRequest asks what the stopped partitions would lose, or accepts that loss.
type LossRequest struct {
	// GoneNodes lists the nodes that will never run again. All others must answer.
	GoneNodes []uint64 `json:"gone_nodes,omitempty"`
	// IsConfirmed resets the partitions. Without it, nothing changes.
	IsConfirmed bool `json:"is_confirmed,omitempty"`
	// A confirmed request needs StartIDs and LossID from the result of the unconfirmed one.
	StartIDs StartIDs `json:"start_ids,omitzero"`
	LossID   string   `json:"loss_id,omitempty"`
}

// LossResult answers a LossRequest.
type LossResult struct {
	Losses   []outage.Loss `json:"losses"`
	StartIDs StartIDs      `json:"start_ids,omitzero"`
	// ProvenLosses lists the partitions that have a leader, but refuse pushes.
	ProvenLosses []leader.ProvenLoss `json:"proven_losses,omitempty"`
	// LossID is a digest of Losses, and of whether there are ProvenLosses.
	LossID string `json:"loss_id"`
	// HasEarlierReset: a loss was accepted before this request. IsResetPending: a restart could still undo that.
	HasEarlierReset bool `json:"has_earlier_reset,omitempty"`
	IsResetPending  bool `json:"is_reset_pending,omitempty"`
}

// nodeSurvey is one node's part of an outage.Survey.
type nodeSurvey struct {
	Placement   *placement.Map            `json:"placement"`
	Replicas    []replication.GroupStatus `json:"replicas"`
	HighestTerm uint64                    `json:"highest_term"`
	StartID     string                    `json:"start_id"`
	err         error
}

// diskAssertion is one node's part of an assertion.
type diskAssertion struct {
	StartIDs StartIDs `json:"start_ids"`
	// CoversPeers: the operator vouches for every running node, not only for this one.
	CoversPeers bool                    `json:"covers_peers,omitempty"`
	Promotions  []replication.Promotion `json:"promotions,omitempty"`
}

// Executor executes an operator's commands that resume stopped partitions.
type Executor struct {
	env         *nodeenv.Environment
	loop        nodeenv.Loop
	leaders     *requests.Client
	membership  *membership.Manager
	merger      *storeMerger
	surveyNode  rpc.Procedure[struct{}, nodeSurvey]
	resetGroups rpc.Procedure[outage.Order, int]
	assertDisk  rpc.Procedure[diskAssertion, int]
	watermarks  *membership.WatermarkFile
}

func NewExecutor(loop nodeenv.Loop, disk *datadir.Disk, calls *rpc.Calls, leaders *requests.Client, manager *membership.Manager, watermarks *membership.WatermarkFile) *Executor {
	r := &Executor{env: loop.Environment(), loop: loop, leaders: leaders, membership: manager, watermarks: watermarks, merger: newStoreMerger(loop, disk, calls)}
	r.surveyNode = rpc.Register(calls, "survey_node", r.surveyOwnReplicas)
	r.resetGroups = rpc.Register(calls, "reset_groups", r.resetOwnGroups)
	r.assertDisk = rpc.Register(calls, "assert_disk_is_current", r.assertOwnDisk)
	return r
}

// assertOwnDisk returns the number of replicas that stop waiting for silent peers.
func (r *Executor) assertOwnDisk(ctx context.Context, assertion diskAssertion) (int, error) {
	if err := assertion.StartIDs.checkNode(r.env.NodeID, r.env.StartID); err != nil {
		return 0, err
	}
	r.watermarks.StoreWatermarks(ctx, assertion.Promotions...)
	count, err := nodeenv.RunOnLoop(ctx, r.loop, func(_ time.Time, core *engine.Engine) int {
		releasedCount := core.Manager.AssertDiskIsCurrent(assertion.CoversPeers)
		return max(releasedCount, outage.StartPromotions(core.Host, assertion.Promotions))
	})
	if err != nil {
		return 0, err
	}
	if r.env.Logger.Warn("an operator asserted that the disk is current", "replica_count", count); count > 0 {
		err = r.membership.AcceptOldDisk()
	}
	return count, err
}

func (r *Executor) surveyOwnReplicas(ctx context.Context, _ struct{}) (nodeSurvey, error) {
	return nodeenv.RunOnLoop(ctx, r.loop, func(_ time.Time, core *engine.Engine) nodeSurvey {
		return nodeSurvey{
			Placement: core.Placement(), Replicas: core.DescribeReplicas().Groups, HighestTerm: core.FindHighestTerm(), StartID: r.env.StartID,
		}
	})
}

// surveyCluster asks the nodes of the newest map that any of them has, and returns the errors by node.
func (r *Executor) surveyCluster(ctx context.Context) (*outage.Survey, StartIDs, map[uint64]error) {
	for current := r.env.Placement.Load(); ; {
		survey, startIDs, failures, members := outage.NewSurvey(current), StartIDs{}, map[uint64]error{}, current.Nodes()
		answers := nodeenv.MapConcurrently(members, func(member placement.Node) nodeSurvey {
			answer, err := r.surveyNode(ctx, member.ID, struct{}{})
			answer.err = err
			return answer
		})
		for index, answer := range answers {
			if answer.err != nil {
				failures[members[index].ID] = answer.err
				continue
			}
			startIDs[members[index].ID] = answer.StartID
			survey.AddTerm(answer.HighestTerm)
			if survey.AddReport(members[index].ID, answer.Replicas); answer.Placement.Version > current.Version {
				current = answer.Placement
			}
		}
		if current == survey.Map {
			return survey, startIDs, failures
		}
	}
}

// resetOwnGroups returns the number of started resets once they are durable.
func (r *Executor) resetOwnGroups(ctx context.Context, order outage.Order) (int, error) {
	type execution struct {
		started []replication.Reset
		err     error
	}
	var err error
	if order.Resets, err = r.merger.prepareResets(order.Resets); err != nil {
		return 0, err
	}
	executed, err := nodeenv.RunOnLoop(ctx, r.loop, func(_ time.Time, core *engine.Engine) (executed execution) {
		executed.started, executed.err = order.Execute(core.Host, core.Manager)
		r.env.Logger.Warn("an operator reset groups to the replicas of this node", "group_count", len(executed.started))
		return executed
	})
	err = cmp.Or(err, executed.err)
	for endTime := time.Now().Add(rpc.ProcedureTimeout); err == nil; r.env.Sleep(resetPollInterval) {
		var isPending bool
		isPending, err = nodeenv.RunOnLoop(ctx, r.loop, func(_ time.Time, core *engine.Engine) bool {
			return slices.ContainsFunc(executed.started, func(reset replication.Reset) bool { return !core.Host.IsResetDurable(reset) })
		})
		if !isPending {
			break
		}
		if time.Now().After(endTime) {
			err = fmt.Errorf("node %d has not stored its resets within %v; repeat the command: %w", r.env.NodeID, rpc.ProcedureTimeout, backend.ErrUnavailable)
		}
	}
	return len(executed.started), err
}

func (r *Executor) executeOrders(ctx context.Context, orders []outage.Order) error {
	return errors.Join(nodeenv.MapConcurrently(orders, func(order outage.Order) error {
		if err := r.merger.waitUntilStaged(ctx, order); err != nil {
			return err
		}
		startedCount, err := r.resetGroups(ctx, order.NodeID, order)
		if err == nil && startedCount < len(order.Resets) {
			return fmt.Errorf("%d replicas on node %d %w", len(order.Resets)-startedCount, order.NodeID, errReplicaChanged)
		}
		return err
	})...)
}

// AcceptDataLoss returns the losses that have stopped partitions. If request is confirmed,
// each of them continues from its most complete remaining replica. provenLosses only joins the result and its LossID.
func (r *Executor) AcceptDataLoss(ctx context.Context, request LossRequest, provenLosses ...leader.ProvenLoss) (LossResult, error) {
	if request.IsConfirmed && (request.LossID == "" || len(request.StartIDs) == 0) {
		return LossResult{}, fmt.Errorf("is_confirmed requires start_ids and loss_id from the result of the request without it: %w", placement.ErrInvalid)
	}
	result, err := r.tryAcceptDataLoss(ctx, request, provenLosses)
	// The first attempt has accepted a part of the losses.
	request.LossID = ""
	for attemptCount := 1; errors.Is(err, errReplicaChanged) && attemptCount < maxResetAttemptCount && r.env.Sleep(replication.DefaultPeerTimeout); attemptCount++ {
		_, err = r.tryAcceptDataLoss(ctx, request, provenLosses)
	}
	return result, err
}

func (r *Executor) tryAcceptDataLoss(ctx context.Context, request LossRequest, provenLosses []leader.ProvenLoss) (LossResult, error) {
	survey, startIDs, failures := r.surveyCluster(ctx)
	if err := request.StartIDs.checkCluster(startIDs); err != nil && request.IsConfirmed {
		return LossResult{}, err
	}
	for _, nodeID := range request.GoneNodes {
		if member, isMember := survey.Map.FindNode(nodeID); !isMember || (member.State != placement.NodeRemoved && failures[nodeID] == nil) {
			return LossResult{}, fmt.Errorf("node %d is named as gone, but it answers or is not in the cluster: %w", nodeID, placement.ErrInvalid)
		}
	}
	for _, member := range survey.Map.Nodes() {
		if err := failures[member.ID]; err != nil && !slices.Contains(request.GoneNodes, member.ID) {
			return LossResult{}, fmt.Errorf("node %d may hold newer data but does not answer (%s); start it, or name it in --gone if it will never run again: %w",
				member.ID, err.Error(), placement.ErrInvalid)
		}
	}
	losses, orders := survey.FindLosses(request.GoneNodes)
	pendingNodeID, isPending := survey.FindPendingReset()
	result := LossResult{Losses: losses, ProvenLosses: provenLosses, StartIDs: startIDs, HasEarlierReset: survey.HasEarlierReset(), IsResetPending: isPending}
	result.LossID = fmt.Sprintf("%016x", xxh3.HashString(fmt.Sprintf("%#v %v", losses, len(provenLosses) > 0)))
	if !request.IsConfirmed {
		return result, nil
	}
	if request.LossID != "" && request.LossID != result.LossID {
		return LossResult{}, fmt.Errorf("the losses differ from those of loss_id %.32q: %w", request.LossID, placement.ErrStateChanged)
	}
	if err := r.cutConflicts(ctx, losses, provenLosses); err != nil {
		return result, err
	}
	err := r.executeOrders(ctx, orders)
	if err == nil && isPending {
		err = fmt.Errorf("node %d has not stored its resets yet; repeat the command: %w", pendingNodeID, backend.ErrUnavailable)
	}
	return result, err
}

// cutConflicts precedes the orders, which discard the only record of a conflict. A proof of a loss
// outlasts them, and the caller cuts its partition last.
func (r *Executor) cutConflicts(ctx context.Context, losses []outage.Loss, provenLosses []leader.ProvenLoss) error {
	return r.leaders.ChangeHistories(ctx, peerwire.HistoryChange_KIND_ACCEPT_LOSS, func(partition uint64) bool {
		return slices.ContainsFunc(losses, func(loss outage.Loss) bool { return loss.IsConflict && slices.Contains(loss.Partitions, partition) }) &&
			!slices.ContainsFunc(provenLosses, func(loss leader.ProvenLoss) bool { return loss.Partition == partition })
	})
}

// AssertDisksAreCurrent states that no running node's disk is a restored copy, so that the groups that
// have a majority of their replicas running continue without the silent nodes. Those may be running too.
func (r *Executor) AssertDisksAreCurrent(ctx context.Context, expected StartIDs) (AssertionResult, error) {
	if err := expected.checkPresence(); err != nil {
		return AssertionResult{}, err
	}
	survey, startIDs, _ := r.surveyCluster(ctx)
	if err := expected.checkCluster(startIDs); err != nil {
		return AssertionResult{}, err
	}
	plan := survey.PlanResumption()
	var resumedCount atomic.Int64
	err := errors.Join(nodeenv.MapConcurrently(slices.Sorted(maps.Keys(startIDs)), func(nodeID uint64) error {
		count, err := r.assertDisk(ctx, nodeID, diskAssertion{StartIDs: startIDs, CoversPeers: true, Promotions: plan.Promotions[nodeID]})
		resumedCount.Add(int64(count))
		return err
	})...)
	return AssertionResult{int(resumedCount.Load())}, err
}

// AssertionResult answers an assertion that a disk is current.
type AssertionResult struct {
	ResumedReplicaCount int `json:"resumed_replica_count"`
}

// AssertDiskIsCurrent states that the disk of one running node is no restored copy.
func (r *Executor) AssertDiskIsCurrent(ctx context.Context, nodeID uint64, expected StartIDs) (AssertionResult, error) {
	if err := expected.checkPresence(); err != nil {
		return AssertionResult{}, err
	}
	// The node checks this too, but any error of a peer counts as temporary.
	if survey, err := r.surveyNode(ctx, nodeID, struct{}{}); err == nil {
		if err := expected.checkNode(nodeID, survey.StartID); err != nil {
			return AssertionResult{}, err
		}
	}
	count, err := r.assertDisk(ctx, nodeID, diskAssertion{StartIDs: expected})
	return AssertionResult{count}, err
}
