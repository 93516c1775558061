package history

import (
	"encoding/binary"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// The view keys of a Witness. An app's own keys must not start with "#".
const (
	summaryKey      = "#"
	keyDigestPrefix = "#/"
	summarySize     = 24
)

// View is the part of the client's view that a Witness reads.
type View interface {
	Get(key string) (value []byte, isFound bool)
}

// Transaction is the part of a reducer's transaction that a Witness uses.
type Transaction interface {
	View
	Set(key string, value []byte)
}

// Witness keeps digests of the applied events in a device's view, so that a
// rebase function can record which events it was run on. The digests chain the
// hashes of the events after the preload: one covers all events, one those whose
// scope is the whole store, and one for each conflict key those that name it.
type Witness struct {
	PreloadCount uint64
}

type summary struct {
	position        uint64
	all, wholeStore Digest
}

func (s summary) encode() []byte {
	value := make([]byte, summarySize)
	binary.LittleEndian.PutUint64(value, s.position)
	binary.LittleEndian.PutUint64(value[8:], uint64(s.all))
	binary.LittleEndian.PutUint64(value[16:], uint64(s.wholeStore))
	return value
}

func (w Witness) readSummary(view View) summary {
	value, _ := view.Get(summaryKey)
	if len(value) != summarySize {
		return summary{position: w.PreloadCount}
	}
	return summary{binary.LittleEndian.Uint64(value), Digest(binary.LittleEndian.Uint64(value[8:])), Digest(binary.LittleEndian.Uint64(value[16:]))}
}

func readKeyDigest(view View, key string) Digest {
	value, isFound := view.Get(keyDigestPrefix + key)
	if !isFound {
		return 0
	}
	return Digest(binary.LittleEndian.Uint64(value))
}

// InitializeView adds the witness's state to the view of a device that starts at
// startSeq, which is at most PreloadCount.
func (w Witness) InitializeView(view map[string][]byte, startSeq uint64) {
	if startSeq < w.PreloadCount {
		// No prefix of the log has this digest.
		view[summaryKey] = summary{position: startSeq, all: 1}.encode()
	}
}

// Reduce must be called by the app's reducer for every event.
func (w Witness) Reduce(transaction Transaction, event *eventlog.Event) {
	if event.Seq != 0 && event.Seq <= w.PreloadCount {
		if event.Seq == w.PreloadCount {
			transaction.Set(summaryKey, summary{position: event.Seq}.encode())
		}
		return
	}
	w.ReduceHash(transaction, HashEvent(event), event.ConflictKeys)
}

// ReduceHash is Reduce for an event after the preload, given its HashEvent and its conflict keys.
func (w Witness) ReduceHash(transaction Transaction, hash Digest, keys []string) {
	state := w.readSummary(transaction)
	state.position++
	state.all = state.all.Chain(hash)
	if keys == nil {
		state.wholeStore = state.wholeStore.Chain(hash)
	}
	transaction.Set(summaryKey, state.encode())
	for _, key := range keys {
		digest := readKeyDigest(transaction, key).Chain(hash)
		transaction.Set(keyDigestPrefix+key, binary.LittleEndian.AppendUint64(nil, uint64(digest)))
	}
}

// WholeStoreView is a View that computes the digest of all its events by itself.
type WholeStoreView interface {
	ObserveWholeStore() (position uint64, seen Digest)
}

// Observe returns Replay.Position and Replay.Seen for a scope.
func (w Witness) Observe(view View, keys []string) (position uint64, seen Digest) {
	if own, isOwn := view.(WholeStoreView); isOwn && keys == nil {
		return own.ObserveWholeStore()
	}
	state := w.readSummary(view)
	switch {
	case keys == nil:
		return state.position, state.all
	case len(keys) == 0:
		return state.position, 0
	}
	seen = state.wholeStore
	for _, key := range keys {
		seen = seen.Chain(readKeyDigest(view, key))
	}
	return state.position, seen
}
