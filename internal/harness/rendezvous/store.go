package rendezvous

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// The types of the events. Each has the field of Message with the same name.
const (
	PlanType, ClaimType, ReleaseType, IncidentType = "plan", "claim", "release", "incident"
	generatorType, nodeType                        = "generator", "node"
)

const pollInterval = time.Second

// Message is the data of an event. It has exactly one field.
type Message struct {
	Plan      *Plan            `json:",omitempty"`
	Claim     *Claim           `json:",omitempty"`
	Release   *Release         `json:",omitempty"`
	Incident  *Incident        `json:",omitempty"`
	Generator *GeneratorStatus `json:",omitempty"`
	Node      *NodeStatus      `json:",omitempty"`
}

func (m *Message) getType() string {
	switch {
	case m.Plan != nil:
		return PlanType
	case m.Claim != nil:
		return ClaimType
	case m.Release != nil:
		return ReleaseType
	case m.Incident != nil:
		return IncidentType
	case m.Generator != nil:
		return generatorType
	}
	return nodeType
}

// Store is one machine's access to the store.
type Store struct {
	api     *apiclient.Client
	storeID string
	// clientID differs for each start of a process.
	clientID string

	mutex sync.Mutex
	query apiwire.Query
	state State
}

// Open returns a Store that reads the events of types, or all without any.
func Open(api *apiclient.Client, storePrefix string, types ...string) *Store {
	return &Store{api: api, storeID: storePrefix + "rendezvous", clientID: rand.Text(), query: apiwire.Query{Filter: apiwire.Filter{Types: types}}, state: newState()}
}

// Publish appends message.
func (s *Store) Publish(ctx context.Context, message Message) error {
	data, err := json.Marshal(message)
	if err == nil {
		event := eventlog.Event{ID: rand.Text(), Type: message.getType(), Data: data, ConflictKeys: eventlog.Scope{}}
		_, err = s.api.Push(ctx, s.storeID, apiwire.Push{ClientID: s.clientID, Events: []eventlog.Event{event}})
	}
	if err != nil {
		return fmt.Errorf("publish a %s event in store %q: %w", message.getType(), s.storeID, err)
	}
	return nil
}

// Read passes visit a state with every event that was published before the call. visit must not keep it.
func (s *Store) Read(ctx context.Context, visit func(*State)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for hasMore := true; hasMore; {
		page, err := s.api.ReadPage(ctx, s.storeID, s.query)
		if err != nil {
			return fmt.Errorf("read store %q: %w", s.storeID, err)
		}
		for _, event := range page.Events {
			var message Message
			if err := json.Unmarshal(event.Data, &message); err != nil {
				return fmt.Errorf("event %d of store %q: %w", event.Seq, s.storeID, err)
			}
			s.state.apply(&message, time.UnixMilli(event.CommitTimeMs))
		}
		s.query, hasMore = s.query.ResumeAt(page.Cursor), page.HasMore
	}
	visit(&s.state)
	return nil
}

// WaitUntil reads the store until isDone returns true.
func (s *Store) WaitUntil(ctx context.Context, isDone func(*State) bool) error {
	for {
		var result bool
		if err := s.Read(ctx, func(state *State) { result = isDone(state) }); err != nil || result {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pollInterval):
		}
	}
}

// Agree proposes value for key, and returns the first value that any machine has proposed.
func (s *Store) Agree(ctx context.Context, key, value string) (first string, err error) {
	if err = s.Publish(ctx, Message{Claim: &Claim{key, value}}); err == nil {
		err = s.Read(ctx, func(state *State) { first = state.Claims[key] })
	}
	return first, err
}

// PassBarrier waits until every generator that still reports has reached phase, but at most for
// timeout after the previous barrier. All callers get the same release, for delay after that moment.
func (s *Store) PassBarrier(ctx context.Context, phase Phase, timeout, delay time.Duration) (Release, error) {
	var release Release
	var isReleased bool
	err := s.WaitUntil(ctx, func(state *State) bool {
		if release, isReleased = state.Releases[phase]; isReleased {
			return true
		}
		var isDue bool
		release, isDue = state.proposeRelease(phase, timeout)
		return isDue
	})
	if err != nil || isReleased {
		return release, err
	}
	release.Time = time.Now().Add(delay)
	if err = s.Publish(ctx, Message{Release: &release}); err == nil {
		err = s.Read(ctx, func(state *State) { release = state.Releases[phase] })
	}
	return release, err
}
