package syncstate

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// An event of this app is an operation, which is its type, on two keys.
var operations = []string{"set", "copy", "delete", "count", "toggle", "fail", "drop", "replace"}

func parseOperands(event *eventlog.Event) (source, target string) {
	source, target, _ = strings.Cut(strings.Trim(string(event.Data), `"`), " ")
	return source, target
}

func reduceOperation(transaction Transaction, event *eventlog.Event) error {
	source, target := parseOperands(event)
	switch event.Type {
	case "copy":
		value, _ := transaction.Get(source)
		transaction.Set(target, value)
	case "delete":
		transaction.Delete(target)
	case "count":
		transaction.Set(target, fmt.Append(nil, len(fmt.Sprint(maps.Collect(transaction.Scan(source[1:], Reverse(), Limit(2)))))%3, transaction.Count(target[1:])%2))
	case "toggle", "fail":
		transaction.Set(target, nil)
		if _, isFound := transaction.Get(source); isFound && event.Type == "fail" {
			return errors.New("source exists")
		} else if isFound {
			transaction.Delete(source)
		}
	default:
		transaction.Set(target, []byte(source))
	}
	return nil
}

func rebaseOperation(view View, event *eventlog.Event) Decision {
	if event.Type != "drop" && event.Type != "replace" {
		return Decision{}
	}
	source, _ := parseOperands(event)
	if _, isFound := view.Get(source); !isFound {
		return Decision{}
	}
	return Decision{IsDropped: event.Type == "drop", Replacement: &eventlog.Event{Type: "copy", Data: event.Data}}
}

func newOperation(clientID string, id int, operation, source, target string) eventlog.Event {
	return eventlog.Event{ClientID: clientID, ID: fmt.Sprint(id), Type: operation, Data: fmt.Appendf(nil, `"%s %s"`, source, target)}
}

func confirmEvent(t testing.TB, m *Machine, event eventlog.Event) {
	event.Seq = m.cursor.Seq + 1
	record := eventlog.NewRecord(&event)
	require.NoError(t, m.applyConfirmed(append(m.effects.Confirmed, record), m.cursor.Advance(record.Bytes, 1)))
}

func TestLocalViewEqualsFullReplay(t *testing.T) {
	keys := []string{"a", "aa", "ab", "b", "ba", "bb", "aab"}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		m := New(Config{StoreID: "store", ClientID: "device", Reduce: reduceOperation, Rebase: rebaseOperation}, State{})
		m.config.SkipEvent = func(*eventlog.Event, error) bool { return true }
		drawEvent := func(clientID string) eventlog.Event {
			return newOperation(clientID, random.Int(), operations[random.IntN(len(operations))], keys[random.IntN(len(keys))], keys[random.IntN(len(keys))])
		}
		for step := range 200 {
			var unresolved group
			for _, pending := range m.pending.events {
				if pending.outcome == nil {
					unresolved = append(unresolved, pending)
				}
			}
			switch action := random.IntN(12); {
			case action < 2:
				for range 1 + random.IntN(3) {
					m.CommitToGroup(drawEvent("device"), []string{"", fmt.Sprint(step)}[action])
				}
			case action < 4:
				confirmEvent(t, m, drawEvent("other"))
			case action < 6 && len(unresolved) > 0:
				confirmEvent(t, m, unresolved[0].original.Event)
			case action < 7 && len(unresolved) > 0:
				m.resolve(unresolved[random.IntN(len(unresolved))], Outcome{Kind: Dropped}, 0)
			case action < 8:
				m.Flush(time.Time{})
			default:
				expected, expectedRecords := &layer{base: m.confirmed}, []eventlog.Record{}
				for index := 0; index < len(m.pending.events); {
					if m.pending.events[index].outcome != nil {
						index++
						continue
					}
					for _, result := range m.replayGroup(expected, readGroup(m.pending.events[index:])) {
						if index++; !result.record.IsTombstone() {
							expectedRecords = append(expectedRecords, result.record)
						}
					}
				}
				require.Equal(t, maps.Collect(expected.Scan("")), maps.Collect(m.View().Scan("")), "seed %d, step %d", seed, step)
				require.Equal(t, len(maps.Collect(expected.Scan(""))), m.View().Count(""), "seed %d, step %d", seed, step)
				require.Equal(t, expectedRecords, append([]eventlog.Record{}, m.PendingEvents()...), "seed %d, step %d", seed, step)
			}
		}
	}
}

func TestLocalViewReplaysOnlyChangedReads(t *testing.T) {
	replayCount := 0
	m := New(Config{StoreID: "store", ClientID: "device", Reduce: reduceOperation, Rebase: func(View, *eventlog.Event) Decision {
		replayCount++
		return Decision{}
	}}, State{})
	// Ten chains of copies, in which event i reads what event i-10 wrote.
	for index := range 1000 {
		m.Commit(newOperation("device", index, "copy", fmt.Sprint(index), fmt.Sprint(index+10)))
	}
	countReplays := func(confirmed eventlog.Event) int {
		m.View()
		replayCount = 0
		confirmEvent(t, m, confirmed)
		m.Flush(time.Time{})
		m.View()
		return replayCount
	}
	require.Zero(t, countReplays(newOperation("other", 1, "set", "value", "unrelated")))
	require.Zero(t, countReplays(m.pending.events[0].original.Event))
	require.Equal(t, 100, countReplays(newOperation("other", 2, "set", "value", "5")))
	require.Zero(t, countReplays(newOperation("other", 3, "set", "value", "5")))
	for len(m.pending.events) > 0 {
		require.Zero(t, countReplays(m.pending.events[0].original.Event))
	}
	require.Empty(t, m.local.accesses)
}

// BenchmarkQueryAfterFrame confirms one foreign event and queries. With the key "shared",
// that changes a read of every pending event.
func BenchmarkQueryAfterFrame(b *testing.B) {
	for _, key := range []string{"unrelated", "shared"} {
		for _, pendingCount := range []int{10, 10_000} {
			b.Run(fmt.Sprint(key, "/", pendingCount), func(b *testing.B) {
				m := New(Config{StoreID: "store", ClientID: "device", Reduce: reduceOperation}, State{})
				for index := range pendingCount {
					m.Commit(newOperation("device", index, "copy", "shared", fmt.Sprint(index)))
				}
				for index := 0; b.Loop(); index++ {
					confirmEvent(b, m, newOperation("other", index, "set", fmt.Sprint(index), key))
					m.Flush(time.Time{})
					m.View()
				}
			})
		}
	}
}
