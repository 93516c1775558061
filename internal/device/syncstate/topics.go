package syncstate

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// A device with a subscription is filtered; spec/topics.md has the rules. The cursor, the held events and the view
// belong to the active subscription. While the target differs from it, the device backfills, and then switches.

var (
	// ErrNotSubscribed marks a conflict scope that the device does not follow.
	ErrNotSubscribed = errors.New("not subscribed")
	// ErrSubscriptionChanged ends a connection whose Hello no longer fits the target. It is no failure.
	ErrSubscriptionChanged = errors.New("the subscription has changed")
)

// topicState is nil in a Machine that has never had a subscription or a request for one.
type topicState struct {
	// A nil subscription is the whole store. The others have the client ID as their author.
	active, requested, target *eventlog.Subscription
	isTargetStale             bool
	// releasedKeys and isWholeStoreReleased name the scopes that pending events no longer hold in the target.
	releasedKeys         map[string]bool
	isWholeStoreReleased bool
	// backfill is nil unless the target selects events that the device may lack.
	backfill *backfill
	held     HeldLog
	// hasSwitched and heldChanges belong to the next checkpoint.
	hasSwitched bool
	heldChanges []eventlog.Record
}

func (m *Machine) loadTopics(state *State) {
	if state.Subscription != nil {
		m.topics = &topicState{active: state.Subscription, held: newHeldLog(m.getStartCursor(state.Subscription), state.Held)}
	}
	m.RequestSubscription(state.RequestedSubscription)
}

func (m *Machine) getStartCursor(subscription *eventlog.Subscription) eventlog.Cursor {
	return subscription.MaskCursor(eventlog.StartCursor(m.config.StoreID))
}

// GetSubscription returns the active subscription, or nil for the whole store.
func (m *Machine) GetSubscription() *eventlog.Subscription {
	if m.topics == nil {
		return nil
	}
	return m.topics.active
}

// GetHeldLog returns the events of the view of a filtered device, and else nil.
func (m *Machine) GetHeldLog() *HeldLog {
	if m.GetSubscription() == nil {
		return nil
	}
	held := m.topics.held
	held.hasRecovered = m.recovery != nil && m.recovery.Count > 0
	return &held
}

// RequestSubscription takes a request that is already durable. Its only author must be the client ID.
func (m *Machine) RequestSubscription(requested *eventlog.Subscription) {
	if m.topics == nil && requested != nil {
		m.topics = &topicState{}
	}
	if t := m.topics; t != nil {
		t.requested, t.isTargetStale, t.releasedKeys, t.isWholeStoreReleased, t.backfill = requested, true, nil, false, nil
	}
}

// CheckCommitScope returns an ErrNotSubscribed unless each of subscriptions follows scope.
func CheckCommitScope(scope eventlog.Scope, subscriptions ...*eventlog.Subscription) error {
	for _, subscription := range subscriptions {
		if err := subscription.CheckScope(scope); err != nil {
			return fmt.Errorf("%w: %w", ErrNotSubscribed, err)
		}
	}
	return nil
}

// holdsKeys reports whether pending, as long as it has no outcome, adds to the target.
func (t *topicState) holdsKeys(pending *pendingEvent) bool {
	return !pending.isRecovered && t.requested.CheckScope(pending.original.ConflictKeys) != nil
}

// invalidateTarget follows the commit or the outcome of pending.
func (t *topicState) invalidateTarget(pending *pendingEvent) {
	if t != nil && !t.isTargetStale {
		t.isTargetStale = t.holdsKeys(pending)
	}
}

// updateTarget starts the backfill again if the target or the cursor has changed.
func (m *Machine) updateTarget() {
	t := m.topics
	isOutdated := t.backfill != nil && t.backfill.endSeq != m.cursor.Seq
	if t.isTargetStale || (m.recovery != nil && len(m.recovery.changes) > 0) {
		previous := t.target
		t.target, t.isTargetStale = m.computeTarget(), false
		isOutdated = isOutdated || t.backfill == nil || !t.target.Equal(previous)
	}
	if !isOutdated {
		return
	}
	t.backfill = nil
	if added, isMissing := findMissing(t.target, t.active); isMissing {
		t.backfill = m.newBackfill(added)
	}
}

