package interop

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/history"
)

const (
	jobCount = 6
	// noteType is unconditional. Each other type is named after its on_conflict.
	noteType = "note"
)

var eventTypes = []string{noteType, noteType, history.OnConflictDrop, history.OnConflictRewrite, history.OnConflictRetry}

type payload struct {
	ID               string  `json:"id"`
	Job              string  `json:"job_id"`
	ExpectedRevision *string `json:"expected_revision,omitempty"`
}

// step is one commit of a device, in either language.
type step struct {
	Type         string   `json:"type"`
	Data         payload  `json:"data"`
	ConflictKeys []string `json:"conflictKeys"`
	DelayMs      int      `json:"delayMs"`
	IsOffline    bool     `json:"isOffline"`
}

// generateSteps returns one to two seconds of commits, with an offline period.
func generateSteps(random *rand.Rand, isKeyed bool) []step {
	steps := make([]step, 40+random.IntN(40))
	offlineIndex := random.IntN(len(steps))
	for index := range steps {
		s := &steps[index]
		s.Type, s.DelayMs = eventTypes[random.IntN(len(eventTypes))], random.IntN(50)
		s.Data = payload{ID: fmt.Sprintf("%016x", random.Uint64()), Job: fmt.Sprintf("job/%d", random.IntN(jobCount))}
		s.IsOffline = offlineIndex <= index && index < offlineIndex+8
		if isKeyed && s.Type == noteType {
			s.ConflictKeys = []string{}
		} else if isKeyed {
			s.ConflictKeys = []string{s.Data.Job}
		}
	}
	return steps
}

func getConflictPolicy(eventType string) string {
	if eventType == noteType {
		return ""
	}
	return eventType
}

// goDevice runs the app of test/interop/device.js on the Go SDK.
type goDevice struct {
	*client.Store
	actor   *history.ActorRecorder
	witness history.Witness
	// checkCount counts the calls of rebaseEvent on confirmedView. They follow the server's decision, so they are no evidence for P6.
	confirmedView client.View
	checkCount    int
}

func openGoDevice(storeID, clientID string, urls []string, store *history.StoreRecorder) (d *goDevice, err error) {
	d = &goDevice{actor: store.AddDevice(clientID, clientID, 0), witness: store.Witness()}
	d.Store, err = client.Open(client.Options{
		StoreID: storeID, ClientID: clientID, Storage: client.InMemory(), Server: client.Server{URLs: urls}, Reduce: d.reduceEvent, Rebase: d.rebaseEvent,
		OnOutcome: func(outcome client.Outcome) { d.actor.RecordOutcome(0, string(outcome.Kind), &outcome.Event) },
		OnConfirmed: func(records []client.Record) {
			for index := range records {
				d.actor.RecordDelivery(0, &records[index].Event)
			}
		},
	})
	if err == nil {
		d.QueryConfirmed(func(view client.View, _ client.Cursor) { d.confirmedView = view })
	}
	return d, err
}

func (d *goDevice) reduceEvent(transaction client.Transaction, event *client.Event) error {
	d.witness.Reduce(transaction, new(event.ToLogEvent()))
	if condition := history.ParseCondition(event.Data); condition != nil {
		transaction.Set(condition.Job, []byte(condition.Revision))
	}
	return nil
}

func getRevision(view client.View, job string) *string {
	revision, _ := view.Get(job)
	return new(string(revision))
}

func (d *goDevice) recordReplay(view client.View, original, result *client.LogEvent) {
	if view == d.confirmedView {
		d.checkCount++
	} else {
		d.actor.RecordReplay(view, original, result)
	}
}

func (d *goDevice) rebaseEvent(view client.View, event *client.Event) client.Decision {
	condition, original := history.ParseCondition(event.Data), new(event.ToLogEvent())
	if condition == nil || condition.ExpectedRevision == *getRevision(view, condition.Job) {
		d.recordReplay(view, original, original)
		return client.Keep()
	}
	if event.Type == history.OnConflictDrop {
		d.recordReplay(view, original, nil)
		return client.Drop("conflict")
	}
	replacement, data := *event, payload{ID: condition.Revision, Job: condition.Job}
	if event.Type == history.OnConflictRetry {
		data.ExpectedRevision = getRevision(view, condition.Job)
	}
	replacement.Data, _ = json.Marshal(data) // Strings always encode.
	d.recordReplay(view, original, new(replacement.ToLogEvent()))
	return client.Replace(replacement)
}

func (d *goDevice) runSteps(steps []step) error {
	defer d.GoOnline()
	for _, s := range steps {
		time.Sleep(time.Duration(s.DelayMs) * time.Millisecond)
		if s.IsOffline {
			d.GoOffline()
		} else {
			d.GoOnline()
		}
		if s.Type != noteType {
			d.Query(func(view client.View) { s.Data.ExpectedRevision = getRevision(view, s.Data.Job) })
		}
		event := client.Event{Type: s.Type, ConflictKeys: s.ConflictKeys}
		event.Data, _ = json.Marshal(s.Data) // Strings always encode.
		receipt, err := d.Commit(event)
		if err != nil {
			return err
		}
		event.ClientID, event.ID = d.ClientID(), receipt.ID
		d.actor.RecordCommit(0, new(event.ToLogEvent()), getConflictPolicy(s.Type))
	}
	return nil
}

// finish closes the device once it has reached headSeq.
func (d *goDevice) finish(ctx context.Context, headSeq uint64) error {
	for status := range d.Changes(ctx) {
		if status.Cursor.Seq >= headSeq {
			break
		}
	}
	d.actor.RecordEnd(0)
	return d.Close()
}
