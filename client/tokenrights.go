package client

import (
	"encoding/base64"
	"encoding/json"
	"slices"
	"strings"

	"github.com/wistera/lineal/internal/device/eventstream"
)

// tokenRights describes the token that a connection has sent last.
type tokenRights struct {
	// The token forbids the types that match neither list, unless both are empty.
	types, typePrefixes []string
	// precedingIDs lists the events that were committed before the token source was called.
	precedingIDs eventstream.IDList
	// isRefreshing lasts from the request of canPush until the node accepts a token.
	isRefreshing bool
}

// canPush delays an event of a forbidden type until the token is newer than its commit.
// A refusal is final, and the token source may have the right by now.
func (s *Store) canPush(eventID, eventType string) bool {
	primary := s.connection
	if primary == nil || primary.rights.permitsType(eventType) || primary.rights.precedingIDs.Contains(eventID) {
		return true
	}
	if !primary.rights.isRefreshing {
		primary.rights.isRefreshing = true
		stopTimer(&s.refreshTimer)
		go s.refreshToken(primary, 0)
	}
	return false
}

func (r *tokenRights) permitsType(eventType string) bool {
	return len(r.types)+len(r.typePrefixes) == 0 || slices.Contains(r.types, eventType) ||
		slices.ContainsFunc(r.typePrefixes, func(prefix string) bool { return strings.HasPrefix(eventType, prefix) })
}

// parseWritableTypes returns nothing unless token is a JWT that limits the types for storeID. Only a node verifies it.
func parseWritableTypes(token, storeID string) (types, typePrefixes []string) {
	var claims struct {
		Lineal struct {
			Rules []struct {
				Right, Store string
				StorePrefix  *string  `json:"store_prefix"`
				Types        []string `json:"write_types"`
				TypePrefixes []string `json:"write_type_prefixes"`
			}
		}
	}
	segments := strings.Split(token, ".")
	if len(segments) != 3 {
		return nil, nil
	}
	if payload, err := base64.RawURLEncoding.DecodeString(segments[1]); err != nil || json.Unmarshal(payload, &claims) != nil {
		return nil, nil
	}
	for _, rule := range claims.Lineal.Rules {
		if rule.Store != storeID && (rule.StorePrefix == nil || !strings.HasPrefix(storeID, *rule.StorePrefix)) {
			continue
		}
		if rule.Right != "read" && rule.Right != "topics" {
			return nil, nil
		}
		types, typePrefixes = append(types, rule.Types...), append(typePrefixes, rule.TypePrefixes...)
	}
	return types, typePrefixes
}
