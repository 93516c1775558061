package outage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/outage"
)

func TestDamagedDatabaseIsDeletedOnlyBesideTwoIntactVoters(t *testing.T) {
	deletion := &outage.Salvage{DeletesDatabase: true}
	survey := buildSurvey(t, reports{2: describeLog(9, 1, 2, 3), 3: describeLog(9, 1, 2, 3)})
	require.NoError(t, survey.CheckRebuild(1, deletion, nil))

	pairedVoter := describeLog(9, 1, 2)
	pairedVoter.Learners = []uint64{3}
	survey = buildSurvey(t, reports{2: pairedVoter, 3: describeLog(5, 1, 2, 3)})
	require.NoError(t, survey.CheckRebuild(1, nil, nil))
	require.ErrorContains(t, survey.CheckRebuild(1, deletion, nil), "intact replicas only on the nodes [2]")
}
