package checker

import (
	"slices"

	"github.com/wistera/lineal/internal/harness/history"
)

// checkEntries checks each event of the log for P3, P6 and the conflict rule.
func (c *storeCheck) checkEntries() {
	c.countChecks(P3, uint64(len(c.log.entries)))
	c.countChecks(P6, uint64(len(c.log.entries)))
	for seq := c.store.Preload.EventCount + 1; seq <= c.log.headSeq; seq++ {
		entry := c.log.findEntry(seq)
		key := eventKey{entry.ClientID, entry.ID}
		at := observation{actor: "log", seq: seq, event: key}
		commit := c.commits[key]
		if commit == nil {
			c.report(P6, at, "no device committed the event")
			continue
		}
		at.time = commit.Time
		if firstSeq := c.log.seqs[key]; firstSeq != seq {
			c.report(P3, at, "the event is in the log twice, at seq %d and seq %d", firstSeq, seq)
			continue
		}
		c.checkReplayed(at, entry, commit)
		c.checkTopics(at, entry, commit)
		c.checkCondition(at, entry, commit)
	}
}

func (c *storeCheck) checkReplayed(at observation, entry *history.Entry, commit *history.Commit) {
	if entry.Hash == commit.Hash && entry.Keys != nil && len(entry.Keys) == 0 {
		return
	}
	expected := c.log.computeSeen(entry.Keys, at.seq-1, nil)
	replays := c.replays[at.event]
	switch {
	case slices.ContainsFunc(replays, func(replay history.Replay) bool { return replay.Hash == entry.Hash && replay.Seen == expected }):
	case entry.Hash == commit.Hash || slices.ContainsFunc(replays, func(replay history.Replay) bool { return replay.Hash == entry.Hash }):
		c.report(P6, at, "the author never replayed the event on exactly the earlier events of its scope (%s)", describeScope(entry.Keys))
	default:
		c.report(P6, at, "the log holds a version that the author did not produce at this position")
	}
}

func (c *storeCheck) checkCondition(at observation, entry *history.Entry, commit *history.Commit) {
	if condition := entry.Condition; condition != nil {
		c.countChecks(ConflictRule, 1)
		if revision := c.log.findRevision(condition.Job, at.seq-1); revision != condition.ExpectedRevision {
			c.report(ConflictRule, at, "the event expects revision %q of job %q, which has revision %q", condition.ExpectedRevision, condition.Job, revision)
		}
	}
	if entry.Hash == commit.Hash {
		return
	}
	c.countChecks(ConflictRule, 1)
	isRewritten := commit.OnConflict == history.OnConflictRewrite && entry.Condition == nil
	isRetried := commit.OnConflict == history.OnConflictRetry && entry.Condition != nil
	switch {
	case commit.Condition == nil || (!isRewritten && !isRetried):
		c.report(ConflictRule, at, "the event was replaced in a way that on_conflict %q does not allow", commit.OnConflict)
	case !c.hasConflict(commit, at.seq-1, nil):
		c.report(ConflictRule, at, "the event was replaced although job %q has the expected revision %q", commit.Condition.Job, commit.Condition.ExpectedRevision)
	}
}
