// Package jobs is the app of the examples: technicians claim and release jobs,
// and a job has at most one owner.
package jobs

import (
	"encoding/json"
	"fmt"

	"github.com/wistera/lineal/client"
)

// The event types.
const (
	Claimed  = "job_claimed"
	Released = "job_released"
)

// Payload is the data of both event types.
type Payload struct {
	Job        int    `json:"job"`
	Technician string `json:"technician"`
}

// NewEvent returns an event that conflicts only with events about the same job.
func NewEvent(eventType string, payload Payload) client.Event {
	data, _ := json.Marshal(payload) // An integer and a string always encode.
	return client.Event{Type: eventType, Data: data, ConflictKeys: []string{formatKey(payload.Job)}}
}

func formatKey(job int) string { return fmt.Sprintf("job/%d", job) }

// GetOwner returns the technician who has claimed job, or "".
func GetOwner(view client.View, job int) string {
	owner, _ := view.Get(formatKey(job))
	return string(owner)
}

// Reduce is the client.Reducer. It ignores the event types of other apps.
func Reduce(transaction client.Transaction, event *client.Event) error {
	if event.Type != Claimed && event.Type != Released {
		return nil
	}
	var payload Payload
	if err := json.Unmarshal(event.Data, &payload); err != nil {
		return err
	}
	if event.Type == Claimed {
		transaction.Set(formatKey(payload.Job), []byte(payload.Technician))
	} else {
		transaction.Delete(formatKey(payload.Job))
	}
	return nil
}

// Rebase is the client.RebaseFunc. It drops an event whose precondition no longer holds.
func Rebase(view client.View, event *client.Event) client.Decision {
	var payload Payload
	if err := json.Unmarshal(event.Data, &payload); err != nil {
		return client.Drop(err.Error())
	}
	switch owner := GetOwner(view, payload.Job); {
	case event.Type == Claimed && owner != "":
		return client.Drop(fmt.Sprintf("job %d is already claimed by %s", payload.Job, owner))
	case event.Type == Released && owner != payload.Technician:
		return client.Drop(fmt.Sprintf("job %d is not claimed by %s", payload.Job, payload.Technician))
	}
	return client.Keep()
}
