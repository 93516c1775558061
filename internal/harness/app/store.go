// Package app is the application that a workload's devices run: their events, their
// reducer and their rebase function.
//
// It works on the types of package syncstate, which the SDK shares, so the simulator
// and real runs use the same code. Except for Store.Preload, the package starts no
// goroutine; it does no I/O and reads no clock.
package app

import (
	"strconv"

	"github.com/wistera/lineal/internal/harness/workload"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// ConflictScope says which conflict keys the events name.
type ConflictScope string

// The conflict scopes.
const (
	// StoreScope names no keys, so every event conflicts with every other.
	StoreScope ConflictScope = "store"
	// KeyScope makes a conditional event name its job, and the others an empty list.
	KeyScope ConflictScope = "keys"
)

// Store holds what the devices of one store share. It is safe for concurrent use.
type Store struct {
	*workload.Store
	ID    string
	scope ConflictScope
	// conditionalTypes is short, so a linear search is faster than a map.
	conditionalTypes []*workload.EventType
	jobs             []job
	jobsByID         map[string]*job
	revisions        *workload.Revisions
	shared           sharedState
	effects          effectTable
}

type job struct {
	index int
	// id is also the job's key in the view. Unlike a part of a payload, it does not
	// keep a received frame in memory.
	id           string
	conflictKeys eventlog.Scope
}

// NewStore indexes the jobs and the preloaded events of store.
func NewStore(store *workload.Store, storeID string, scope ConflictScope) *Store {
	s := &Store{Store: store, ID: storeID, scope: scope, revisions: store.IndexRevisions()}
	s.effects = make(effectTable, 1+int(min(store.EventRate*effectSlotsPerRate, maxEffectSlotCount)))
	for _, entry := range store.Group.EventMix {
		if entry.Value.IsConditional() {
			s.conditionalTypes = append(s.conditionalTypes, entry.Value)
		}
	}
	if len(s.conditionalTypes) == 0 {
		return s
	}
	s.jobs, s.jobsByID = make([]job, store.Group.JobCount), make(map[string]*job, store.Group.JobCount)
	for index := range s.jobs {
		s.jobs[index] = job{index: index, id: store.GetJobID(index)}
		if store.Group.FilteredDeviceCount > 0 {
			s.jobs[index].conflictKeys = eventlog.Scope{store.GetJobTopic(index)}
		} else if scope == KeyScope {
			s.jobs[index].conflictKeys = eventlog.Scope{"job/" + strconv.Itoa(index)}
		}
		s.jobsByID[s.jobs[index].id] = &s.jobs[index]
	}
	return s
}

// GetPolicy returns the on_conflict of the events of a type.
func (s *Store) GetPolicy(typeName string) workload.ConflictPolicy {
	for _, eventType := range s.conditionalTypes {
		if eventType.Name == typeName {
			return eventType.OnConflict
		}
	}
	return workload.Unconditional
}

func (s *Store) getConflictKeys(event *workload.Event) eventlog.Scope {
	switch {
	case s.scope == StoreScope:
		return nil
	case event.Type.IsConditional():
		return s.jobs[event.Job].conflictKeys
	default:
		return eventlog.Scope{}
	}
}
