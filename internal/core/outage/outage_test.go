package outage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/outage"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/storage"
)

type reports = map[uint64]replication.GroupStatus

// buildSurvey describes three nodes with one partition. The metadata group has a leader.
func buildSurvey(t *testing.T, replicas reports) *outage.Survey {
	initial, err := placement.NewInitialMap([]placement.Node{{ID: 1}, {ID: 2}, {ID: 3}}, 1, 3)
	require.NoError(t, err)
	survey := outage.NewSurvey(initial)
	for nodeID, replica := range replicas {
		survey.AddReport(nodeID, []replication.GroupStatus{replica})
	}
	return survey
}

func describeLog(lastIndex uint64, voters ...uint64) replication.GroupStatus {
	return replication.GroupStatus{State: replication.StateElecting, Term: 2, LastTerm: 2, LastIndex: lastIndex, MembershipIndex: lastIndex, Voters: voters}
}

var missing = replication.GroupStatus{State: replication.StateMissing, HasLostData: true}

func TestAssertionPromotesOnlyInAGroupWhoseCommitsAreAllOnAnsweringNodes(t *testing.T) {
	inJointSwap, voter := describeLog(9, 1, 2, 3, 4), describeLog(9, 1, 2)
	inJointSwap.JointVoters, voter.Learners, voter.NewestLearner = [][]uint64{{1, 2, 3}, {1, 2, 4}}, []uint64{3}, 3
	follower, longerLearner, removingVoter, inJointExclusion := voter, voter, voter, describeLog(9, 1, 2, 3)
	follower.Leader, longerLearner.LastIndex, inJointExclusion.JointVoters = 1, 10, [][]uint64{{1, 2, 3}, {1, 2}}
	removingVoter.PendingChanges = []replication.PendingChange{{Voters: []uint64{1, 2}, RemovedNode: 3}}
	for name, test := range map[string]struct {
		replicas          reports
		expectedSource    uint64
		isRefusalExpected bool
	}{
		"one of two voters and the excluded node": {reports{2: voter, 3: describeLog(5, 1, 2, 3)}, 2, false},
		"a learner with uncommitted entries":      {reports{2: voter, 3: longerLearner}, 3, false},
		"an unfinished exclusion":                 {reports{2: inJointExclusion, 3: describeLog(5, 1, 2, 3)}, 2, false},
		"one voter alone":                         {reports{2: voter}, 0, true},
		"a voter that has a leader":               {reports{2: follower, 3: describeLog(5, 1, 2, 3)}, 0, false},
		"a wiped voter and the excluded node":     {reports{2: missing, 3: describeLog(5, 1, 2, 3)}, 0, true},
		"a voter and a wiped excluded node":       {reports{2: voter, 3: missing}, 0, true},
		"a voter and a removed replica":           {reports{2: describeLog(9, 1, 2), 3: describeLog(5, 1, 2, 3)}, 0, true},
		"a learner whose removal is pending":      {reports{2: removingVoter, 3: describeLog(5, 1, 2, 3)}, 0, true},
		"both voters, one wiped":                  {reports{1: missing, 2: voter}, 0, false},
		"a majority of the voters":                {reports{2: describeLog(9, 1, 2, 3), 3: describeLog(5, 1, 2, 3)}, 0, false},
		"a minority of the new voters":            {reports{2: inJointSwap, 3: inJointSwap}, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			plan, expected := buildSurvey(t, test.replicas).PlanResumption(), map[uint64][]replication.Promotion{}
			if source := test.expectedSource; source != 0 {
				last := storage.EntryID{Index: test.replicas[source].LastIndex, Term: 2}
				orders := []replication.Promotion{{Term: 3, Nodes: []uint64{2, 3}, Source: source, Last: last, Promoted: 3}}
				expected[2], expected[3] = orders, orders
			}
			require.Equal(t, expected, plan.Promotions)
			require.Equal(t, test.isRefusalExpected, plan.Refusal != nil)
		})
	}
}

