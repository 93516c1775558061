package client

import (
	"encoding/base64"
	"encoding/json"
	"slices"
	"strings"

	"github.com/wistera/lineal/internal/device/eventstream"
)

// nameLimit forbids the names that match neither list, unless both are empty.
type nameLimit struct{ names, prefixes []string }

func (l *nameLimit) add(names, prefixes []string) {
	l.names, l.prefixes = append(l.names, names...), append(l.prefixes, prefixes...)
}

func (l *nameLimit) forbids(name string) bool {
	return len(l.names)+len(l.prefixes) > 0 && !slices.Contains(l.names, name) &&
		!slices.ContainsFunc(l.prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

// tokenLimits holds the event types, and the topics and conflict keys, that a token may write, and the topics that it may read.
type tokenLimits struct{ types, topics, readableTopics nameLimit }

func (l *tokenLimits) forbids(event *LogEvent) bool {
	return l.types.forbids(event.Type) || slices.ContainsFunc(event.ConflictKeys, l.topics.forbids) || slices.ContainsFunc(event.Topics, l.topics.forbids)
}

// tokenRights describes the token that a connection has sent last.
type tokenRights struct {
	limits tokenLimits
	// precedingIDs lists the events that were committed before the token source was called.
	precedingIDs eventstream.IDList
	// isRefreshing lasts from the request of canPush until the node accepts a token.
	isRefreshing bool
}

// canPush delays an event of a forbidden type or topic until the token is newer than its commit.
// A refusal is final, and the token source may have the right by now.
func (s *Store) canPush(event *LogEvent) bool {
	primary := s.connection
	if primary == nil || !primary.rights.limits.forbids(event) || primary.rights.precedingIDs.Contains(event.ID) {
		return true
	}
	if !primary.rights.isRefreshing {
		primary.rights.isRefreshing = true
		stopTimer(&s.refreshTimer)
		go s.refreshToken(primary, 0)
	}
	return false
}

// parseTokenLimits returns nothing unless token is a JWT that limits the types or topics for storeID. Only a node verifies it.
func parseTokenLimits(token, storeID string) (limits tokenLimits) {
	var claims struct {
		Lineal struct {
			Rules []struct {
				Right, Store  string
				StorePrefix   *string  `json:"store_prefix"`
				Types         []string `json:"write_types"`
				TypePrefixes  []string `json:"write_type_prefixes"`
				Topics        []string
				TopicPrefixes []string `json:"topic_prefixes"`
			}
		}
	}
	segments := strings.Split(token, ".")
	if len(segments) != 3 {
		return tokenLimits{}
	}
	if payload, err := base64.RawURLEncoding.DecodeString(segments[1]); err != nil || json.Unmarshal(payload, &claims) != nil {
		return tokenLimits{}
	}
	for _, rule := range claims.Lineal.Rules {
		if rule.Store != storeID && (rule.StorePrefix == nil || !strings.HasPrefix(storeID, *rule.StorePrefix)) {
			continue
		}
		if rule.Right != "read" && rule.Right != "topics" {
			return tokenLimits{}
		}
		limits.readableTopics.add(rule.Topics, rule.TopicPrefixes)
		if limits.types.add(rule.Types, rule.TypePrefixes); len(rule.Types)+len(rule.TypePrefixes) > 0 {
			limits.topics.add(rule.Topics, rule.TopicPrefixes)
		}
	}
	return limits
}
