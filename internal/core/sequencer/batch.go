package sequencer

import (
	"slices"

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
}

func (s *Sequencer) canPropose() bool { return s.proposedSize < s.config.MaxProposedSize }

func (s *Sequencer) getLastBatch() *batch {
	if len(s.batches) == 0 {
		return nil
	}
	return s.batches[len(s.batches)-1]
}

// proposeItem gives proposed its final position.
func (s *Sequencer) proposeItem(proposed *item, chainID uint64) {
	open := s.getLastBatch()
	if open == nil || !open.isOpen {
		open = &batch{isOpen: true}
		open.commit.Block.Start = s.proposedHead
		s.batches = append(s.batches, open)
	}
	record, outcome := &proposed.record, eventlog.Outcome{}
	if record.IsTombstone() {
		open.commit.Tombstones = append(open.commit.Tombstones, record.Key())
		if outcome.IsRefused = proposed.refusal != ""; outcome.IsRefused {
			open.commit.Tombstones = append(open.commit.Tombstones, eventlog.NewRefusalKey(record.Key()))
		}
	} else {
		open.commit.Block.PlainSize += len(record.Bytes)
		s.proposedHead = s.proposedHead.Advance(record.Bytes, 1)
		outcome.Seq = s.proposedHead.Seq
		s.recordWrite(outcome.Seq, chainID, record.ConflictKeys)
		if proposed.ref == 0 {
			s.reorderedSeq = outcome.Seq
		}
	}
	proposed.isProposed = true
	open.items = append(open.items, proposed)
	s.proposed[record.Key()] = outcome
	s.proposedSize += len(record.Bytes)
}

// proposeFirstItem proposes the first item of c, queued or not.
func (s *Sequencer) proposeFirstItem(c *chain) {
	first := c.items[0]
	s.unstageItem(first)
	if first.ref != 0 {
		s.window.recordProposal(first, s.config.WindowEntryCount)
		s.releaseWindow(first)
	}
	if c.isAppend && c.firstIndex == 0 {
		defer s.replyAfterConfirmation(c.origin, AppendResult{
			Status: AppendCommitted, FirstSeq: s.proposedHead.Seq + 1, HeadSeq: s.proposedHead.Seq + uint64(len(c.items)),
		})
	}
	c.items[0] = nil
	c.items = c.items[1:]
	c.firstIndex++
	c.size -= len(first.record.Bytes)
	s.unproposedSize -= len(first.record.Bytes)
	delete(s.unproposed, first.record.Key())
	c.link.recordProgress()
	if len(c.items) == 0 {
		c.isEvicted, c.isDeferred = false, false
		if c.isAppend {
			delete(s.chains, c.origin)
		}
	}
	if s.proposeItem(first, c.id); !first.record.IsTombstone() {
		c.addOwnSeq(s.proposedHead.Seq, first.baseSeq)
	}
}

// canProposeNext reports whether the first item of c may be proposed now. An
// append that has begun is completed, because it is atomic.
func (s *Sequencer) canProposeNext(c *chain) bool {
	return s.canPropose() || (c.isAppend && c.firstIndex > 0)
}

func (s *Sequencer) closeBatch() {
	if open := s.getLastBatch(); open != nil && open.isOpen {
		open.isOpen = false
		block := &open.commit.Block
		block.End, block.Data = s.proposedHead, slices.Grow(block.Data, block.PlainSize)
		for _, proposed := range open.items {
			if !proposed.record.IsTombstone() {
				block.Data = append(block.Data, proposed.record.Bytes...)
			}
		}
		s.effects.Commits = append(s.effects.Commits, open.commit)
	}
}

// Confirm reports that the oldest outstanding commit was applied.
func (s *Sequencer) Confirm() {
	confirmed := s.batches[0]
	s.batches[0] = nil
	s.batches = s.batches[1:]
	s.head = confirmed.commit.Block.End
	s.config.Counters.ConfirmedEventCount += uint64(confirmed.commit.Block.EventCount())
	s.config.Counters.DroppedEventCount += uint64(len(confirmed.commit.Tombstones))

	wasQueued := slices.ContainsFunc(confirmed.items, func(done *item) bool { return done.ref != 0 })
	for _, done := range confirmed.items {
		s.confirmOutcome(done.record.Key(), done.record.Bytes)
		s.proposedSize -= len(done.record.Bytes)
		if done.ref != 0 {
			s.changes.AddConfirmQueued(done.ref)
			done.isRemoved = true
		} else if wasQueued && !done.record.IsTombstone() {
			s.changes.AddConfirmRecords(done.record.Bytes)
		}
	}
	if wasQueued {
		s.compactQueue()
	} else if records := confirmed.commit.Block.Data; len(confirmed.items) > 0 && len(records) > 0 {
		s.changes.AddConfirmRecords(records)
	}
	if len(confirmed.imported) > 0 {
		for _, key := range confirmed.imported {
			s.confirmOutcome(key, nil)
		}
		s.proposedSize -= confirmed.commit.Block.PlainSize
		s.needsReset = true
	}
	s.effects.Messages = append(s.effects.Messages, confirmed.messages...)
	s.effects.Replies = append(s.effects.Replies, confirmed.replies...)
}

func (s *Sequencer) compactQueue() {
	s.queue = slices.DeleteFunc(s.queue, func(queued *item) bool { return queued.isRemoved })
}

// sendAfterConfirmation holds message until everything proposed so far is confirmed.
func (s *Sequencer) sendAfterConfirmation(to Origin, message *wire.ServerMessage) {
	messages := &s.effects.Messages
	if last := s.getLastBatch(); last != nil {
		messages = &last.messages
	}
	*messages = append(*messages, Message{to, message})
}

// replyAfterConfirmation holds result until everything proposed so far is confirmed.
func (s *Sequencer) replyAfterConfirmation(to Origin, result AppendResult) {
	replies := &s.effects.Replies
	if last := s.getLastBatch(); last != nil {
		replies = &last.replies
	}
	*replies = append(*replies, Reply{to, result})
}
