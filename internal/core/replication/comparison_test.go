package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestComparisonOnNodeOne(t *testing.T) {
	type ids = []uint64
	for name, test := range map[string]struct {
		voters, learners, pending, intact, lost, silent ids
		expectedAwaited, expectedStopping               ids
		hasEvidence, allowsAssertion                    bool
	}{
		"every voter is awaited": {
			voters: ids{1, 2, 3}, intact: ids{1, 2}, expectedAwaited: ids{3}, hasEvidence: true, allowsAssertion: true,
		},
		"an odd number of voters awaits a silent learner": {
			voters: ids{1, 2, 3}, learners: ids{4}, intact: ids{1, 2, 3}, silent: ids{4}, expectedAwaited: ids{4}, hasEvidence: true, allowsAssertion: true,
		},
		"two voters skip a silent learner": {
			voters: ids{1, 2}, learners: ids{3}, intact: ids{1, 2}, silent: ids{3}, hasEvidence: true, allowsAssertion: true,
		},
		"two voters await a learner that may run": {
			voters: ids{1, 2}, learners: ids{3}, intact: ids{1, 2}, expectedAwaited: ids{3}, hasEvidence: true, allowsAssertion: true,
		},
		"two voters await a learner whose promotion is pending": {
			voters: ids{1, 2}, learners: ids{3}, pending: ids{3}, intact: ids{1, 2}, silent: ids{3}, expectedAwaited: ids{3}, hasEvidence: true, allowsAssertion: true,
		},
		"a sole voter awaits the holders": {
			voters: ids{1}, intact: ids{1}, expectedAwaited: ids{3, 9}, hasEvidence: true, allowsAssertion: true,
		},
		"a lost voter of two needs the learner": {
			voters: ids{1, 2}, learners: ids{3}, intact: ids{2, 9}, lost: ids{1}, silent: ids{3}, expectedAwaited: ids{3},
		},
		"a voter and the learner are a majority": {
			voters: ids{1, 2}, learners: ids{3}, intact: ids{2, 3}, lost: ids{1}, expectedAwaited: ids{9}, hasEvidence: true, allowsAssertion: true,
		},
		"three of five skip the learner, but a lost replica skips no voter": {
			voters: ids{1, 2, 4, 5}, learners: ids{3}, intact: ids{2, 3, 4, 9}, lost: ids{1}, expectedAwaited: ids{5}, hasEvidence: true,
		},
		"two of four need every answer": {
			voters: ids{1, 2}, learners: ids{3, 4}, intact: ids{1, 4, 9}, lost: ids{2}, silent: ids{3}, expectedAwaited: ids{3},
		},
		"an empty destination does not stop a group": {
			voters: ids{1, 2}, learners: ids{3, 4}, intact: ids{1, 3, 9}, lost: ids{2, 4}, hasEvidence: true, allowsAssertion: true,
		},
		"one of only two replicas needs an assertion": {
			voters: ids{1, 2}, intact: ids{2, 3, 9}, lost: ids{1}, allowsAssertion: true,
		},
		"two lost voters of three stop a group": {
			voters: ids{1, 2, 3}, intact: ids{1, 9}, lost: ids{2, 3}, expectedStopping: ids{2, 3},
		},
		"a lost voter and the lost learner stop a group": {
			voters: ids{1, 2}, learners: ids{3}, intact: ids{1, 9}, lost: ids{2, 3}, expectedStopping: ids{2, 3},
		},
	} {
		t.Run(name, func(t *testing.T) {
			state := comparison{
				members: membership{voters: test.voters, learners: test.learners}, pendingNodes: test.pending,
				intactNodes: test.intact, lostNodes: test.lost, silentLearners: test.silent, listHolders: func() []uint64 { return ids{3, 9} },
			}
			require.ElementsMatch(t, test.expectedAwaited, state.listAwaitedNodes())
			require.Equal(t, test.expectedStopping, state.listStoppingNodes())
			require.Equal(t, test.hasEvidence, state.hasEvidence())
			require.Equal(t, test.allowsAssertion, state.allowsAssertion(1))
		})
	}
}
