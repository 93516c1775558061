// Package history records what devices and readers send and receive at the
// client's API, and what the replicas hold at the end of a run.
//
// The package makes no judgement: package checker does. It uses eventlog.Event as
// plain data and shares no hashing or scope logic with the server or the client.
// Times are relative to time 0 of the run. The recorders are safe for concurrent use.
//
// A history file holds JSON values, plain or compressed with zstd: the header
// {"format": "lineal-history", "version": 2}, then one object for each store, by
// ascending ID. Version 1, which has no atomic commits, is read too. This file defines
// the fields, and digest.go the hashes.
package history

import (
	"iter"
	"slices"
	"time"
)

// Store is the history of one store. It is one line of a history file.
type Store struct {
	ID      string  `json:"store"`
	Preload Preload `json:"preload,omitzero"`
	Actors  []Actor `json:"actors,omitempty"`
	Logs    []Log   `json:"logs,omitempty"`
}

// Preload describes the events that were confirmed before time 0.
type Preload struct {
	EventCount uint64 `json:"event_count"`
	// Digest is the sum of DigestEvent over those events.
	Digest Digest `json:"digest"`
	// Revisions maps each job that has a revision to that revision.
	Revisions map[string]string `json:"revisions,omitempty"`
}

// Actor is a device, or a reader of a stream.
type Actor struct {
	// Name is unique within the store. Clones of a device differ in it.
	Name string `json:"name"`
	// ClientID is the author of the commits, or of the pending events of a stream.
	ClientID string `json:"client_id,omitempty"`
	IsReader bool   `json:"is_reader,omitempty"`
	// StartSeq is the last event that precedes the first delivery.
	StartSeq uint64    `json:"start_seq,omitempty"`
	Commits  []Commit  `json:"commits,omitempty"`
	Replays  []Replay  `json:"replays,omitempty"`
	Outcomes []Outcome `json:"outcomes,omitempty"`
	// Steps may lack those that a Spool holds; see ListSteps.
	Steps []Step `json:"steps,omitempty"`
	// ForbiddenIDs lists the events of which it sent a version that its token did not permit.
	ForbiddenIDs []string `json:"forbidden_ids,omitempty"`
	// MustReachHead is set if the actor ran until the end of the drain.
	MustReachHead bool          `json:"must_reach_head,omitempty"`
	EndTime       time.Duration `json:"end_ns,omitempty"`

	// spooledSteps, if set, precedes Steps. They stay on disk, because a stream shows all its
	// pending events again after each rollback, which makes their number quadratic in a delay.
	spooledSteps iter.Seq[Step]
}

// ListSteps yields all steps of a, in order.
func (a *Actor) ListSteps(yield func(Step) bool) {
	if a.spooledSteps != nil {
		for step := range a.spooledSteps {
			if !yield(step) {
				return
			}
		}
	}
	slices.Values(a.Steps)(yield)
}

// Version describes one version of an event.
type Version struct {
	ID string `json:"id"`
	// Hash is the result of HashEvent.
	Hash Digest `json:"hash"`
	// Keys is nil, and absent in JSON, for the whole store.
	Keys      []string   `json:"keys,omitzero"`
	Topics    []string   `json:"topics,omitempty"`
	Condition *Condition `json:"condition,omitempty"`
}

// Condition is the part of a conditional event's payload that the conflict rule reads.
type Condition struct {
	Job string `json:"job_id"`
	// ExpectedRevision is empty for null.
	ExpectedRevision string `json:"expected_revision"`
	// Revision is the job's revision after the event.
	Revision string `json:"id"`
}

// The values of Commit.OnConflict. An event with none is unconditional.
const (
	OnConflictDrop    = "drop"
	OnConflictRewrite = "rewrite"
	OnConflictRetry   = "retry"
)

// Commit is an event as the app committed it.
type Commit struct {
	Time time.Duration `json:"ns"`
	Version
	OnConflict string `json:"on_conflict,omitempty"`
	// GroupID is the ID of the first event of its atomic commit, or empty.
	GroupID string `json:"group_id,omitempty"`
}

