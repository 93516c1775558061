package checker

import (
	"slices"
	"strings"

	"github.com/wistera/lineal/internal/harness/history"
)

// selection is the checker's own implementation of a subscription. Nil is the whole store.
type selection struct {
	clientID string
	names    map[string]bool
	prefixes []string
}

func newSelection(clientID string, subscription *history.Subscription) *selection {
	if subscription == nil {
		return nil
	}
	s := &selection{clientID, map[string]bool{}, subscription.Prefixes}
	for _, name := range subscription.Names {
		s.names[name] = true
	}
	return s
}

func (s *selection) includesName(name string) bool {
	return s.names[name] || slices.ContainsFunc(s.prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

func (s *selection) includesEntry(entry *history.Entry) bool {
	return s == nil || entry.Keys == nil || entry.ClientID == s.clientID ||
		slices.ContainsFunc(entry.Keys, s.includesName) || slices.ContainsFunc(entry.Topics, s.includesName)
}

// chainSelected folds the selected events after afterSeq and up to lastSeq. It reports whether the log has that range.
func (c *consumer) chainSelected(at observation, afterSeq, lastSeq uint64, extend func(history.Digest, uint64, *history.Entry) history.Digest) (digest history.Digest, isKnown bool) {
	switch {
	case lastSeq > c.log.headSeq:
		c.report(Topics, at, "the cursor is at seq %d, but the final log ends at seq %d", lastSeq, c.log.headSeq)
		return 0, false
	case c.store.Preload.EventCount > 0:
		c.report(Completeness, at, "the history lacks the topics of the preloaded events")
		return 0, false
	}
	for seq := afterSeq + 1; seq <= lastSeq; seq++ {
		if entry := c.log.findEntry(seq); c.selection.includesEntry(entry) {
			c.countChecks(Topics, 1)
			digest = extend(digest, seq, entry)
		}
	}
	c.checkBoundary(at, lastSeq)
	return digest, true
}

// applyExcerpt checks T1.
func (c *consumer) applyExcerpt(at observation, step history.Step) {
	expected, isKnown := c.chainSelected(at, c.seq, step.LastSeq, func(digest history.Digest, seq uint64, entry *history.Entry) history.Digest {
		return history.ChainExcerpt(digest, seq, entry.Hash, entry.Topics)
	})
	if step.LastSeq < c.seq {
		c.report(Topics, at, "the cursor moved from seq %d back to seq %d", c.seq, step.LastSeq)
	} else if isKnown && step.Digest != expected {
		c.report(Topics, at, "the delivered events from seq %d to seq %d differ from those that the subscription selects", c.seq+1, step.LastSeq)
	}
	c.seq = step.LastSeq
}

// applyView checks T2.
func (c *consumer) applyView(at observation, step history.Step) {
	c.selection, at.seq = newSelection(c.actor.ClientID, step.Subscription), step.LastSeq
	expected, isKnown := c.chainSelected(at, 0, step.LastSeq, func(digest history.Digest, _ uint64, entry *history.Entry) history.Digest {
		return digest.Chain(entry.Hash)
	})
	if step.LastSeq != c.seq {
		c.report(Topics, at, "the view is at seq %d, but the deliveries end at seq %d", step.LastSeq, c.seq)
	} else if isKnown && step.Digest != expected {
		c.report(Topics, at, "the view at seq %d is not the reducer's result on the selected events", step.LastSeq)
	}
	c.seq = step.LastSeq
}

// checkBoundary checks T3 for a view at seq.
func (c *consumer) checkBoundary(at observation, seq uint64) {
	groupID := c.findGroupID(seq)
	hasSelectedMember := func(firstSeq, step uint64) bool {
		for member := firstSeq; c.findGroupID(member) == groupID; member += step {
			if c.selection.includesEntry(c.log.findEntry(member)) {
				return true
			}
		}
		return false
	}
	if c.selection != nil && groupID.id != "" && hasSelectedMember(seq+1, 1) && hasSelectedMember(seq, ^uint64(0)) {
		c.report(Topics, at, "the view at seq %d has a part of the selected events of the atomic commit %v", seq, groupID)
	}
}

// findGroupID returns an empty id unless event seq belongs to an atomic commit.
func (c *storeCheck) findGroupID(seq uint64) eventKey {
	if entry := c.log.findEntry(seq); entry != nil {
		if commit := c.commits[eventKey{entry.ClientID, entry.ID}]; commit != nil {
			return eventKey{entry.ClientID, commit.GroupID}
		}
	}
	return eventKey{}
}

// checkTopics requires the log to have the topics that the author gave this version.
func (c *storeCheck) checkTopics(at observation, entry *history.Entry, commit *history.Commit) {
	hash, isProduced := history.HashTopics(entry.Topics), entry.Hash == commit.Hash
	isExpected := isProduced && hash == history.HashTopics(commit.Topics)
	for _, replay := range c.replays[at.event] {
		isProduced = isProduced || replay.Hash == entry.Hash
		isExpected = isExpected || (replay.Hash == entry.Hash && replay.TopicHash == hash)
	}
	if len(entry.Topics) > 0 {
		c.countChecks(Topics, 1)
	}
	if isProduced && !isExpected {
		c.report(Topics, at, "the log has the topics %q, which the author did not give the event", entry.Topics)
	}
}

// checkReplicaTopics takes a replica whose records are a prefix of the reference log.
func (c *storeCheck) checkReplicaTopics(at observation, replica *history.Log) {
	var expected history.Digest
	for _, entry := range c.log.entries[:replica.HeadSeq-c.store.Preload.EventCount] {
		if len(entry.Topics) > 0 {
			expected = expected.Chain(entry.Hash).Chain(history.HashTopics(entry.Topics))
		}
	}
	if replica.TopicDigest != expected {
		c.report(Topics, at, "the log up to seq %d has other topics than the longest replica's log", replica.HeadSeq)
	}
}
