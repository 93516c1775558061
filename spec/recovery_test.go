package spec

import (
	"slices"
	"testing"
)

func TestRecoveryModel(t *testing.T) {
	const model = "recovery.pml"
	fiveNodes := []string{"N=5", "MAX_TERM=1", "ENTRIES_PER_TERM=1"}
	removal := []string{"WITH_REMOVAL", "ENTRIES_PER_TERM=4"}
	promotion := []string{"WITH_PROMOTION", "ENTRIES_PER_TERM=4", "WITHOUT_BACKUPS"}
	t.Run("all rules", func(t *testing.T) { requireModelHolds(t, model) })
	t.Run("two restarts", func(t *testing.T) { requireModelHolds(t, model, "RESTART_LIMIT=2", "ENTRIES_PER_TERM=1") })
	t.Run("five nodes", func(t *testing.T) { requireModelHolds(t, model, fiveNodes...) })
	for name, change := range map[string][]string{"removal": removal, "promotion": promotion} {
		t.Run(name, func(t *testing.T) { requireModelHolds(t, model, change...) })
		t.Run(name+" without JOINT_CONSENSUS", func(t *testing.T) {
			requireModelFails(t, model, slices.Concat(change, []string{"IGNORE_JOINT_CONSENSUS"})...)
		})
	}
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
	exclusion := []string{"WITH_EXCLUSION", "ENTRIES_PER_TERM=5", "WITHOUT_BACKUPS"}
	for name, loser := range map[string]string{"a voter": "LOSER=0", "the excluded node": "LOSER=2"} {
		t.Run("exclusion with a loss on "+name, func(t *testing.T) { requireModelHolds(t, model, slices.Concat(exclusion, []string{loser})...) })
	}
	// Four nodes would shrink to three voters, and commit on two disks.
	for _, mistake := range []string{"IGNORE_JOINT_END", "IGNORE_PENDING_PROMOTION", "N=4"} {
		t.Run("exclusion with "+mistake, func(t *testing.T) { requireModelFails(t, model, slices.Concat(exclusion, []string{mistake})...) })
	}
	substitution := []string{"WITH_EXCLUSION", "WITH_SUBSTITUTION", "MAX_TERM=3", "ENTRIES_PER_TERM=3", "WITHOUT_BACKUPS"}
	for name, loser := range map[string]string{"its leader": "LOSER=0", "the learner": "LOSER=2"} {
		t.Run("substitution with a loss on "+name, func(t *testing.T) { requireModelHolds(t, model, slices.Concat(substitution, []string{loser})...) })
	}
	for _, rule := range []string{"SUBSTITUTE", "PROMOTION_IN_FIRST_COMMIT"} {
		t.Run("substitution without "+rule, func(t *testing.T) {
			requireModelFails(t, model, slices.Concat(substitution, []string{"IGNORE_" + rule})...)
		})
	}
	// With three nodes, the joint configuration already needs both remaining voters.
	t.Run("removal without DEMOTION", func(t *testing.T) {
		requireModelFails(t, model, "N=4", "WITH_REMOVAL", "ENTRIES_PER_TERM=3", "WITHOUT_BACKUPS", "FIRST_LEADER=1", "IGNORE_DEMOTION")
	})
}

func TestGenerationModel(t *testing.T) {
	const model = "generation.pml"
	stored := []string{"WITH_STORED_GENERATIONS", "RESTART_LIMIT=2"}
	t.Run("all rules", func(t *testing.T) { requireModelHolds(t, model) })
	t.Run("two restarts", func(t *testing.T) { requireModelHolds(t, model, stored...) })
	t.Run("two restarts without STORAGE", func(t *testing.T) {
		requireModelFails(t, model, slices.Concat(stored, []string{"IGNORE_STORAGE"})...)
	})
	t.Run("both peers lose a generation", func(t *testing.T) { requireModelFails(t, model, "RESTART_LIMIT=2") })
	for _, rule := range []string{"SUPERSESSION", "REPEATED_COMPARISON", "PROPAGATION", "DISCARDED_ANSWERS"} {
		t.Run("without "+rule, func(t *testing.T) { requireModelFails(t, model, "IGNORE_"+rule) })
	}
}
