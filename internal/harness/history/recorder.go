package history

import (
	"encoding/json"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// Recorder collects the history of one process. The zero value is ready to use.
type Recorder struct {
	// Attachment, if set, is stored in the file's header. A run keeps its measurements there.
	Attachment json.RawMessage
	// Spool, if set before the first OpenStore, keeps the actors' records out of memory.
	Spool *Spool

	mutex  sync.Mutex
	stores map[string]*StoreRecorder
}

// OpenStore returns the recorder of a store. Only the first call's preload counts.
func (r *Recorder) OpenStore(storeID string, preload Preload) *StoreRecorder {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.stores == nil {
		r.stores = map[string]*StoreRecorder{}
	}
	if r.stores[storeID] == nil {
		r.stores[storeID] = &StoreRecorder{id: storeID, preload: preload, spool: r.Spool}
	}
	return r.stores[storeID]
}

// Stores yields a snapshot of each store's history, by ascending store ID. The
// error is always nil; the signature is that of ReadFiles.
func (r *Recorder) Stores() iter.Seq2[*Store, error] {
	return func(yield func(*Store, error) bool) {
		r.mutex.Lock()
		stores := slices.SortedFunc(maps.Values(r.stores), func(a, b *StoreRecorder) int { return strings.Compare(a.id, b.id) })
		r.mutex.Unlock()
		for _, store := range stores {
			if !yield(store.Snapshot(), nil) {
				return
			}
		}
	}
}

// StoreRecorder collects the history of one store.
type StoreRecorder struct {
	// Reduce builds the view that snapshots hold. It must be set before BeginLog if devices install any.
	Reduce func(transaction Transaction, event *eventlog.Event) error

	id      string
	preload Preload
	spool   *Spool
	mutex   sync.Mutex
	actors  []*ActorRecorder
	logs    []Log
	// entries holds what the replicas' logs have in common, once for all of them.
	entries []Entry
}

// Witness returns the witness for the views of the store's devices.
func (s *StoreRecorder) Witness() Witness { return Witness{PreloadCount: s.preload.EventCount} }

// AddDevice starts the record of a device whose cursor is at startSeq.
func (s *StoreRecorder) AddDevice(name, clientID string, startSeq uint64) *ActorRecorder {
	return s.addActor(Actor{Name: name, ClientID: clientID, StartSeq: startSeq})
}

// AddReader starts the record of a stream that begins after startSeq. clientID
// is the author of its pending events, and is empty for a confirmed-only stream.
func (s *StoreRecorder) AddReader(name, clientID string, startSeq uint64) *ActorRecorder {
	return s.addActor(Actor{Name: name, ClientID: clientID, StartSeq: startSeq, IsReader: true})
}

func (s *StoreRecorder) addActor(actor Actor) *ActorRecorder {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	recorder := &ActorRecorder{witness: s.Witness(), spool: s.spool, actor: actor}
	s.actors = append(s.actors, recorder)
	return recorder
}

// Snapshot returns the history so far.
func (s *StoreRecorder) Snapshot() *Store {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	store := &Store{ID: s.id, Preload: s.preload, Logs: slices.Clone(s.logs)}
	for _, actor := range s.actors {
		store.Actors = append(store.Actors, actor.snapshot())
	}
	return store
}

func (s *StoreRecorder) listMarkedSteps() (steps []Step) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, actor := range s.actors {
		steps = actor.appendMarkedSteps(steps)
	}
	return steps
}

// LogRecorder records one replica's final log. It is not safe for concurrent use.
type LogRecorder struct {
	store *StoreRecorder
	log   Log
	// marks lists the positions that still need a prefix digest, in ascending order.
	marks []uint64
	// hasDiverged is set once log.Entries is no longer a prefix of the store's entries.
	hasDiverged bool
	replay      viewReplay
}

// BeginLog starts the record of a replica's log. Call it after the store's actors
// have stopped, and then pass every event after AfterSeq to Add. If skipsPreload is
// set and no actor received preloaded events, those are neither read nor checked.
func (s *StoreRecorder) BeginLog(replica string, skipsPreload bool) *LogRecorder {
	preloadCount := s.preload.EventCount
	marks := []uint64{preloadCount}
	var snapshotSeqs []uint64
	for _, step := range s.listMarkedSteps() {
		if step.Kind == StepSnapshot {
			snapshotSeqs = append(snapshotSeqs, step.LastSeq)
		} else {
			marks = append(marks, step.FirstSeq-1, min(step.LastSeq, preloadCount))
		}
	}
	slices.Sort(marks)
	recorder := &LogRecorder{store: s, log: Log{Replica: replica, PrefixDigests: map[uint64]Digest{}}, marks: slices.Compact(marks)}
	slices.Sort(snapshotSeqs)
	recorder.replay.seqs = slices.Compact(snapshotSeqs)
	if skipsPreload && len(recorder.marks) == 1 && len(snapshotSeqs) == 0 {
		recorder.log.HeadSeq, recorder.log.Digest = preloadCount, s.preload.Digest
	}
	recorder.recordMark()
	return recorder
}

// AfterSeq returns the sequence number that precedes the next event for Add.
func (l *LogRecorder) AfterSeq() uint64 { return l.log.HeadSeq }

// Add records the next event of the log.
func (l *LogRecorder) Add(event *eventlog.Event) {
	log := &l.log
	log.HeadSeq++
	if event.Seq != log.HeadSeq && log.Error == "" {
		log.Error = fmt.Sprintf("returned seq %d, expected %d", event.Seq, log.HeadSeq)
	}
	log.Digest += DigestEvent(log.HeadSeq, event)
	if log.HeadSeq > l.store.preload.EventCount {
		if l.addEntry(event); len(event.Topics) > 0 {
			log.TopicDigest = log.TopicDigest.Chain(HashEvent(event)).Chain(HashTopics(event.Topics))
		}
	}
	l.replayEvent(event)
	l.recordMark()
}

func (l *LogRecorder) addEntry(event *eventlog.Event) {
	if !l.hasDiverged {
		if entries, isEqual := l.store.shareEntry(len(l.log.Entries), event); isEqual {
			l.log.Entries = entries
			return
		}
		l.hasDiverged = true
	}
	l.log.Entries = append(l.log.Entries, newEntry(event))
}

// shareEntry returns the store's entries up to index, if event is the first or an equal
// event at that index. An append to the result copies it.
func (s *StoreRecorder) shareEntry(index int, event *eventlog.Event) (entries []Entry, isEqual bool) {
	hash := HashEvent(event)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index == len(s.entries) {
		s.entries = append(s.entries, newEntry(event))
	}
	return slices.Clip(s.entries[:index+1]), s.entries[index].Hash == hash && slices.Equal(s.entries[index].Topics, event.Topics)
}

func newEntry(event *eventlog.Event) Entry {
	return Entry{ClientID: strings.Clone(event.ClientID), Version: describeVersion(event)}
}

func (l *LogRecorder) recordMark() {
	if len(l.marks) > 0 && l.marks[0] == l.log.HeadSeq {
		l.log.PrefixDigests[l.log.HeadSeq], l.marks = l.log.Digest, l.marks[1:]
	}
}

// Finish adds the log to the store's history.
func (l *LogRecorder) Finish() {
	l.store.mutex.Lock()
	defer l.store.mutex.Unlock()
	if slices.ContainsFunc(l.store.logs, func(log Log) bool { return log.HeadSeq == l.log.HeadSeq && log.Digest == l.log.Digest }) {
		l.log.Entries = nil
	}
	l.store.logs = append(l.store.logs, l.log)
}
