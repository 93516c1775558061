package sequencer

import (
	"cmp"

	"github.com/wistera/lineal/internal/base/planted"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// A refusal is a tombstone with which a gateway has replaced a forbidden event. It waits for
// its author's replay like any other, and is final once it is committed.

// dropList collects the Dropped messages for some tombstones, one for each run with the same cause.
type dropList []*wire.Dropped

func (l *dropList) addTombstone(eventID, refusal string, isFailure bool) {
	if len(*l) == 0 || (*l)[len(*l)-1].GetRefusal() != refusal || (*l)[len(*l)-1].GetIsFailure() != isFailure {
		*l = append(*l, &wire.Dropped{Refusal: refusal, IsFailure: &isFailure})
	}
	last := (*l)[len(*l)-1]
	last.EventIds = append(last.EventIds, eventID)
}

// addDuplicate reports the stored outcome, whatever the token of the retry permits.
func (l *dropList) addDuplicate(retried *item, outcome eventlog.Outcome) {
	refusal := ""
	if outcome.IsRefused {
		refusal = cmp.Or(retried.refusal, wire.EarlierRefusal)
	}
	l.addTombstone(retried.record.ID, refusal, outcome.IsFailure)
}

func (t *chainTable) reportDropped(to Origin, drops dropList) {
	for _, dropped := range drops {
		dropped.Seq = t.log.proposedHead.Seq
		t.log.sendAfterConfirmation(to, &wire.ServerMessage{Body: &wire.ServerMessage_Dropped{Dropped: dropped}})
	}
}

// endsChain reports whether the later events of the chain, pushed or in transit, need a new
// one once proposed has its outcome. They were replayed on the event that it refuses.
func endsChain(proposed *item) bool {
	return proposed.refusal != "" && !proposed.chain.isAppend && !planted.IsActive(planted.ContinueAfterRefusal)
}

func (t *chainTable) restartAfterRefusal(refused *item) {
	t.restartChain(refused.chain, &wire.Restart{Code: wire.CodeEventRefused, Message: refused.refusal})
}
