package wire

import "slices"

// versionOverhead is the memory of a decoded Version or Push apart from its records, in bytes.
const versionOverhead = 192

// PushQueue holds the valid pushes of one chain that a node has received and not yet forwarded, oldest first.
type PushQueue []*Push

// MeasureVersions returns the number of versions and the size of their records and topics.
func MeasureVersions(versions []*Version) (count, size int) {
	for _, version := range versions {
		size += version.getSize()
	}
	return len(versions), size
}

// EstimateMemory returns the bytes that push occupies in a PushQueue.
func (p *Push) EstimateMemory() int { return p.SizeVT() + versionOverhead*(1+len(p.GetVersions())) }

// SplitBatch returns the number of leading pushes that first reach maxSize bytes of records, or of all
// pushes. It splits the last of them after the atomic group that reaches maxSize.
func (q *PushQueue) SplitBatch(maxSize int) (pushCount int) {
	for index, push := range *q {
		for offset, version := range push.GetVersions() {
			if maxSize -= version.getSize(); maxSize > 0 || version.HasSuccessor() {
				continue
			}
			if rest := push.GetVersions()[offset+1:]; len(rest) > 0 {
				// The copy lets the forwarded records be collected.
				push.Versions = push.GetVersions()[: offset+1 : offset+1]
				*q = slices.Insert(*q, index+1, &Push{
					Chain: push.GetChain(), BaseSeq: push.GetBaseSeq(), Versions: slices.Clone(rest),
					IsSpeculative: push.GetIsSpeculative(), IsLagging: push.GetIsLagging(), Order: push.GetOrder(), IsFiltered: push.GetIsFiltered(),
				})
			}
			return index + 1
		}
	}
	return len(*q)
}

// ApplyReplay lets a later replay of the same chain pass the pushes. It moves the versions that
// replace theirs out of replay, so that the result is as if the device had pushed after its replay.
func (q PushQueue) ApplyReplay(replay *Replay) {
	hasChanges := len(replay.GetVersions()) > 0
	replacements := make(map[uint64]*Version, len(replay.GetVersions()))
	for _, version := range replay.GetVersions() {
		replacements[version.GetChainIndex()] = version
	}
	for _, push := range q {
		// After a change, the versions rest on the queue that the replay saw, so each needs an offer of its own.
		push.IsLagging, push.IsSpeculative = replay.GetIsLagging(), push.GetIsSpeculative() || hasChanges
		for offset, version := range push.GetVersions() {
			if replacement := replacements[version.GetChainIndex()]; replacement != nil {
				push.Versions[offset] = replacement
				delete(replacements, version.GetChainIndex())
			}
			push.Versions[offset].IsIndependent = version.GetIsIndependent() && !hasChanges
		}
	}
	replay.Versions = slices.DeleteFunc(replay.Versions, func(version *Version) bool { return replacements[version.GetChainIndex()] == nil })
}
