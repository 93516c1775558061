package main

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/wistera/lineal/client"
)

type recordKind string

const (
	kindDelivery recordKind = "delivery" // Event, the next one of a sequential reader; its committed_at in Text
	kindRead     recordKind = "read"     // Seq, the head that a read between Start and Time included
	kindPush     recordKind = "push"     // Events, with their Seq if Result is resultAccepted; the URL and the turns in Text
	kindView     recordKind = "view"     // Text, the wholeStore digest of a device at Seq; its CallbackLag at the start
	kindCommit   recordKind = "commit"   // Event, after Commit has returned
	kindDrop     recordKind = "drop"     // Event, which a replay dropped on the state whose stamp is Text
	kindOutcome  recordKind = "outcome"  // Result, Event and the reason in Text
	kindMessage  recordKind = "message"  // Result, a message of a stream with pending events; its cursor in Text
	kindAtomic   recordKind = "atomic"   // Events, without IDs, before CommitAtomic is called
	kindAttempt  recordKind = "attempt"  // the same before CommitAll
	kindRefusal  recordKind = "refusal"  // Result, the error code or status of a push that a limit or a token has stopped
	kindDeletion recordKind = "deletion" // Result, the expected status of a request for a store that is deleted halfway, or "revived"
	kindFeed     recordKind = "feed"     // Seq, the store's head in the change feed
	kindList     recordKind = "list"     // Result, how often a list that began at Start has the store
	kindSince    recordKind = "since"    // Seq, after which a read from the time in Text began; its event count in Result
	kindRevisit  recordKind = "revisit"  // Result, the kind of a request for an old position, which got the expected answer
	kindStale    recordKind = "stale"    // the end of the liveness of a stream whose node was isolated at Start
	kindStatus   recordKind = "status"   // Result, a device's new state or resultMoved; its node's URL in Text
	kindProbe    recordKind = "probe"    // Result of a write from Start, which had to be resultAccepted
	kindSample   recordKind = "sample"   // Event, which a read of Topics returned
	kindFailure  recordKind = "failure"  // Text, a response that no promise allows
)

// The results of a push, besides the other error codes of a 4xx response.
const (
	resultAccepted    = "accepted"
	resultUnknown     = "unknown"
	resultServerAhead = "server_ahead"
)

// resultMoved is the status of a device that is live on another node without an interruption.
const resultMoved = "moved"

// resultSkipped is the status of a device whose view has passed OnConfirmed through a snapshot.
const resultSkipped = "skipped"

// record is one thing that a client sent or received. All processes run on one
// machine, so their times are comparable.
type record struct {
	Kind        recordKind
	Time        time.Time
	Start       time.Time      `json:",omitzero"`
	Seq         uint64         `json:",omitzero"`
	CallbackLag uint64         `json:",omitzero"`
	Event       eventSummary   `json:",omitzero"`
	Events      []eventSummary `json:",omitzero"`
	EventIDs    []string       `json:",omitzero"`
	IsDuplicate bool           `json:",omitzero"`
	Result      string         `json:",omitzero"`
	Topics      *client.Topics `json:",omitzero"` // of a view, nil for the whole store
	Text        string         `json:",omitzero"`
}

// observer is one client, or one process of a device. One goroutine writes it.
type observer struct {
	Name string
	// ScopeKey, if not empty, is the conflict key by which deliveries are filtered.
	ScopeKey string
	// Topics, if not nil, is the subscription of a reader. HasChangingTopics marks a client whose records have theirs.
	Topics            *client.Topics `json:",omitzero"`
	HasChangingTopics bool           `json:",omitzero"`
	// IsComplete requires the deliveries to reach the end of the log.
	IsComplete bool
	// IsDevice marks a process of a device. Parent is the process whose storage it opened.
	IsDevice bool
	Parent   *observer `json:"-"`
	// StreamParent is the process whose stream it resumed. It differs from Parent after a restore that keeps the cursor.
	StreamParent *observer `json:"-"`
	ClientID     string    `json:",omitzero"`
	// ReadsJSON marks a reader whose deliveries have commit times.
	ReadsJSON bool `json:",omitzero"`
	// IsFeed requires a kindFeed record of the end of the log.
	IsFeed   bool `json:",omitzero"`
	Records  []record
	hasEnded bool
}

func (o *observer) addRecord(record record) {
	record.Time = time.Now()
	o.Records = append(o.Records, record)
}

func (o *observer) addFailure(format string, arguments ...any) {
	o.hasEnded = true
	o.addRecord(record{Kind: kindFailure, Text: fmt.Sprintf(format, arguments...)})
}

// isActive reports whether the client should continue. Its first failure ends it.
func (o *observer) isActive(ctx context.Context) bool { return ctx.Err() == nil && !o.hasEnded }

// history is the record of one store.
type history struct {
	StoreID   string
	Log       []eventSummary // read after the faults have ended
	Observers []*observer
	mutex     sync.Mutex
}

func (h *history) addObserver(observer *observer) *observer {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.Observers = append(h.Observers, observer)
	return observer
}

func countRecords(histories []*history) map[string]int {
	counts := map[string]int{}
	for _, history := range histories {
		counts["event"] += len(history.Log)
		counts["upload_during_catch_up"] += countCatchUpUploads(history)
		for _, observer := range history.Observers {
			if observer.IsDevice {
				counts["device_process"]++
			}
			for _, record := range observer.Records {
				name := string(record.Kind)
				if record.Result != "" {
					name += "/" + record.Result
				}
				if record.Kind == kindOutcome && strings.HasPrefix(observer.ClientID, typeScriptPrefix) {
					counts["typescript_outcome"]++
				}
				counts[name]++
			}
		}
	}
	return counts
}

// countCatchUpUploads counts the events that a reader got before their author's process was live.
func countCatchUpUploads(history *history) (count int) {
	deliveryTimes := map[string]time.Time{}
	for observer, delivery := range history.selectRecords(kindDelivery) {
		if observer.Name == uuidWriterName {
			deliveryTimes[delivery.Event.identity()] = delivery.Time
		}
	}
	for _, process := range history.Observers {
		liveIndex := slices.IndexFunc(process.Records, func(r record) bool { return r.Kind == kindStatus && r.Result == string(client.StateLive) })
		if liveIndex < 0 && slices.ContainsFunc(process.Records, func(r record) bool { return r.Kind == kindStatus }) {
			liveIndex = len(process.Records) - 1
		}
		for _, record := range process.Records[:max(liveIndex, 0)] {
			if deliveryTime, isDelivered := deliveryTimes[record.Event.identity()]; record.Kind == kindCommit && isDelivered && deliveryTime.Before(process.Records[liveIndex].Time) {
				count++
			}
		}
	}
	return count
}

func summarizeHistories(histories []*history) string {
	longestProbes := map[string]time.Duration{}
	for _, history := range histories {
		for observer, probe := range history.selectRecords(kindProbe) {
			longestProbes[observer.Name] = max(longestProbes[observer.Name], probe.Time.Sub(probe.Start).Round(time.Millisecond))
		}
	}
	return fmt.Sprintf("records: %v\nlongest probes: %v", countRecords(histories), longestProbes)
}

func (h *history) selectRecords(kind recordKind) iter.Seq2[*observer, record] {
	return func(yield func(*observer, record) bool) {
		for _, observer := range h.Observers {
			for _, record := range observer.Records {
				if record.Kind == kind && !yield(observer, record) {
					return
				}
			}
		}
	}
}