// Replay is one result of the rebase function, with what the function saw.
type Replay struct {
	ID string `json:"id"`
	// Hash identifies the resulting version. It is 0 for a drop.
	Hash Digest `json:"hash,omitempty"`
	// TopicHash is HashTopics of that version.
	TopicHash Digest `json:"topic_hash,omitempty"`
	// Position is the number of events in the view, preloaded ones included.
	Position uint64 `json:"position"`
	// Seen is the digest of the view's events within the scope; see Witness.
	Seen Digest `json:"seen"`
	// Predecessors lists, for a drop, the versions of the earlier events of its atomic
	// commit. They are the last events in the view, and never reach the log.
	Predecessors []Version `json:"predecessors,omitempty"`
}

// The values of Outcome.Kind.
const (
	Confirmed = "confirmed"
	Dropped   = "dropped"
	Refused   = "refused"
	// Forbidden is a refusal by a node, because the token lacks the event's type.
	Forbidden = "forbidden"
)

// Outcome is the final result that the client reported for a commit.
type Outcome struct {
	Time time.Duration `json:"ns"`
	ID   string        `json:"id"`
	Kind string        `json:"kind"`
	Seq  uint64        `json:"seq,omitempty"`
	Hash Digest        `json:"hash,omitempty"`
}

// The values of Step.Kind.
const (
	// StepConfirmed delivers the events FirstSeq to LastSeq. Digest is the sum of
	// DigestEvent over them, and Time is that of the first.
	StepConfirmed = "confirmed"
	// StepPending shows the pending event IDs[0] in the version whose hash is Digest.
	StepPending = "pending"
	// StepRollback retracts the pending events IDs.
	StepRollback = "rollback"
	// StepRestart means that a device reopened its storage, with its cursor at LastSeq.
	StepRestart = "restart"
	// StepSnapshot means that a device skipped to LastSeq, with a view whose sum of DigestEntry is Digest.
	StepSnapshot = "snapshot"
	// StepExcerpt moves a filtered device to LastSeq. Digest is ChainExcerpt over the delivered events.
	StepExcerpt = "excerpt"
	// StepView states that the device follows Subscription from LastSeq on. Digest is the Witness's for all events of its view.
	StepView = "view"
)

// Step is one message, or one run of consecutive events, that an actor received.
type Step struct {
	Time     time.Duration `json:"ns"`
	Kind     string        `json:"kind"`
	FirstSeq uint64        `json:"first_seq,omitempty"`
	LastSeq  uint64        `json:"last_seq,omitempty"`
	Digest   Digest        `json:"digest,omitempty"`
	IDs      []string      `json:"ids,omitempty"`
	// Subscription is nil for the whole store.
	Subscription *Subscription `json:"subscription,omitempty"`
}

// Log is one replica's copy of the log, read after the faults ended.
type Log struct {
	Replica string `json:"replica"`
	HeadSeq uint64 `json:"head_seq"`
	// Digest is the sum of DigestEvent over the whole log.
	Digest Digest `json:"digest"`
	// TopicDigest chains the hash and the HashTopics of each entry that has topics.
	TopicDigest Digest `json:"topic_digest,omitempty"`
	// PrefixDigests holds that sum for the end of the preload and for each position
	// within the preload at which a recorded run of deliveries starts or ends.
	PrefixDigests map[uint64]Digest `json:"prefix_digests,omitempty"`
	// ViewDigests holds the digest of a full replay's view, for the position of each StepSnapshot.
	ViewDigests map[uint64]Digest `json:"view_digests,omitempty"`
	// Entries lists the events after the preload. It is omitted if an earlier Log
	// has the same HeadSeq and Digest.
	Entries []Entry `json:"entries,omitempty"`
	// Error is set if the replica returned events out of sequence.
	Error string `json:"error,omitempty"`
}

// Entry is one confirmed event.
type Entry struct {
	ClientID string `json:"client_id"`
	Version
}
