package sequencer

import (
	"slices"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// batch is one commit and what follows its confirmation.
type batch struct {
	commit   eventlog.Commit
	isOpen   bool // still collects items; not yet in Effects.Commits
	items    []*item
	imported []eventlog.EventKey
	messages []Message
	replies  []Reply
	// proposalTime is that of the Flush that returned commit.
	proposalTime time.Time
}

// proposalLog holds the commits from their proposal to their confirmation, and the answers that wait for it.
type proposalLog struct {
	config *Config
	output *flushOutput

	term         uint64
	head         eventlog.Cursor // confirmed
	proposedHead eventlog.Cursor
	// reorderedSeq is the last proposed event whose position the published queue
	// does not show, so that a replay must see it confirmed.
	reorderedSeq uint64
	batches      []*batch // oldest first
	proposed     map[eventlog.EventKey]eventlog.Outcome
	proposedSize int
}

func (p *proposalLog) canPropose() bool { return p.proposedSize < p.config.MaxProposedSize }

func (p *proposalLog) getLastBatch() *batch {
	if len(p.batches) == 0 {
		return nil
	}
	return p.batches[len(p.batches)-1]
}

// addItem appends proposed to the open batch.
func (p *proposalLog) addItem(proposed *item) {
	open := p.getLastBatch()
	if open == nil || !open.isOpen {
		open = &batch{isOpen: true}
		open.commit.Block.Start = p.proposedHead
		p.batches = append(p.batches, open)
	}
	record, outcome := &proposed.record, eventlog.Outcome{}
	if record.IsTombstone() {
		open.commit.Tombstones = append(open.commit.Tombstones, record.Key())
		if outcome.IsRefused = proposed.refusal != ""; outcome.IsRefused {
			open.commit.Tombstones = append(open.commit.Tombstones, eventlog.NewRefusalKey(record.Key()))
		} else if outcome.IsFailure = proposed.isFailure; outcome.IsFailure {
			open.commit.Tombstones = append(open.commit.Tombstones, eventlog.NewFailureKey(record.Key()))
		}
	} else {
		open.commit.Block.PlainSize += len(record.Bytes)
		p.proposedHead = p.proposedHead.Advance(record.Bytes, 1)
		outcome.Seq = p.proposedHead.Seq
		if proposed.ref == 0 {
			p.reorderedSeq = outcome.Seq
		}
	}
	proposed.isProposed = true
	open.items = append(open.items, proposed)
	p.proposed[record.Key()] = outcome
	if formerKey, hasFormerKey := proposed.getFormerKey(); hasFormerKey {
		aliasKey := eventlog.NewAliasKey(formerKey)
		open.commit.Tombstones, p.proposed[aliasKey] = append(open.commit.Tombstones, aliasKey), outcome
	}
	p.proposedSize += record.GetSize()
}

// canProposeNext reports whether the first item of c may be proposed now. An
// append that has begun is completed, because it is atomic.
func (p *proposalLog) canProposeNext(c *chain) bool {
	return p.canPropose() || (c.isAppend && c.firstIndex > 0)
}

func (p *proposalLog) closeBatch() {
	if open := p.getLastBatch(); open != nil && open.isOpen {
		open.isOpen = false
		block := &open.commit.Block
		block.End = p.proposedHead
		var topics eventlog.TopicListBuilder
		for _, proposed := range open.items {
			switch record := proposed.record.Bytes; {
			case proposed.record.IsTombstone():
				continue
			case len(record) == block.PlainSize:
				// Records are immutable, so a block with only one shares its memory.
				block.Data = slices.Clip(record)
			default:
				block.Data = append(slices.Grow(block.Data, block.PlainSize-len(block.Data)), record...)
			}
			topics.AddEvent(proposed.record.Topics)
		}
		open.commit.TopicLists = topics.Build()
		p.output.effects.Commits = append(p.output.effects.Commits, open.commit)
	}
}

func (p *proposalLog) setProposalTimes(now time.Time) {
	for index := len(p.batches) - 1; index >= 0 && p.batches[index].proposalTime.IsZero(); index-- {
		p.batches[index].proposalTime = now
	}
}

// sendAfterConfirmation holds message until everything proposed so far is confirmed.
func (p *proposalLog) sendAfterConfirmation(to Origin, message *wire.ServerMessage) {
	messages := &p.output.effects.Messages
	if last := p.getLastBatch(); last != nil {
		messages = &last.messages
	}
	*messages = append(*messages, Message{to, message})
}

// replyAfterConfirmation holds result until everything proposed so far is confirmed.
func (p *proposalLog) replyAfterConfirmation(to Origin, result AppendResult) {
	replies := &p.output.effects.Replies
	if last := p.getLastBatch(); last != nil {
		replies = &last.replies
	}
	*replies = append(*replies, Reply{to, result})
}

func (p *proposalLog) reply(to Origin, result AppendResult) {
	result.HeadSeq = p.head.Seq
	p.output.effects.Replies = append(p.output.effects.Replies, Reply{to, result})
}

func (p *proposalLog) rejectAppend(from Origin, turnToken string) {
	p.config.Counters.RejectionCount++
	p.replyAfterConfirmation(from, AppendResult{Status: AppendServerAhead, HeadSeq: p.proposedHead.Seq, Turn: turnToken})
}
