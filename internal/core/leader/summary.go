package leader

import (
	"fmt"
	"time"

	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/storage"
)

// queueSummary needs no Sequencer, because a cluster that takes summaries serves no client yet.
func (s *shard) queueSummary(now time.Time, added *request, target *store, message *peerwire.Append) {
	if refusal := s.findRefusal(target, message.GetIsRestore()); refusal.Code != "" {
		s.answerAppend(added, sequencer.AppendResult{Status: sequencer.AppendRefused, Code: refusal.Code, Message: refusal.Message})
		return
	}
	s.prepareWrite(now, target, message)
	open := s.getOpenEntry(now, target.partition, len(message.GetSummary())+commitOverhead, false)
	open.command.Summaries = append(open.command.Summaries, storage.StoreSummary{StoreID: target.id, Data: message.GetSummary()})
	open.summaryRequests = append(open.summaryRequests, added)
}

// confirmSummary answers with the store's head, which shows whether the summary has fitted.
func (l *Leader) confirmSummary(now time.Time, owner *partition, applied *entry, result *storage.ApplyResult) {
	answered := applied.summaryRequests[0]
	if applied.summaryRequests = applied.summaryRequests[1:]; answered.isPending() {
		owner.shard.answerAppend(answered, sequencer.AppendResult{Status: sequencer.AppendCommitted, HeadSeq: result.Head.Seq})
	}
	l.recordHead(now, owner, result)
	// An unused store has left the memory, so only a concurrent request leads here.
	if target := owner.stores[result.StoreID]; target != nil && target.head != result.Head {
		l.resignTerm(owner, fmt.Errorf("entry %d has restored store %q during another request", result.Entry.Index, result.StoreID))
	}
}
