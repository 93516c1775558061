package simulator

import (
	"fmt"
	"slices"

	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/harness/checker"
	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// draftView adds the events of an unfinished atomic commit to a device's view.
type draftView struct {
	mapView
	base history.View
}

func (v draftView) Get(key string) ([]byte, bool) {
	if value, isFound := v.mapView[key]; isFound {
		return value, true
	}
	return v.base.Get(key)
}

// commit adds one event, or several with one outcome.
func (d *device) commit() {
	if d.isStopped || d.isPaused {
		return
	}
	w, eventCount := d.world, 1
	if w.drawChance(d.atomicShare) {
		eventCount = w.drawInt(2, 4)
	}
	view := draftView{mapView{}, d.machine.View()}
	events := make([]eventlog.Event, eventCount)
	for index := range events {
		events[index], _ = w.drawEvent(view, d.clientID, d.newEventID(), deviceTypes)
		for attempt := 0; attempt < 5 && !d.canCommit(events[index]); attempt++ {
			events[index], _ = w.drawEvent(view, d.clientID, events[index].ID, deviceTypes)
		}
		reduce(view, &events[index])
	}
	d.commitEvents(events...)
}

func (d *device) newEventID() string {
	d.idCount++
	return fmt.Sprintf("%s.%d", d.idPrefix, d.idCount)
}

func (d *device) commitEvents(events ...eventlog.Event) {
	w, metadata := d.world, syncstate.Metadata{BaseSeq: new(d.machine.Status().Cursor.Seq)}
	if slices.ContainsFunc(events, func(event eventlog.Event) bool { return !d.canCommit(event) }) {
		return
	}
	// The SDKs store a switch before the commits that it has permitted.
	for slices.ContainsFunc(d.unstored, func(checkpoint *syncstate.Checkpoint) bool { return checkpoint.HasSwitched }) {
		d.storeCheckpoint()
	}
	if len(events) > 1 {
		metadata.GroupID = events[0].ID
	}
	for _, event := range events {
		w.log("%s commits %s %s %s %q in group %q", d.name, event.ID, event.Type, event.Data, event.ConflictKeys, metadata.GroupID)
		pending := syncstate.Pending{Event: event, Metadata: metadata}
		d.recordCommit(&pending)
		d.disk.Pending = append(d.disk.Pending, pending)
		d.machine.CommitToGroup(event, metadata.GroupID)
	}
	d.requestFlush()
}

func (d *device) recordCommit(pending *syncstate.Pending) {
	d.recorder.RecordGroupCommit(d.world.now, &pending.Event, getOnConflict(&pending.Event), pending.GroupID)
	d.commitCount++
}

// checkGroups requires both views of d to have all events of each of its atomic commits or none.
func (d *device) checkGroups() {
	w, pending := d.world, d.disk.Pending
	for index := 1; index < len(pending); index++ {
		if groupID := pending[index].GroupID; groupID == "" || groupID != pending[index-1].GroupID {
			continue
		}
		previous, next := pending[index-1].Event.Key(), pending[index].Event.Key()
		if len(d.log) > 0 && d.log[len(d.log)-1].Key() == previous {
			w.fail(checker.Atomicity, d.store, d.name, "the cursor is between the events %s and %s of an atomic commit", previous.ID, next.ID)
		}
		if d.isShown(previous) != d.isShown(next) {
			w.fail(checker.Atomicity, d.store, d.name, "the view has only one of the pending events %s and %s of an atomic commit", previous.ID, next.ID)
		}
	}
}

func (d *device) isShown(key eventlog.EventKey) bool {
	return slices.ContainsFunc(d.machine.PendingEvents(), func(record eventlog.Record) bool { return record.Key() == key })
}