func TestRestartedVoterBesideAWipedOneNeedsTheExcludedNode(t *testing.T) {
	restarted := describeLog(9, 1, 2)
	restarted.State, restarted.Learners, restarted.AwaitedNodes = replication.StateComparing, []uint64{3}, []uint64{3}
	survey := buildSurvey(t, reports{1: missing, 2: restarted})
	require.Equal(t, &outage.Refusal{GroupCount: 1, SilentNodes: []uint64{3}}, survey.PlanResumption().Refusal)
	losses, _ := survey.FindLosses([]uint64{3})
	require.Equal(t, []outage.Loss{{Partitions: []uint64{0}, LostNodes: []uint64{1, 3}, SilentNodes: []uint64{}, HasCopy: true, PositionSum: 11}}, losses)
}

func TestLossIsFoundOnlyWhileNoVoterReachesTheWatermark(t *testing.T) {
	stopped, other := describeLog(9, 1, 2), describeLog(9, 1, 2)
	stopped.Learners, other.Learners = []uint64{3}, []uint64{3}
	stopped.State, stopped.HasLostData, stopped.LostNodes = replication.StateStopped, true, []uint64{1, 2}
	stopped.UnreachedWatermark = replication.Watermark{Index: 12}
	losses, orders := buildSurvey(t, reports{1: stopped, 2: other, 3: describeLog(5, 1, 2, 3)}).FindLosses(nil)
	require.Equal(t, []outage.Loss{{Partitions: []uint64{0}, LostNodes: []uint64{1, 2}, SilentNodes: []uint64{}, HasCopy: true, PositionSum: 11}}, losses)
	require.Len(t, orders, 1)

	other.LastIndex = 12
	losses, _ = buildSurvey(t, reports{1: stopped, 2: other, 3: describeLog(5, 1, 2, 3)}).FindLosses(nil)
	require.Empty(t, losses)
}

func TestLossIsNotAcceptedWhileASilentNodeMayHaveACopy(t *testing.T) {
	survey := buildSurvey(t, reports{1: missing, 2: missing})
	losses, orders := survey.FindLosses(nil)
	require.Equal(t, []outage.Loss{{Partitions: []uint64{0}, LostNodes: []uint64{1, 2}, SilentNodes: []uint64{3}}}, losses)
	require.Empty(t, orders)
	_, orders = survey.FindLosses([]uint64{3})
	require.Equal(t, []replication.Reset{{Voters: []uint64{1, 2}}}, orders[0].Resets)
}

func TestDamagedNodeIsRebuiltOnlyFromIntactVoters(t *testing.T) {
	// Both groups have removed the silent node 3.
	survey, metadata := buildSurvey(t, nil), describeLog(9, 1, 2)
	metadata.Group = replication.MetadataGroup
	survey.AddReport(2, []replication.GroupStatus{describeLog(9, 1, 2), metadata})
	require.NoError(t, survey.CheckRebuild(1, nil, []uint64{0}))
	excluding := describeLog(9, 1, 2)
	excluding.Learners = []uint64{3}
	require.ErrorContains(t, buildSurvey(t, reports{2: excluding}).CheckRebuild(1, nil, nil), "partition 0 could not refill the replica without node 3")
	// The metadata group's refusal names node 3 too.
	const refusal = "partition 0 has no leader, and its replica on node 3"
	require.ErrorContains(t, buildSurvey(t, reports{2: describeLog(9, 1, 2, 3)}).CheckRebuild(1, nil, []uint64{0}), refusal)
	require.ErrorContains(t, buildSurvey(t, reports{2: describeLog(9, 1, 2, 3), 3: missing}).CheckRebuild(1, nil, []uint64{0}), refusal)
}

func TestRebuildLeavesEveryPartitionAnIntactMajority(t *testing.T) {
	leader, leaderOfFive := describeLog(9, 1, 2, 3), describeLog(9, 1, 2, 3, 4, 5)
	leader.Leader, leaderOfFive.Leader = 2, 2
	keepsReplica, losesReplica := &outage.Salvage{}, &outage.Salvage{LostGroups: []uint64{0}}
	for name, test := range map[string]struct {
		replicas           reports
		salvage            *outage.Salvage
		isApprovalExpected bool
	}{
		"all replicas, beside an incomplete one": {reports{2: leader, 3: missing}, nil, false},
		"the replica, beside an incomplete one":  {reports{2: leader, 3: missing}, losesReplica, false},
		"other replicas only":                    {reports{2: leader, 3: missing}, keepsReplica, true},
		"other replicas, beside a silent voter":  {reports{2: leader}, keepsReplica, false},
		"the replica, beside three intact ones":  {reports{2: leaderOfFive, 3: leaderOfFive, 4: leaderOfFive}, losesReplica, true},
	} {
		err := buildSurvey(t, test.replicas).CheckRebuild(1, test.salvage, nil)
		require.Equal(t, test.isApprovalExpected, err == nil, "%s: %v", name, err)
	}
}

