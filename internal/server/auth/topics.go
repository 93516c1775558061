package auth

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// ErrTopicForbidden marks a read beyond the topics of a valid token.
var ErrTopicForbidden = errors.New("topic forbidden")

// ForbiddenTopicsError is the ErrTopicForbidden for the exact names of a subscription.
type ForbiddenTopicsError struct{ Names []string }

func (e *ForbiddenTopicsError) Error() string {
	return fmt.Sprintf("token has no right to read topic %q: %v", e.Names[0], ErrTopicForbidden)
}

func (e *ForbiddenTopicsError) Unwrap() error { return ErrTopicForbidden }

// TopicLimit lists the topics and conflict keys of a rule with the right Topics.
type TopicLimit struct {
	TopicNames    []string `json:"topics,omitempty"`
	TopicPrefixes []string `json:"topic_prefixes,omitempty"`
}

// CheckEvent returns the reason for a refusal unless l includes every key and topic of event.
func (l *TopicLimit) CheckEvent(event *eventlog.Event) error {
	if event.ConflictKeys.IsWholeStore() {
		return errors.New("token is limited to topics, and has no right to write events without conflict_keys")
	}
	for _, name := range slices.Concat([]string(event.ConflictKeys), event.Topics) {
		if !matchesName(name, l.TopicNames, l.TopicPrefixes) {
			return fmt.Errorf("token has no right to write the topic or conflict key %q", name)
		}
	}
	return nil
}

// validateTopics refuses a store with both kinds of rules, so that no right combines with another's lack of a limit.
func (p *Permissions) validateTopics() error {
	for index, rule := range p.Rules {
		if rule.Right != Topics {
			if rule.TopicNames != nil || rule.TopicPrefixes != nil {
				return fmt.Errorf(`rule %d lists topics, but its right %q permits all topics; use "topics"`, index, rule.Right)
			}
			continue
		}
		if rule.CanPublish {
			return fmt.Errorf(`rule %d has the right "topics", which excludes publish_snapshots`, index)
		}
		if slices.Contains(p.ClientIDPrefixes, "") {
			return fmt.Errorf("rule %d limits a store to topics, but the empty client_id_prefix would let the bearer read every client's events", index)
		}
		if otherIndex := slices.IndexFunc(p.Rules, func(other Rule) bool { return other.Right != Topics && rule.sharesStore(other) }); otherIndex >= 0 {
			return fmt.Errorf("rule %d limits a store to topics, but rule %d permits all of it", index, otherIndex)
		}
	}
	return nil
}

func (r Rule) sharesStore(other Rule) bool {
	if r.StorePrefix != nil && other.StorePrefix != nil {
		return r.matchesStore(*other.StorePrefix) || other.matchesStore(*r.StorePrefix)
	}
	return other.Store != "" && r.matchesStore(other.Store) || r.Store != "" && other.matchesStore(r.Store)
}

// FindTopicLimit returns the topics of storeID on which g has right, Topics or Write. It returns nil if g is not limited to topics there.
func (g *Grant) FindTopicLimit(right Right, storeID string) (limit *TopicLimit) {
	for _, rule := range g.Rules {
		if rule.Right != Topics || !rule.matchesStore(storeID) {
			continue
		}
		if limit == nil {
			limit = &TopicLimit{}
		}
		if rule.includesRight(right) {
			limit.TopicNames, limit.TopicPrefixes = append(limit.TopicNames, rule.TopicNames...), append(limit.TopicPrefixes, rule.TopicPrefixes...)
		}
	}
	return limit
}

// CheckSubscription returns an ErrForbidden or an ErrTopicForbidden unless g may read every event of storeID that subscription selects.
func (g *Grant) CheckSubscription(storeID string, subscription *eventlog.Subscription) error {
	limit := g.FindTopicLimit(Topics, storeID)
	if limit == nil {
		return g.CheckStore(Read, storeID)
	}
	if subscription == nil {
		return fmt.Errorf("token is limited to topics of store %q, but the request has no subscription: %w", storeID, ErrTopicForbidden)
	}
	isPermitted := func(name string) bool { return matchesName(name, limit.TopicNames, limit.TopicPrefixes) }
	if names := slices.DeleteFunc(slices.Clone(subscription.Names()), isPermitted); len(names) > 0 {
		return &ForbiddenTopicsError{Names: names}
	}
	for _, prefix := range subscription.Prefixes() {
		if !matchesName(prefix, nil, limit.TopicPrefixes) {
			return fmt.Errorf("token has no right to read topic prefix %q: %w", prefix, ErrTopicForbidden)
		}
	}
	return g.CheckAuthors(storeID, subscription.Authors()...)
}

// CheckAuthors returns an ErrTopicForbidden if g is limited to topics of storeID, and not bound to each of clientIDs.
func (g *Grant) CheckAuthors(storeID string, clientIDs ...string) error {
	for _, clientID := range clientIDs {
		if !matchesName(clientID, g.ClientIDs, g.ClientIDPrefixes) && g.FindTopicLimit(Topics, storeID) != nil {
			return fmt.Errorf("token is limited to topics, and not bound to client_id %q, whose events the request selects: %w", clientID, ErrTopicForbidden)
		}
	}
	return nil
}
