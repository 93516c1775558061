package client

import (
	"errors"

	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func (t *sqliteTransaction) saveSubscription(property string, subscription *eventlog.Subscription) {
	t.saveProperty(property, convertSubscription(subscription))
}

func (t *sqliteTransaction) loadSubscription(property, clientID string) *eventlog.Subscription {
	var topics *Topics
	t.loadProperty(property, &topics)
	subscription, err := topics.newSubscription(clientID)
	t.err = errors.Join(t.err, err)
	return subscription
}

func (t *sqliteTransaction) saveTopicChanges(checkpoint *syncstate.Checkpoint) {
	if checkpoint.HasSwitched {
		t.saveSubscription(activeTopicsProperty, checkpoint.Subscription)
	}
	for _, change := range checkpoint.HeldChanges {
		if change.Bytes == nil {
			t.execute(`DELETE FROM held WHERE seq = ?`, change.Seq)
		} else {
			t.execute(`INSERT INTO held VALUES (?, ?)`, change.Seq, change.EncodeWithTopics())
		}
	}
}

// loadTopics first stores topics, unless that is nil.
func (t *sqliteTransaction) loadTopics(state *storedState, topics *Topics) {
	if topics != nil {
		t.saveProperty(requestedTopicsProperty, topics)
	}
	state.Subscription, state.RequestedSubscription = t.loadSubscription(activeTopicsProperty, state.clientID), t.loadSubscription(requestedTopicsProperty, state.clientID)
	var (
		seq  uint64
		data []byte
	)
	t.scanRows(`SELECT seq, record FROM held ORDER BY seq`, []any{&seq, &data}, func() error {
		record, err := eventlog.DecodeStoredEvent(data)
		record.Seq = seq
		state.Held = append(state.Held, record)
		return err
	})
}
