package sequencer

import (
	"fmt"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/storage/lookup"
)

// A storage with a random client ID may be copied, and each copy may replace that ID. So a device names the
// random ID for each event that it has inherited from an earlier open. An outcome under another ID commits
// together with an alias under the random one, where all copies find it.
//
// Any writer can create an alias, so it decides only an inherited event. Any other push that meets one is
// either the delayed push of a closed device or unrelated. It must answer an offer, as only the latter can.

// randomIDLength is the length of an SDK's random client IDs and event ID prefixes.
const randomIDLength = 12

// aliasScope replaces an empty scope, which would need no replay.
var aliasScope = eventlog.Scope{"\x01alias"}

// canHaveAlias reports whether an SDK with a random client ID can have generated key.
func canHaveAlias(key eventlog.EventKey) bool {
	if len(key.ClientID) != randomIDLength {
		return false
	}
	source, _, _ := lookup.ParseEventKey(key)
	return len(source.Prefix) == randomIDLength
}

// decodeRandomClientID returns "" unless message, with the event ID eventID, is a version of an inherited event.
func decodeRandomClientID(message *wire.Version, eventID string) string {
	key := eventlog.EventKey{ClientID: message.GetRandomClientId(), ID: eventID}
	if !canHaveAlias(key) || eventlog.ValidateName("random_client_id", key.ClientID) != nil {
		return ""
	}
	return key.ClientID
}

// getFormerKey returns the identity of the event under a random client ID that its author has replaced.
func (i *item) getFormerKey() (_ eventlog.EventKey, hasFormerKey bool) {
	return eventlog.EventKey{ClientID: i.randomClientID, ID: i.record.ID}, i.randomClientID != "" && i.randomClientID != i.record.ClientID
}

// appendOutcomeKeys appends the keys under which the event of message may have an outcome.
func appendOutcomeKeys(keys []eventlog.EventKey, message *wire.Version) []eventlog.EventKey {
	key := eventlog.DecodeKey(message.GetRecord())
	keys = append(keys, key)
	if randomClientID := decodeRandomClientID(message, key.ID); randomClientID != "" && randomClientID != key.ClientID {
		key.ClientID = randomClientID
		keys = append(keys, key)
	}
	if canHaveAlias(key) {
		keys = append(keys, eventlog.NewAliasKey(key))
	}
	return keys
}

// findItemOutcome is findOutcome that includes the outcomes of the copies of an inherited event.
func (x *logIndex) findItemOutcome(pushed *item) (outcome eventlog.Outcome, isFound bool, err error) {
	if outcome, isFound, err = x.findOutcome(pushed.record.Key()); isFound || err != nil || pushed.randomClientID == "" {
		return outcome, isFound, err
	}
	key, hasFormerKey := pushed.getFormerKey()
	if hasFormerKey {
		if outcome, isFound, err = x.findOutcome(key); isFound || err != nil {
			return outcome, isFound, err
		}
	}
	return x.findOutcome(eventlog.NewAliasKey(key))
}

// isStoredAlias reports whether the log has the alias key, even without its outcome. It is valid where findOutcome is.
func (x *logIndex) isStoredAlias(key eventlog.EventKey) bool {
	result := x.lookups.findResult(key)
	return result != nil && result.IsAlias
}

// requireReplayOfAliasedItems makes each group with an alias wait for a replay. items have no outcomes.
func (x *logIndex) requireReplayOfAliasedItems(items []*item) {
	for offset, pushed := range items {
		key := pushed.record.Key()
		if !canHaveAlias(key) || (offset > 0 && items[offset-1].hasSuccessor) {
			continue
		}
		if _, isFound, err := x.findOutcome(eventlog.NewAliasKey(key)); isFound || err != nil {
			if pushed.isSpeculative = true; pushed.scope.IsEmpty() {
				pushed.scope = aliasScope
			}
		}
	}
}

// rejectForeignCopy restarts c if one of items names as its former identity an unproposed event that is not
// inherited, and whose author is connected. Otherwise any writer could keep ending that author's chain.
func (t *chainTable) rejectForeignCopy(c *chain, items []*item) bool {
	for _, pushed := range items {
		key, hasFormerKey := pushed.getFormerKey()
		if !hasFormerKey {
			continue
		}
		if rival := t.unproposed[key]; rival != nil && rival.randomClientID == "" && !rival.chain.isClosed {
			t.config.Counters.SupersededCount++
			t.restartChain(c, &wire.Restart{
				Code: wire.CodeSuperseded, Message: fmt.Sprintf("client %q has pushed event %q too", key.ClientID, key.ID),
				RetryAfterMs: uint32(supersededDelay.Milliseconds()),
			})
			return true
		}
	}
	return false
}