func (m *Machine) computeTarget() *eventlog.Subscription {
	t := m.topics
	var keys []string
	for _, pending := range m.pending.events {
		if pending.outcome != nil || !t.holdsKeys(pending) {
			continue
		}
		if pending.original.ConflictKeys.IsWholeStore() && !t.isWholeStoreReleased {
			return t.active // The switch waits for the outcome.
		}
		keys = append(keys, pending.original.ConflictKeys...)
	}
	keys, recoveredKeys := slices.DeleteFunc(keys, t.omitsKey), m.listRecoveredKeys()
	if len(keys)+len(recoveredKeys) == 0 {
		return t.requested
	}
	// The recovered events whose keys do not fit are unresolved until earlier ones have left.
	for count := len(recoveredKeys); ; count /= 2 {
		target, err := eventlog.NewSubscription(slices.Concat(keys, recoveredKeys[:count], t.requested.Names()), t.requested.Prefixes(), t.requested.Authors())
		if err == nil {
			return target
		} else if count == 0 {
			return t.active // There are too many keys.
		}
	}
}

// omitsKey reports whether no event adds key to the target.
func (t *topicState) omitsKey(key string) bool {
	return t.releasedKeys[key] || t.requested.Follows(key)
}

// listRecoveredKeys returns the distinct keys that the recovered events add to the target, in their order. They
// cause no backfill before the device has been live, because the log may have most of these events.
func (m *Machine) listRecoveredKeys() (keys []string) {
	t, isListed := m.topics, map[string]bool{}
	if t.requested == nil {
		return nil
	}
	for _, event := range m.ListRecovered() {
		if event.Reason != "" && (!m.hasBeenLive || !m.recovery.entryByID[event.Event.ID].needsKeys()) {
			continue
		}
		for _, key := range event.Event.ConflictKeys {
			if !isListed[key] && !t.omitsKey(key) && (m.hasBeenLive || t.active.Follows(key)) {
				keys, isListed[key] = append(keys, key), true
			}
		}
	}
	return keys
}

// releaseUnresolvedKeys follows the replays at the head. It takes the keys of the events that did not apply out of the target.
func (m *Machine) releaseUnresolvedKeys(now time.Time) {
	t := m.topics
	if t == nil || m.recovery == nil || m.connection.retriedCursor != m.cursor || t.target == t.requested {
		return
	}
	for _, entry := range m.recovery.entryByID {
		if entry.Reason != "" && entry.needsKeys() && t.requested.CheckScope(entry.Event.ConflictKeys) != nil && m.checkScope(entry.Event.ConflictKeys) == nil {
			entry.wasReplayed, t.isTargetStale = true, true
			m.setDeadline(now)
		}
	}
}

// findMissing returns the part of target that active does not cover.
func findMissing(target, active *eventlog.Subscription) (added *eventlog.Subscription, isMissing bool) {
	if target == nil || active == nil {
		// A device that follows the whole store holds no events.
		return target, target != active
	}
	return target.Subtract(active), !active.Covers(target)
}

// ReleasePendingKeys follows topic_forbidden for a new token, and reports whether the target has changed. That loses
// those of forbiddenKeys that only pending events hold. These events are then refused, and kept as unresolved ones.
func (m *Machine) ReleasePendingKeys(forbiddenKeys []string) (isReleased bool) {
	t := m.topics
	if t == nil || t.requested == nil {
		return false
	}
	if m.updateTarget(); t.target == nil {
		t.isWholeStoreReleased, forbiddenKeys = true, nil
	}
	if t.releasedKeys == nil {
		t.releasedKeys = map[string]bool{}
	}
	for _, key := range forbiddenKeys {
		t.releasedKeys[key] = true
	}
	previous := t.target
	t.isTargetStale = true
	m.updateTarget()
	return !t.target.Equal(previous)
}

// checkScope returns an ErrNotSubscribed unless the view has every event that scope depends on.
func (m *Machine) checkScope(scope eventlog.Scope) error {
	if m.topics == nil {
		return nil
	}
	return CheckCommitScope(scope, m.topics.active)
}

// keepRefused adds an event that may belong to a revoked topic to the unresolved ones.
func (m *Machine) keepRefused(refused *pendingEvent, reason string) {
	if m.recovery == nil {
		m.recovery = &recoveryProgress{Recovery: Recovery{HasReachedHead: true}, entryByID: map[string]*recoveredEntry{}}
	}
	m.recovery.setEntry(RecoveredEvent{refused.original.Event, refused.metadata.GroupID, reason, true})
}
