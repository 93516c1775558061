package outage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/outage"
)

func TestResetNeedsItsSourceAndAMajorityThatAreNotSuspended(t *testing.T) {
	for name, test := range map[string]struct {
		replicas           reports
		goneNodes          []uint64
		expectedOrderCount int
	}{
		"one of two voters":   {reports{1: describeLog(9, 1, 2), 3: describeLog(5, 1, 2, 3)}, []uint64{2}, 0},
		"the source":          {reports{1: missing, 2: missing, 3: describeLog(9, 1, 2, 3)}, nil, 0},
		"one of three voters": {reports{1: describeLog(9, 1, 2, 3), 2: missing, 3: missing}, nil, 1},
	} {
		survey := buildSurvey(t, test.replicas)
		survey.IsSuspended[3] = true
		losses, orders := survey.FindLosses(test.goneNodes)
		require.Len(t, losses, 1, name)
		require.Len(t, orders, test.expectedOrderCount, name)
	}
}

func TestAssertionEndsTheWaitForTheLogOfASuspendedNode(t *testing.T) {
	waiting := describeLog(5, 1, 2, 3)
	waiting.CanAssert = true
	planResumption := func(replicas reports) outage.Resumption {
		survey := buildSurvey(t, replicas)
		survey.IsSuspended[3] = true
		return survey.PlanResumption()
	}
	require.Equal(t, 1, planResumption(reports{1: waiting, 2: waiting, 3: describeLog(9, 1, 2, 3)}).GroupCount)
	require.Zero(t, planResumption(reports{1: waiting, 2: waiting, 3: waiting}).GroupCount)
	plan := planResumption(reports{1: waiting, 2: missing, 3: describeLog(9, 1, 2, 3)})
	require.Zero(t, plan.GroupCount)
	require.Equal(t, &outage.Refusal{GroupCount: 1, SuspendedNodes: []uint64{3}}, plan.Refusal)
}
