package history

import (
	"time"

	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// Subscription is the part of a store that a filtered device follows, besides its own events.
type Subscription struct {
	Names    []string `json:"names,omitempty"`
	Prefixes []string `json:"prefixes,omitempty"`
}

// HashTopics returns 0 for an event without topics.
func HashTopics(topics []string) (hash Digest) {
	for _, topic := range topics {
		hash = hash.Chain(Digest(xxh3.HashString(topic)))
	}
	return hash
}

// ChainExcerpt extends the digest of a StepExcerpt by one event.
func ChainExcerpt(digest Digest, seq uint64, hash Digest, topics []string) Digest {
	return digest.Chain(Digest(seq)).Chain(hash).Chain(HashTopics(topics))
}

// RecordExcerpt records that a filtered device received records, and moved its cursor to endSeq.
func (a *ActorRecorder) RecordExcerpt(now time.Duration, records []eventlog.Record, endSeq uint64) {
	step := Step{Time: now, Kind: StepExcerpt, LastSeq: endSeq}
	for index := range records {
		record := &records[index]
		step.Digest = ChainExcerpt(step.Digest, record.Seq, HashEvent(&record.Event), record.Topics)
	}
	a.addStep(step)
}

// RecordView records a device's confirmed view at seq, and the subscription that it belongs to. Nil is the whole store.
func (a *ActorRecorder) RecordView(now time.Duration, seq uint64, subscription *Subscription, view View) {
	a.addStep(Step{Time: now, Kind: StepView, LastSeq: seq, Subscription: subscription, Digest: a.witness.readSummary(view).all})
}
