package main

import (
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/base/knownbug"
)

var linealBinary string

func TestMain(m *testing.M) {
	runDeviceIfRequested()
	directory, err := os.MkdirTemp("", "lineal-audit-binary-")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(directory)
	if linealBinary, err = buildBinary(directory); err != nil {
		log.Fatal(err)
	}
	m.Run()
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	histories, err := runAudit(t.Context(), options{
		seed: 1, duration: 20 * time.Second, storeCount: 1, nodeCount: 3, binary: linealBinary, directory: t.TempDir(),
		scripts: nodeScripts, hasEviction: true, hasRevivals: true,
	})
	require.NoError(t, err)
	t.Log(summarizeHistories(histories))
	require.Empty(t, checkHistories(histories))
	require.Positive(t, countRecords(histories)["typescript_outcome"])
	require.Positive(t, countRecords(histories)["revisit/conflict"])
	require.Positive(t, countRecords(histories)["read/batch"])

	t.Run("detects a wrong filtered view", func(t *testing.T) {
		mutated := cloneHistory(histories[slices.IndexFunc(histories, func(h *history) bool { return strings.HasSuffix(h.StoreID, "topics") })])
		editRecords(kindView, "", func(r *record) { r.Topics = &client.Topics{} })(mutated)
		require.True(t, slices.ContainsFunc(checkHistories([]*history{mutated}), func(v violation) bool { return v.promise == "T2" }))
	})

	// One device and one HTTP writer have every kind of record. Only the log's authors are then incomplete.
	sample := cloneHistory(histories[0])
	sample.Observers = slices.DeleteFunc(sample.Observers, func(o *observer) bool {
		return o.ClientID != "atomic-0" && o.Name != uuidWriterName && o.Name != "probe-writer"
	})
	require.Empty(t, slices.DeleteFunc(checkHistories([]*history{sample}), func(v violation) bool { return v.promise == "authorship" }))
	for _, mutation := range mutations {
		t.Run("detects "+mutation.name, func(t *testing.T) {
			mutated := cloneHistory(sample)
			mutation.apply(mutated)
			violations := checkHistories([]*history{mutated})
			require.True(t, slices.ContainsFunc(violations, func(v violation) bool { return v.promise == mutation.promise }), "expected %s, got %v", mutation.promise, violations)
		})
	}
}

func TestPromisesHoldWithTLSUnderNetworkFaultsAnOutageAndOverload(t *testing.T) {
	script := "cut:0-1 probe:0 reconnect cut:0r>c sleep reset heal cut:0-rc exclude:r kill:1 start:1 probe:r kill:1 wipe:1 start:1 reconnect probe:r heal overload:0 storm expire relieve"
	histories, err := runAudit(t.Context(), options{
		seed: 1, storeCount: 1, nodeCount: 3, binary: linealBinary, directory: t.TempDir(),
		scripts: []string{script}, isSecure: true, probeTimeout: recoveryTimeout,
	})
	require.NoError(t, err)
	require.Empty(t, checkHistories(histories))
}

// Nodes 1 and 2 are a majority in contact, but node 1 may have forgotten commits that only node 0 holds.
func TestKnownBugProbesFailAfterACutDuringARestart(t *testing.T) {
	knownbug.ExpectFailure(t, "K20", "although a majority was in contact")
	histories, err := runAudit(t.Context(), options{
		seed: 1, storeCount: 1, nodeCount: 3, binary: linealBinary, directory: t.TempDir(),
		scripts: []string{"kill:1 cut:0-rc start:1 probe:r reconnect heal"}, probeTimeout: 30 * time.Second,
	})
	require.NoError(t, err)
	// Each violation is a failure of its own, so that the symptom hides no other.
	for _, found := range checkHistories(histories) {
		assert.Fail(t, found.String())
	}
}

func TestProbesFailWithoutAMajority(t *testing.T) {
	c, err := startCluster(t.Context(), linealBinary, filepath.Join(t.TempDir(), "cluster"), 3)
	require.NoError(t, err)
	defer c.stop()
	require.NoError(t, c.configure(t.Context(), options{scripts: []string{"cut"}}))
	r := &run{options: options{nodeCount: 3, probeTimeout: time.Second}, cluster: c, random: rand.New(rand.NewPCG(1, 0)), faultCounts: map[string]int{}}
	require.NoError(t, r.openProbes())
	defer r.closeProbes()
	require.NoError(t, r.runFaultScript(t.Context(), r.random, "cut:0r-0r probe:0r"))

	violations := slices.DeleteFunc(checkHistories(r.histories), func(v violation) bool { return v.promise != "availability" })
	require.Len(t, violations, 2*idleStoreCount, "one for each store's HTTP probe and device probe")
}

