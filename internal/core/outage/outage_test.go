package outage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/outage"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/replication"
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

func TestAssertionResetsOnlyAGroupWhoseCommitsAreAllOnAnsweringNodes(t *testing.T) {
	inJointSwap, follower := describeLog(9, 1, 2, 3, 4), describeLog(9, 1, 2)
	inJointSwap.JointVoters, follower.Leader = [][]uint64{{1, 2, 3}, {1, 2, 4}}, 1
	inJointExclusion := describeLog(9, 1, 2, 3)
	inJointExclusion.JointVoters = [][]uint64{{1, 2, 3}, {1, 2}}
	for name, test := range map[string]struct {
		replicas        reports
		isResetExpected bool
	}{
		"one of two voters and the excluded node": {reports{2: describeLog(9, 1, 2), 3: describeLog(5, 1, 2, 3)}, true},
		"an unfinished exclusion":                 {reports{2: inJointExclusion, 3: describeLog(5, 1, 2, 3)}, true},
		"one voter alone":                         {reports{2: describeLog(9, 1, 2)}, false},
		"a voter that has a leader":               {reports{2: follower, 3: describeLog(5, 1, 2, 3)}, false},
		"a wiped voter and the excluded node":     {reports{2: missing, 3: describeLog(5, 1, 2, 3)}, false},
		"both voters, one wiped":                  {reports{1: missing, 2: describeLog(9, 1, 2)}, false},
		"a majority of the voters":                {reports{2: describeLog(9, 1, 2, 3), 3: describeLog(5, 1, 2, 3)}, false},
		"a minority of the new voters":            {reports{2: inJointSwap, 3: inJointSwap}, false},
	} {
		t.Run(name, func(t *testing.T) {
			_, orders := buildSurvey(t, test.replicas).PlanResumption()
			if require.Equal(t, test.isResetExpected, len(orders) == 1); test.isResetExpected {
				require.EqualValues(t, 2, orders[0].NodeID)
				require.Equal(t, []uint64{1, 2, 3}, orders[0].Resets[0].Voters)
			}
		})
	}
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
	require.NoError(t, buildSurvey(t, reports{2: describeLog(9, 1, 2)}).CheckRebuild(1, []uint64{0}))
	require.ErrorContains(t, buildSurvey(t, reports{2: describeLog(9, 1, 2, 3)}).CheckRebuild(1, []uint64{0}), "on node 3")
	require.ErrorContains(t, buildSurvey(t, reports{2: describeLog(9, 1, 2, 3), 3: missing}).CheckRebuild(1, []uint64{0}), "on node 3")
}
