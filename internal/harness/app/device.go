package app

import (
	"bytes"
	"fmt"

	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/harness/workload"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// Device is the app on one device. Its methods are safe for concurrent use.
//
// The view maps a job's UUID to its revision, but only for the jobs that changed
// after the device's start. The others are looked up in the store's index of the
// preloaded log, so starting a device copies nothing.
type Device struct {
	store    *Store
	startSeq int
	witness  history.Witness
	actor    *history.ActorRecorder
}

// NewDevice returns the app of a device that starts with the first startSeq
// preloaded events. Its rebase function records every replay in actor.
func (s *Store) NewDevice(startSeq int, actor *history.ActorRecorder) *Device {
	return &Device{store: s, startSeq: startSeq, witness: history.Witness{PreloadCount: uint64(s.PreloadCount)}, actor: actor}
}

// NewStartView returns the view at the device's start.
func (d *Device) NewStartView() map[string][]byte {
	view := map[string][]byte{}
	d.witness.InitializeView(view, uint64(d.startSeq))
	return view
}

// NewEvent returns the event to commit, without ClientID and ID. view must include
// the device's pending events. It is read only for a conditional event.
func (d *Device) NewEvent(view history.View, event *workload.Event) eventlog.Event {
	var revision []byte
	if event.Type.IsConditional() {
		revision = d.getRevision(view, &d.store.jobs[event.Job])
	}
	const typicalPayloadSize = 384
	payload := event.AppendPayload(make([]byte, 0, typicalPayloadSize), revision)
	result := eventlog.Event{Type: event.Type.Name, Data: payload, ConflictKeys: d.store.getConflictKeys(event)}
	if d.store.Group.FilteredDeviceCount > 0 && !event.Type.IsConditional() {
		result.Topics = []string{d.store.GetJobTopic(event.Job)}
	}
	return result
}

func (d *Device) getRevision(view history.View, job *job) []byte {
	if revision, isFound := view.Get(job.id); isFound {
		return revision
	}
	return d.store.revisions.AppendRevision(make([]byte, 0, workload.UUIDSize), job.index, d.startSeq)
}

// Reduce is the syncstate.Reducer.
func (d *Device) Reduce(transaction syncstate.Transaction, event *eventlog.Event) error {
	return d.reduce(transaction, event)
}

func (d *Device) reduce(transaction history.Transaction, event *eventlog.Event) error {
	d.witness.Reduce(transaction, event)
	return d.reduceRevision(transaction, event)
}

func (d *Device) reduceRevision(transaction history.Transaction, event *eventlog.Event) error {
	job, revision, err := d.store.parseRevision(event)
	if job != nil {
		transaction.Set(job.id, revision)
	}
	return err
}

// parseRevision returns the job that a conditional event changes, and a copy of its new revision.
func (s *Store) parseRevision(event *eventlog.Event) (*job, []byte, error) {
	if s.GetPolicy(event.Type) == workload.Unconditional {
		return nil, nil, nil
	}
	job, revision := s.jobsByID[string(findUUID(event.Data, jobKey))], FindPayloadID(event.Data)
	if job == nil || revision == nil {
		return nil, nil, fmt.Errorf("event %q of client %q has no id or names no job of store %q", event.ID, event.ClientID, s.ID)
	}
	return job, bytes.Clone(revision), nil
}

// Rebase is the syncstate.RebaseFunc. It applies on_conflict to an event from NewEvent.
func (d *Device) Rebase(view syncstate.View, event *eventlog.Event) syncstate.Decision {
	return d.rebase(view, event)
}

func (d *Device) rebase(view history.View, event *eventlog.Event) syncstate.Decision {
	decision, result := d.resolveConflict(view, event), event
	if decision.IsDropped || decision.Replacement != nil {
		result = decision.Replacement
	}
	d.actor.RecordReplay(view, event, result)
	return decision
}

func (d *Device) resolveConflict(view history.View, event *eventlog.Event) syncstate.Decision {
	policy := d.store.GetPolicy(event.Type)
	if policy == workload.Unconditional {
		return syncstate.Decision{}
	}
	revision := d.getRevision(view, d.store.jobsByID[string(findUUID(event.Data, jobKey))])
	if bytes.Equal(revision, findUUID(event.Data, revisionKey)) {
		return syncstate.Decision{}
	}
	if policy == workload.Drop {
		return syncstate.Decision{IsDropped: true, Reason: "expected_revision is not the job's revision"}
	}
	// A rewritten event keeps its conflict keys, because the decision depends on the job.
	replacement := *event
	if policy == workload.Rewrite {
		replacement.Type, replacement.Data = event.Type+workload.RejectedSuffix, rejectPayload(event.Data)
	} else {
		replacement.Data = replaceRevision(event.Data, revision)
	}
	return syncstate.Decision{Replacement: &replacement}
}
