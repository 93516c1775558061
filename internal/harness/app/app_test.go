package app

import (
	"encoding/json"
	"iter"
	"maps"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/harness/workload"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

type mapView map[string][]byte

func (v mapView) Get(key string) ([]byte, bool) { value, isFound := v[key]; return value, isFound }
func (v mapView) Set(key string, value []byte)  { v[key] = value }
func (v mapView) GetSeq() uint64                { panic("the app does not call GetSeq") }
func (v mapView) Delete(key string)             { delete(v, key) }

func (v mapView) Scan(string, ...syncstate.ScanOption) iter.Seq2[string, []byte] {
	panic("the app does not scan")
}

func (v mapView) Count(string, ...syncstate.ScanOption) int { panic("the app does not scan") }

func loadStore(t testing.TB, name string, scope ConflictScope) *Store {
	w, err := workload.Load("../../../workloads/" + name)
	require.NoError(t, err)
	w.Groups[0].PreloadEvents = workload.NewConstant(5000)
	return NewStore(workload.NewGenerator(w).NewStore(0, 0), "depot", scope)
}

func newTestDevice(store *Store, startSeq int) (*Device, mapView) {
	actor := new(history.Recorder).OpenStore(store.ID, history.Preload{}).AddDevice("device", "client", 0)
	device := store.NewDevice(startSeq, actor)
	return device, device.NewStartView()
}

func decodePayload(t *testing.T, payload []byte) (fields map[string]any) {
	require.NoError(t, json.Unmarshal(payload, &fields))
	return fields
}

func TestPreloadGivesDigestCursorsAndStartStates(t *testing.T) {
	store := loadStore(t, "smoke.json", KeyScope)
	var log []byte
	preload, err := store.Preload(t.Context(), func(records []byte, _ int) error { log = append(log, records...); return nil })
	require.NoError(t, err)
	records, err := eventlog.DecodeRecords(log)
	require.NoError(t, err)
	require.Len(t, records, 5000)
	require.Len(t, preload.Cursors, 5)

	replaying, view := newTestDevice(store, 0)
	cursor, digest, identities := eventlog.StartCursor(store.ID), history.Digest(0), map[eventlog.EventKey]bool{}
	for index, record := range records {
		record.Seq, identities[record.Key()] = uint64(index+1), true
		require.NoError(t, record.Validate())
		require.Equal(t, syncstate.Decision{}, replaying.resolveConflict(view, &record.Event))
		require.NoError(t, replaying.Reduce(view, &record.Event))
		cursor, digest = cursor.Advance(record.Bytes, 1), digest+history.DigestEvent(record.Seq, &record.Event)
		if expected, isStart := preload.Cursors[index+1]; isStart {
			require.Equal(t, expected, cursor)
			started, startView := newTestDevice(store, index+1)
			for _, job := range store.jobs {
				require.Equal(t, string(view[job.id]), string(started.getRevision(startView, &job)))
			}
		}
	}
	require.Equal(t, digest, preload.History.Digest)
	require.Len(t, identities, len(records))
	for jobID, revision := range preload.History.Revisions {
		require.Equal(t, string(view[jobID]), revision)
	}
}

func TestRebaseAppliesConflictPolicy(t *testing.T) {
	for _, startSeq := range []int{0, 5000} {
		store := loadStore(t, "smoke.json", KeyScope)
		device, view := newTestDevice(store, startSeq)
		policies := map[workload.ConflictPolicy]bool{}
		for _, source := range store.LiveEvents() {
			event := device.NewEvent(view, &source)
			require.Equal(t, syncstate.Decision{}, device.Rebase(view, &event))
			// The event's own effect makes its expected_revision stale.
			require.NoError(t, device.Reduce(view, &event))
			decision, expected := device.Rebase(view, &event), decodePayload(t, event.Data)
			policies[source.Type.OnConflict] = true
			switch source.Type.OnConflict {
			case workload.Unconditional:
				require.Equal(t, syncstate.Decision{}, decision)
				require.Equal(t, eventlog.Scope{}, event.ConflictKeys)
			case workload.Drop:
				require.True(t, decision.IsDropped)
				require.Len(t, event.ConflictKeys, 1)
			case workload.Rewrite:
				delete(expected, "expected_revision")
				expected["type"] = event.Type + "_rejected"
				require.Equal(t, expected["type"], decision.Replacement.Type)
				require.Equal(t, expected, decodePayload(t, decision.Replacement.Data))
			case workload.Retry:
				expected["expected_revision"] = expected["id"]
				require.Equal(t, expected, decodePayload(t, decision.Replacement.Data))
			}
		}
		require.Len(t, policies, 4)
	}
}

func TestFindPayloadIDSkipsNestedKeys(t *testing.T) {
	nested, expected := strings.Repeat("a", 36), strings.Repeat("b", 36)
	payload := `{"answers":[{"a":"]\"","id":"` + nested + `"}],"device_id":"d","id":"` + expected + `"}`
	require.Equal(t, expected, string(FindPayloadID([]byte(payload))))
	require.Nil(t, FindPayloadID([]byte(`{"a":1,"id":7}`)))
}

func TestEffectFollowsAnotherVersionAtSameAddress(t *testing.T) {
	store, event := loadStore(t, "smoke.json", StoreScope), &eventlog.Event{Data: []byte("1")}
	first, err := store.findEffect(event, "own")
	require.NoError(t, err)
	repeated, _ := store.findEffect(event, "own")
	require.Same(t, first, repeated)
	event.Data = []byte("2")
	replaced, _ := store.findEffect(event, "own")
	require.Equal(t, history.HashEvent(event), replaced.hash)
}

func TestSharedViewKeepsOnlyVersionsThatDevicesCanRead(t *testing.T) {
	const lagCount = 10
	store := loadStore(t, "smoke.json", StoreScope)
	for seq := uint64(2); seq < 200; seq += 2 {
		minSeq := max(seq, lagCount+3) - lagCount - 1
		store.ReleaseVersions(minSeq)
		sharedTransaction{&store.shared, seq}.Set("key", []byte{byte(seq)})
		value, _ := sharedTransaction{&store.shared, minSeq}.Get("key")
		require.Equal(t, []byte{byte(minSeq / 2 * 2)}, value)
	}
	versions, _ := store.shared.versions.Load("key")
	require.Less(t, len(*versions.(*versionList).Load()), lagCount)
}

func BenchmarkReduce(b *testing.B) {
	store := loadStore(b, "depot.json", StoreScope)
	device, view := newTestDevice(store, store.PreloadCount)
	var events []eventlog.Event
	for _, source := range store.LiveEvents() {
		events = append(events, device.NewEvent(view, &source))
	}
	for index := 0; b.Loop(); index++ {
		_ = device.Reduce(view, &events[index%4096])
	}
}

// Two shared devices, one lagging, must see what plain devices see, with and without
// an unconfirmed event on top.
func TestSharedDeviceMatchesPlainDevice(t *testing.T) {
	for _, scope := range []ConflictScope{StoreScope, KeyScope} {
		store := loadStore(t, "smoke.json", scope)
		var log []eventlog.Record
		_, err := store.Preload(t.Context(), func(data []byte, _ int) error {
			records, err := eventlog.DecodeRecords(data)
			log = append(log, records...)
			return err
		})
		require.NoError(t, err)
		var sources []workload.Event
		writer, writerView := newTestDevice(store, len(log))
		for _, source := range store.LiveEvents() {
			event := writer.NewEvent(writerView, &source)
			require.NoError(t, writer.Reduce(writerView, &event))
			sources, log = append(sources, source), append(log, eventlog.NewRecord(&event))
		}
		for _, startSeq := range []int{store.PreloadCount, store.PreloadCount - 500} {
			plain, plainView := newTestDevice(store, startSeq)
			shared := store.NewSharedDevice(startSeq, plain.actor)
			for index := startSeq; index < len(log); index++ {
				event, source := log[index].Event, &sources[index%len(sources)]
				event.Seq = uint64(index + 1)
				require.NoError(t, plain.Reduce(plainView, &event))
				require.NoError(t, shared.Reduce(nil, &event))

				plainOverlay, sharedOverlay := maps.Clone(plainView), mapView{}
				for range 2 {
					pending := plain.NewEvent(plainOverlay, source)
					require.Equal(t, pending, shared.NewEvent(sharedOverlay, source))
					require.NoError(t, plain.Reduce(plainOverlay, &pending))
					require.NoError(t, shared.Reduce(sharedOverlay, &pending))
				}
				for key, value := range sharedOverlay {
					require.Equal(t, plainOverlay[key], value)
				}
			}
			require.Error(t, shared.Reduce(nil, &eventlog.Event{Seq: uint64(len(log))}))
		}
	}
}
