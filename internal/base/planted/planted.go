// Package planted switches on deliberate bugs, to prove that the harness catches them.
//
// Without the build tag "planted", IsActive is the constant false, so the compiler
// removes every hook. With it, the variable LINEAL_PLANTED_BUG or Activate selects one bug.
package planted

// Bug names a deliberate bug.
type Bug string

// The bugs. docs/simulator.md lists the hook and the detection of each.
const (
	AcknowledgeBeforeSync        Bug = "acknowledge_before_sync"
	AcknowledgeOnOneReplica      Bug = "acknowledge_on_one_replica"
	NoDeduplicationAfterFailover Bug = "no_deduplication_after_failover"
	CommitUnderStaleOffer        Bug = "commit_under_stale_offer"
	KeepReplaysAfterDemotion     Bug = "keep_replays_after_demotion"
	KeepDependencyUnpublished    Bug = "keep_dependency_unpublished"
	TrustLazyOrder               Bug = "trust_lazy_order"
	IgnoreSpeculativeMember      Bug = "ignore_speculative_member"
	IgnoreUnqueuedWrite          Bug = "ignore_unqueued_write"
	AdoptChangedVersion          Bug = "adopt_changed_version"
	IgnoreConflictKey            Bug = "ignore_conflict_key"
	IgnoreForgottenKeys          Bug = "ignore_forgotten_keys"
	IgnoreUnindexedLog           Bug = "ignore_unindexed_log"
	TrustStaleLookup             Bug = "trust_stale_lookup"
	VoteWithWipedDisk            Bug = "vote_with_wiped_disk"
	VoteWithOldDisk              Bug = "vote_with_old_disk"
	SkipVoterBeforeExclusion     Bug = "skip_voter_before_exclusion"
	TrustLostVoter               Bug = "trust_lost_voter"
	ForgetPromotion              Bug = "forget_promotion"
	SkipEventAtLiveSwitch        Bug = "skip_event_at_live_switch"
	OmitRollback                 Bug = "omit_rollback"
	StarveSlowWriter             Bug = "starve_slow_writer"
	ContinueAfterRefusal         Bug = "continue_after_refusal"
	SkipChangedDuplicate         Bug = "skip_changed_duplicate"
	SkipDroppedDuplicate         Bug = "skip_dropped_duplicate"
	TrustLastWriter              Bug = "trust_last_writer"
	TrustLogReplay               Bug = "trust_log_replay"
	IgnoreSkippedOutcomes        Bug = "ignore_skipped_outcomes"
	SplitAtomicGroup             Bug = "split_atomic_group"
)