// mutations each turn a correct history into one that violates a promise.
var mutations = []struct {
	name, promise string
	apply         func(h *history)
}{
	{"a lost event", "P1", func(h *history) { h.Log = h.Log[:len(h.Log)-1] }},
	{"a wrong acknowledgement", "P1", editRecords(kindPush, resultAccepted, func(r *record) { r.Events[0].Seq-- })},
	{"a changed delivery", "P2", editRecords(kindDelivery, "", func(r *record) { r.Event.DataDigest = "" })},
	{"a wrong view", "P2", editRecords(kindView, "", func(r *record) { r.Text += "0" })},
	{"a repeated event", "P3", func(h *history) { h.Log = append(h.Log, h.Log[0].withSeq(uint64(len(h.Log)+1))) }},
	{"missing rollbacks", "P4", editRecords(kindMessage, "rollback", func(r *record) { r.Kind = "" })},
	{"a wrong rollback", "P4", editRecords(kindMessage, "rollback", func(r *record) { r.EventIDs[0] += "0" })},
	{"a stale read", "P5", editRecords(kindRead, "", func(r *record) { r.Seq = max(r.Seq, 1) - 1 })},
	{"an event that its successors did not see", "P6", func(h *history) {
		h.Log = slices.Insert(h.Log, 0, eventSummary{Seq: 1, ID: "unseen", Type: typePlain, Scope: wholeStore})
	}},
	{"a drop on a tentative state", "P6", editRecords(kindDrop, "", func(r *record) { r.Text = emptyStamp })},
	{"a drop with a reason that no replay gave", "P7", editRecords(kindOutcome, "dropped", func(r *record) { r.Text += "0" })},
	{"a rejection at a stale head", "P5", editRecords(kindPush, resultServerAhead, func(r *record) { r.Seq = 0 })},
	{"missing outcomes", "P7", editRecords(kindOutcome, "refused", func(r *record) { r.Kind = "" })},
	{"a drop of a confirmed event", "P7", editRecords(kindOutcome, "confirmed", func(r *record) { r.Result = "dropped" })},
	{"a write without an outcome", "availability", editRecords(kindProbe, resultAccepted, func(r *record) { r.Result = resultUnknown })},
	{"a partial atomic commit", "atomicity", func(h *history) { addAtomicCommit(h, h.Log[0], eventSummary{DataDigest: "missing"}) }},
	{"an interleaved atomic commit", "atomicity", func(h *history) { addAtomicCommit(h, h.Log[0], h.Log[2]) }},
	{"a view within an atomic commit", "atomicity", func(h *history) {
		addAtomicCommit(h, h.Log[0], h.Log[1]).addRecord(record{Kind: kindView, Seq: 1})
	}},
	{"different outcomes in an atomic commit", "atomicity", func(h *history) {
		process := addAtomicCommit(h, eventSummary{DataDigest: "first"}, eventSummary{DataDigest: "second"})
		process.addRecord(record{Kind: kindOutcome, Result: "dropped", Event: eventSummary{DataDigest: "first"}})
		process.addRecord(record{Kind: kindOutcome, Result: "refused", Event: eventSummary{DataDigest: "second"}})
	}},
	{"a drop outside an atomic commit", "P7", editRecords(kindAtomic, "", func(r *record) { r.Kind = "" })},
}

// addAtomicCommit replaces all observers, so that only the new one can violate atomicity.
func addAtomicCommit(h *history, events ...eventSummary) *observer {
	h.Observers = nil
	return h.addObserver(&observer{Records: []record{{Kind: kindAtomic, Events: events}}})
}

func editRecords(kind recordKind, result string, edit func(r *record)) func(h *history) {
	return func(h *history) {
		for _, observer := range h.Observers {
			for index := range observer.Records {
				if record := &observer.Records[index]; record.Kind == kind && record.Result == result {
					edit(record)
				}
			}
		}
	}
}

func cloneHistory(original *history) *history {
	cloned, clones := &history{Log: slices.Clone(original.Log)}, map[*observer]*observer{}
	for _, source := range original.Observers {
		clone := *source
		clone.Parent, clone.StreamParent, clone.Records = clones[source.Parent], clones[source.StreamParent], slices.Clone(source.Records)
		for index := range clone.Records {
			record := &clone.Records[index]
			record.Events, record.EventIDs = slices.Clone(record.Events), slices.Clone(record.EventIDs)
		}
		clones[source] = cloned.addObserver(&clone)
	}
	return cloned
}
