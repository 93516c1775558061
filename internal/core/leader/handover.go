package leader

import "github.com/wistera/lineal/internal/base/ordered"

// PrepareHandover suspends or resumes the grants of turns in a partition, because the next leader would not know
// them. It reports whether no turn is in use.
func (l *Leader) PrepareHandover(partitionID uint64, isPending bool) (isReady bool) {
	led := l.partitions[partitionID]
	if led == nil {
		return true
	}
	if led.isHandoverPending && !isPending {
		for _, target := range ordered.ListValues(led.stores) {
			led.shard.markStoreDirty(target)
		}
	}
	led.isHandoverPending = isPending
	for _, target := range led.stores {
		if target.sequencer != nil && target.sequencer.HasTurnInUse() {
			return false
		}
	}
	return true
}
