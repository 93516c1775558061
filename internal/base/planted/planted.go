// Package planted switches on deliberate bugs, to prove that the harness catches them.
//
// Without the build tag "planted", IsActive is the constant false, so the compiler
// removes every hook. With it, the variable LINEAL_PLANTED_BUG or Activate selects one bug.
package planted

// Bug names a deliberate bug.
type Bug string

// TestPlantedBugsAreCaught in package simulator lists the promise that each bug must break.
const (
	// The Raft log is not synced.
	AcknowledgeBeforeSync Bug = "acknowledge_before_sync"
	// A leader counts an unreachable follower as having acknowledged.
	AcknowledgeOnOneReplica Bug = "acknowledge_on_one_replica"
	// Later leaders do not read the index.
	NoDeduplicationAfterFailover Bug = "no_deduplication_after_failover"
	// Any replay validates a queued event.
	CommitUnderStaleOffer Bug = "commit_under_stale_offer"
	// A slow link gives up its position, and the replays behind it stay valid.
	KeepReplaysAfterDemotion Bug = "keep_replays_after_demotion"
	// A lazy event stays unpublished although a replay depends on it.
	KeepDependencyUnpublished Bug = "keep_dependency_unpublished"
	// Replays with several keys or the whole store stay valid when a lazy event commits.
	TrustLazyOrder Bug = "trust_lazy_order"
	// An atomic commit counts as independent of the queue if its first event is.
	IgnoreSpeculativeMember Bug = "ignore_speculative_member"
	// A replay need not see an unconfirmed event that bypassed the queue.
	IgnoreUnqueuedWrite Bug = "ignore_unqueued_write"
	// A device's new connection takes over a queued version that differs from its push.
	AdoptChangedVersion Bug = "adopt_changed_version"
	// The first key is not checked against the log.
	IgnoreConflictKey Bug = "ignore_conflict_key"
	// A base before the remembered keys gets no lookup.
	IgnoreForgottenKeys Bug = "ignore_forgotten_keys"
	// A lookup skips the events that the conflict index lacks.
	IgnoreUnindexedLog Bug = "ignore_unindexed_log"
	// An event that is confirmed during its lookup counts as new.
	TrustStaleLookup Bug = "trust_stale_lookup"
	// A replica that restarts on an empty disk does not compare with its peers.
	VoteWithWipedDisk Bug = "vote_with_wiped_disk"
	// A replica that restarts on an old disk does not compare with its peers.
	VoteWithOldDisk Bug = "vote_with_old_disk"
	// A restarted replica stops waiting for a silent voter that is not excluded.
	SkipVoterBeforeExclusion Bug = "skip_voter_before_exclusion"
	// Beside a lost voter, a replica does not wait for an intact majority.
	TrustLostVoter Bug = "trust_lost_voter"
	// An old copy skips the learner that its watermarks show to have been promoted.
	ForgetPromotion Bug = "forget_promotion"
	// The client loses an event when catch-up turns live.
	SkipEventAtLiveSwitch Bug = "skip_event_at_live_switch"
	// A stream retracts pending events silently.
	OmitRollback Bug = "omit_rollback"
	// A waiting device never gets its turn.
	StarveSlowWriter Bug = "starve_slow_writer"
	// The events that were replayed on a refused one commit.
	ContinueAfterRefusal Bug = "continue_after_refusal"
	// A chain continues past a duplicate that the log has with other content.
	SkipChangedDuplicate Bug = "skip_changed_duplicate"
	// A chain continues past a duplicate that the log has as a tombstone.
	SkipDroppedDuplicate Bug = "skip_dropped_duplicate"
	// A chain's duplicate hides the earlier writes of its keys.
	TrustLastWriter Bug = "trust_last_writer"
	// The answer to a log offer counts up to the head.
	TrustLogReplay Bug = "trust_log_replay"
	// A device keeps an event pending that its snapshot includes.
	IgnoreSkippedOutcomes Bug = "ignore_skipped_outcomes"
	// The leader orders the events of an atomic commit one by one.
	SplitAtomicGroup Bug = "split_atomic_group"
	// A device adds a topic without its earlier events.
	SwitchWithoutBackfill Bug = "switch_without_backfill"
	// Neither a filtered device nor its node checks the keys of a replacement.
	SkipScopeCheck Bug = "skip_scope_check"
	// A filtered device gets its offer while an event that it depends on is still queued.
	OfferBeforeDependencies Bug = "offer_before_dependencies"
	// A live session gets only the events of its keys.
	RouteWithoutTopics Bug = "route_without_topics"
	// A filtered device applies an excerpt that ends inside an atomic commit.
	ApplyPartialExcerpt Bug = "apply_partial_excerpt"
	// A replica answers a read with the events of whichever generation of the store it holds.
	ReadAnyGeneration Bug = "read_any_generation"
)
