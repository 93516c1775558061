package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"

	"github.com/wistera/lineal/client"
)

// The audit's app makes P6 visible in the log itself. A payload starts with a
// stamp: a digest of the earlier events in its conflict scope, as its author saw
// them. The type says what a device's rebase function does with the event.
const (
	typePlain       = "plain"       // kept, without a stamp
	typeStamped     = "stamped"     // replaced, with a stamp
	typeConditional = "conditional" // as stamped, but dropped if isRejectedStamp
	typeWidening    = "widening"    // as stamped, but moved to the whole store if isRejectedStamp
	typeFailing     = "failing"     // refused, because the rebase function panics
	typeForbidden   = "forbidden"   // refused, because the token lacks the right
)

const (
	stampPrefix    = `{"stamp":"`
	emptyStamp     = "0000000000000000"
	wholeStore     = "*"
	maxPayloadSize = 1 << 20
)

var conflictKeys = []string{"job/1", "job/2", "job/3", "job/4"}

// eventSummary identifies one version of an event without its payload.
type eventSummary struct {
	Seq                uint64
	ClientID, ID, Type string
	Scope              string // wholeStore, or the conflict keys joined by commas
	Stamp              string
	DataDigest         string // of the payload after the stamp
}

func summarizeEvent(event *client.LogEvent) eventSummary {
	summary := eventSummary{Seq: event.Seq, ClientID: event.ClientID, ID: event.ID, Type: event.Type, Scope: formatScope(event.ConflictKeys)}
	data := string(event.Data)
	if rest, hasStamp := strings.CutPrefix(data, stampPrefix); hasStamp && len(rest) >= len(emptyStamp) {
		summary.Stamp, data = rest[:len(emptyStamp)], rest[len(emptyStamp):]
	}
	summary.DataDigest = computeDigest(data)
	return summary
}

func (e eventSummary) identity() string { return e.ClientID + " " + e.ID }

func (e eventSummary) withSeq(seq uint64) eventSummary {
	e.Seq = seq
	return e
}

func formatScope(keys []string) string {
	if keys == nil {
		return wholeStore
	}
	return strings.Join(keys, ",")
}

// computeDigest is FNV-1a with a zero byte after each part. The race detector would instrument each byte that hash/fnv reads.
//
//go:norace
func computeDigest(parts ...string) string {
	const offsetBasis, prime = 0xcbf29ce484222325, 0x100000001b3
	hash := uint64(offsetBasis)
	for _, part := range parts {
		for index := range len(part) {
			hash = (hash ^ uint64(part[index])) * prime
		}
		hash *= prime
	}
	return fmt.Sprintf("%016x", hash)
}

func isRejectedStamp(stamp string) bool { return stamp[len(stamp)-3]%3 == 0 }

// scopeDigests is the app's state: for wholeStore and for each conflict key, a
// hash chain of the events that conflict with it.
type scopeDigests map[string]string

func (d scopeDigests) applyEvent(event eventSummary) {
	scopes := strings.Split(event.Scope, ",")
	if event.Scope == wholeStore {
		scopes = conflictKeys
	}
	for _, scope := range append([]string{wholeStore}, scopes...) {
		if scope != "" {
			d[scope] = computeDigest(d[scope], event.identity(), event.Scope, event.Stamp, event.DataDigest)
		}
	}
}

func (d scopeDigests) computeStamp(scope string) string {
	var digests []string
	for key := range strings.SplitSeq(scope, ",") {
		digests = append(digests, d[key])
	}
	return computeDigest(digests...)
}

// stampEvents returns events as their author replays them on top of d.
func (d scopeDigests) stampEvents(events []client.Event) []client.Event {
	digests := maps.Clone(d)
	var stamped []client.Event
	for _, event := range events {
		event = replaceStamp(event, digests.computeStamp(formatScope(event.ConflictKeys)))
		digests.applyEvent(summarizeEvent(new(event.ToLogEvent())))
		stamped = append(stamped, event)
	}
	return stamped
}

func replaceStamp(event client.Event, stamp string) client.Event {
	event.Data = append([]byte(stampPrefix+stamp), event.Data[len(stampPrefix)+len(stamp):]...)
	return event
}

// generateEvent returns an event in any scope. Some payloads have the maximum
// size, and some have JSON that a re-encoding would change.
func generateEvent(random *rand.Rand, eventType string) client.Event {
	event := client.Event{Type: eventType}
	switch index := random.IntN(len(conflictKeys)); random.IntN(6) {
	case 0, 1:
		event.ConflictKeys = []string{}
	case 2, 3:
		event.ConflictKeys = []string{conflictKeys[index]}
	case 4:
		event.ConflictKeys = []string{conflictKeys[index], conflictKeys[(index+1)%len(conflictKeys)]}
	}
	value := pickOne(random, []string{"1", "1.10", "1e400", "[ ]", `"<é\u00e9\ud83d\ude00\/>"`, "{\n\"a\": 1\n\n}", "[1,\r\n\t2]", `{"a":1,"a":2}`})
	size := 0
	if random.IntN(500) == 0 {
		size = pickOne(random, []int{20 << 10, 70 << 10, 300 << 10, maxPayloadSize})
	}
	event.Data = generatePayload(random, value, size)
	return event
}

// generatePayload has enough random padding to be unique, or more to reach minSize.
//
//go:norace
func generatePayload(random *rand.Rand, value string, minSize int) []byte {
	data := fmt.Appendf(nil, `%s%s", "value": %s,"padding":"`, stampPrefix, emptyStamp, value)
	const letterCount, lettersPerDraw = 26, 12
	for size := max(minSize, len(data)+16) - len(`"}`); len(data) < size; {
		letters := random.Uint64()
		for range min(lettersPerDraw, size-len(data)) {
			data, letters = append(data, byte('a'+letters%letterCount)), letters/letterCount
		}
	}
	return append(data, `"}`...)
}

func pickOne[T any](random *rand.Rand, values []T) T { return values[random.IntN(len(values))] }

// jsonEvent is an event in a page, a stream or an export.
type jsonEvent struct {
	Seq          uint64          `json:"seq"`
	ClientID     string          `json:"client_id"`
	ID           string          `json:"id"`
	Type         string          `json:"type"`
	Data         json.RawMessage `json:"data"`
	DataText     string          `json:"data_text"`
	ConflictKeys []string        `json:"conflict_keys"`
	CommittedAt  string          `json:"committed_at"`
}

func (e jsonEvent) summarize() eventSummary {
	if e.DataText != "" {
		e.Data = []byte(e.DataText)
	}
	return summarizeEvent(&client.LogEvent{Seq: e.Seq, ClientID: e.ClientID, ID: e.ID, Type: e.Type, Data: e.Data, ConflictKeys: e.ConflictKeys})
}