func TestLossIsFoundBeforeTheLeaderHasSteppedDown(t *testing.T) {
	leader := describeLog(9, 1, 2, 3)
	leader.Leader = 3
	losses, _ := buildSurvey(t, reports{1: missing, 2: missing, 3: leader}).FindLosses(nil)
	require.Len(t, losses, 1)
	losses, _ = buildSurvey(t, reports{3: leader}).FindLosses([]uint64{1, 2})
	require.Equal(t, []uint64{0}, losses[0].Partitions)
}

func TestResetStartsAboveEveryTermThatANodeHasSeen(t *testing.T) {
	survey := buildSurvey(t, reports{1: missing, 2: missing, 3: missing})
	survey.AddTerm(2*replication.ResetGap + 7)
	_, orders := survey.FindLosses(nil)
	require.Equal(t, storage.EntryID{Index: 2 * replication.ResetGap, Term: 2 * replication.ResetGap}, orders[0].Resets[0].Highest)
}

func TestRebuildLeavesTheMetadataGroupAnIntactMajority(t *testing.T) {
	lostMetadata := missing
	lostMetadata.Group = replication.MetadataGroup
	survey := buildSurvey(t, reports{2: lostMetadata, 3: lostMetadata})
	require.ErrorContains(t, survey.CheckRebuild(1, nil, nil), "the metadata group")
	require.ErrorContains(t, survey.CheckRebuild(1, &outage.Salvage{LostGroups: []uint64{replication.MetadataGroup}}, nil), "the metadata group")
	require.NoError(t, survey.CheckRebuild(1, &outage.Salvage{LostGroups: []uint64{0}}, nil))
}

func TestDamagedReplicaIsADonorOnlyIfItIsAheadAndNotDiverged(t *testing.T) {
	for name, test := range map[string]struct {
		index, term                 uint64
		isDiverged, isDonorExpected bool
	}{
		"ahead":                         {12, 2, false, true},
		"within the source's log":       {9, 2, false, false},
		"beside an uncommitted log end": {7, 3, false, true},
		"diverged":                      {12, 2, true, false},
	} {
		damaged := missing
		damaged.Damage, damaged.DamagedIndex, damaged.DamagedTerm, damaged.IsDiverged = "checksum", test.index, test.term, test.isDiverged
		_, orders := buildSurvey(t, reports{1: missing, 2: damaged, 3: describeLog(9, 1, 2, 3)}).FindLosses(nil)
		require.EqualValues(t, 3, orders[0].NodeID, name)
		require.Equal(t, test.isDonorExpected, len(orders[0].Resets[0].Donors) == 1, name)
	}
}

func TestLossIncludesTheEmptyDestinationOfAMove(t *testing.T) {
	stopped := describeLog(9, 1, 2)
	stopped.State, stopped.Learners, stopped.LostNodes = replication.StateStopped, []uint64{4}, []uint64{1, 4}
	survey := buildSurvey(t, reports{1: missing, 2: stopped, 3: missing})
	_, orders := survey.FindLosses(nil)
	require.Empty(t, orders, "node 4 has not answered")
	// The destination reports the group only until the move is cancelled.
	for _, replicas := range [][]replication.GroupStatus{{{State: replication.StateCatchingUp}}, nil} {
		survey.AddReport(4, replicas)
		losses, orders := survey.FindLosses(nil)
		require.Equal(t, []outage.Loss{{Partitions: []uint64{0}, LostNodes: []uint64{1, 4}, SilentNodes: []uint64{}, HasCopy: true, PositionSum: 11}}, losses)
		require.Equal(t, uint64(2), orders[0].NodeID)
	}
}
