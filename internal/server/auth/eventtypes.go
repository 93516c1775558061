package auth

import (
	"fmt"
	"slices"
	"strings"
)

// EventTypes lists the types that a rule with the read or topics right may also write. It does not
// narrow the write right instead, because a node that predates it would then permit all types.
type EventTypes struct {
	Names    []string `json:"write_types,omitempty"`
	Prefixes []string `json:"write_type_prefixes,omitempty"`
}

func (t *EventTypes) isEmpty() bool { return len(t.Names)+len(t.Prefixes) == 0 }

// CheckType returns the reason for a refusal unless t includes eventType.
func (t *EventTypes) CheckType(eventType string) error {
	if matchesName(eventType, t.Names, t.Prefixes) {
		return nil
	}
	return fmt.Errorf("token has no right to write events of type %q", eventType)
}

func matchesName(name string, names, prefixes []string) bool {
	return slices.Contains(names, name) || slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

// FindWritableTypes returns the types that g may write to storeID, or nil for all types.
func (g *Grant) FindWritableTypes(storeID string) *EventTypes {
	var types EventTypes
	for _, rule := range g.Rules {
		switch {
		case !rule.matchesStore(storeID):
		case rule.Right.getLevel() > Read.getLevel():
			return nil
		default:
			types = EventTypes{slices.Concat(types.Names, rule.Names), slices.Concat(types.Prefixes, rule.Prefixes)}
		}
	}
	return new(types)
}
