package replication

import (
	"slices"

	"github.com/wistera/lineal/internal/core/replication/replicationpb"
)

// incarnation is one process of a peer, with the highest sequence number received from it.
type incarnation struct{ id, sequence uint64 }

// incarnationList holds the latest processes of a peer, the current one first. Without the earlier
// ones, a delayed envelope would count as a restart, and make a stopped node appear live.
type incarnationList [4]incarnation

func (l *incarnationList) findSender(envelope *replicationpb.Envelope) int {
	return slices.IndexFunc(l[:], func(known incarnation) bool { return known.id == envelope.Incarnation })
}

// isObsolete reports whether envelope is a delayed one of an earlier process. One with a higher
// sequence number than any before shows that the process still runs, and generation.go handles it.
func (l *incarnationList) isObsolete(envelope *replicationpb.Envelope) bool {
	index := l.findSender(envelope)
	return index > 0 && envelope.Sequence != 0 && envelope.Sequence <= l[index].sequence
}

// recordHeader reports whether envelope is the newest of its process, and whether that process replaces the current one.
func (l *incarnationList) recordHeader(envelope *replicationpb.Envelope) (isNew, isRestart bool) {
	index := l.findSender(envelope)
	if envelope.Sequence == 0 || (index >= 0 && envelope.Sequence <= l[index].sequence) {
		return false, false
	}
	if index < 0 {
		index = len(l) - 1
	}
	copy(l[1:], l[:index])
	l[0] = incarnation{envelope.Incarnation, envelope.Sequence}
	return true, index > 0
}

// Incarnation returns a random number that tells this process from others of the node. Unlike its generation, it never changes.
func (h *Host) Incarnation() uint64 { return h.incarnation }
