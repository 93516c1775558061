package spec

import (
	"slices"
	"testing"
)

func TestRecoveryModel(t *testing.T) {
	t.Parallel()
	const model = "recovery.pml"
	fiveNodes := []string{"N=5", "MAX_TERM=1", "ENTRIES_PER_TERM=1"}
	removal := []string{"WITH_REMOVAL", "ENTRIES_PER_TERM=4"}
	promotion := []string{"WITH_PROMOTION", "ENTRIES_PER_TERM=4", "WITHOUT_BACKUPS"}
	t.Run("all rules", func(t *testing.T) { requireModelHolds(t, model) })
	t.Run("two restarts", func(t *testing.T) { requireModelHolds(t, model, "RESTART_LIMIT=2", "ENTRIES_PER_TERM=1") })
	t.Run("five nodes", func(t *testing.T) { requireModelHolds(t, model, fiveNodes...) })
	t.Run("removal", func(t *testing.T) { requireModelHolds(t, model, removal...) })
	t.Run("promotion", func(t *testing.T) { requireModelHolds(t, model, promotion...) })
	t.Run("removal without JOINT_CONSENSUS", func(t *testing.T) {
		requireModelFails(t, model, slices.Concat(removal, []string{"IGNORE_JOINT_CONSENSUS"})...)
	})
	for _, rule := range []string{"COMPARISON", "ONE_PEER", "TERM_FLOOR", "VOTE_IN_ADOPTED_TERM", "LOG_FLOOR"} {
		t.Run("without "+rule, func(t *testing.T) { requireModelFails(t, model, "IGNORE_"+rule) })
	}
	t.Run("five nodes without ONE_PEER", func(t *testing.T) {
		requireModelFails(t, model, slices.Concat(fiveNodes, []string{"IGNORE_ONE_PEER"})...)
	})
	// Of four voters, a restarted one could skip another only if no disk were lost later.
	twoLosses := []string{"N=4", "ENTRIES_PER_TERM=1", "MAX_TERM=3", "RESTART_LIMIT=2", "SECOND_LOSER=1", "WITHOUT_BACKUPS", "WITH_FENCING"}
	t.Run("two losses with fencing", func(t *testing.T) { requireModelHolds(t, model, twoLosses...) })
	t.Run("two losses with fencing without ONE_PEER", func(t *testing.T) {
		requireModelFails(t, model, slices.Concat(twoLosses, []string{"IGNORE_ONE_PEER"})...)
	})
	// Beside an empty disk the learner is always awaited, so only old copies test the rules that skip it.
	exclusion := []string{"WITH_EXCLUSION", "ENTRIES_PER_TERM=5"}
	t.Run("exclusion with a loss on a voter", func(t *testing.T) { requireModelHolds(t, model, exclusion...) })
	t.Run("exclusion with a loss on the excluded node", func(t *testing.T) {
		requireModelHolds(t, model, slices.Concat(exclusion, []string{"LOSER=2", "WITHOUT_BACKUPS"})...)
	})
	// Four nodes would shrink to three voters, and commit on two disks.
	for _, mistake := range []string{"IGNORE_JOINT_END", "IGNORE_PENDING_PROMOTION", "N=4"} {
		t.Run("exclusion with "+mistake, func(t *testing.T) { requireModelFails(t, model, slices.Concat(exclusion, []string{mistake})...) })
	}
	assertion := []string{"WITH_EXCLUSION", "WITH_ASSERTION", "MAX_TERM=3", "ENTRIES_PER_TERM=3"}
	for name, loser := range map[string]string{"a voter": "LOSER=0", "the learner": "LOSER=2"} {
		t.Run("assertion with a loss on "+name, func(t *testing.T) {
			requireModelHolds(t, model, slices.Concat(assertion, []string{loser, "WITHOUT_BACKUPS"})...)
		})
	}
	for _, rule := range []string{"INTACT_MAJORITY", "PROMOTED_LOG", "ORDER_TERM", "COPY_ORDER"} {
		t.Run("assertion without "+rule, func(t *testing.T) {
			requireModelFails(t, model, slices.Concat(assertion, []string{"WITHOUT_BACKUPS", "IGNORE_" + rule})...)
		})
	}
	// A copy from the moment at which the other voter failed has the tick that this one has heard.
	t.Run("assertion and an old disk without watermarks", func(t *testing.T) { requireModelFails(t, model, assertion...) })
	t.Run("assertion and an old disk with watermarks", func(t *testing.T) {
		requireModelHolds(t, model, slices.Concat(assertion, []string{"WITH_WATERMARKS"})...)
	})
	t.Run("assertion and an old disk with ticks", func(t *testing.T) {
		requireModelHolds(t, model, slices.Concat(assertion, []string{"WITH_DISK_TICKS"})...)
	})
	// With three nodes, the joint configuration already needs both remaining voters.
	t.Run("removal without DEMOTION", func(t *testing.T) {
		requireModelFails(t, model, "N=4", "WITH_REMOVAL", "ENTRIES_PER_TERM=3", "FIRST_LEADER=1", "IGNORE_DEMOTION")
	})
}

func TestGenerationModel(t *testing.T) {
	t.Parallel()
	const model = "generation.pml"
	t.Run("all rules", func(t *testing.T) { requireModelHolds(t, model) })
	t.Run("concurrent losses", func(t *testing.T) { requireModelFails(t, model, "WITH_CONCURRENT_LOSSES") })
	oneLoss := []string{"WITH_CONCURRENT_LOSSES", "WITH_ONE_RESTART"}
	t.Run("one loss at any time", func(t *testing.T) { requireModelHolds(t, model, oneLoss...) })
	t.Run("one loss at any time without DISCARDED_ANSWERS", func(t *testing.T) {
		requireModelFails(t, model, slices.Concat(oneLoss, []string{"IGNORE_DISCARDED_ANSWERS"})...)
	})
	for _, rule := range []string{"SUPERSESSION", "REPEATED_COMPARISON", "PROPAGATION", "STORAGE", "UNSTORED_ANSWERS"} {
		t.Run("without "+rule, func(t *testing.T) { requireModelFails(t, model, "IGNORE_"+rule) })
	}
}
