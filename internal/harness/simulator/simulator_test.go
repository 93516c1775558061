package simulator

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/core/startup"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage"
	"github.com/wistera/lineal/internal/storage/kv"
)

func TestFixedSeeds(t *testing.T) {
	summary := RunSeeds(t.Context(), 1, 250, 1)
	for _, failure := range summary.Failures {
		t.Fatalf("seed %d: %v", failure.Seed, failure.Violations[0])
	}
	for _, fault := range slices.Concat(faults, membershipFaults) {
		require.Contains(t, summary.PathCounts, "fault: "+fault.name)
	}
	for _, path := range []string{
		"append: turn granted", "append: import", "device: event dropped", "device: event refused", "stream: rollback",
		"gateway: live session falls back to blocks", "replication: snapshot installed", "sequencer: eviction", "sequencer: late publication",
		"sequencer: replacement", "sequencer: restart with duplicate", "storage: sealed block read",
		"storage: evicted block read", "storage: lookup awaits the archive",
		"device: atomic commit confirmed", "device: atomic commit dropped", "device: atomic commit refused",
		"device: switch of connections", "device: connections overlap", "device: ping after a push",
		"device: snapshot installed", "device: snapshot holds a pending event",
		"startup: power loss during init", "startup: second init refused", "startup: foreign file refused",
		"device: event forbidden", "device: atomic commit forbidden", "gateway: forbidden replacement", "gateway: slow fan-out",
		"placement: node changes its set", "placement: group moves between sets", "gateway: paused session gets blocks",
		"gateway: backfill", "gateway: partial excerpt", "device: switch to the whole store", "device: pending event holds a key",
		"device: replacement outside the subscription", "revival: ended", "revival: old disk", "revival: read of another generation refused",
	} {
		require.Contains(t, summary.PathCounts, path)
	}
}

func TestSeedGivesIdenticalTrace(t *testing.T) {
	for seed := range uint64(8) {
		var first, second bytes.Buffer
		expected := Run(seed, &first)
		require.Equal(t, expected, Run(seed, &second), "seed %d", seed)
		require.Equal(t, expected, Run(seed, nil), "seed %d without a trace", seed)
		require.NotZero(t, first.Len())
		require.True(t, bytes.Equal(first.Bytes(), second.Bytes()), "seed %d has two different traces", seed)
	}
}

// A leader must report damage in its deduplication index without the scrubber's help.
func TestLeaderWithDamagedIndexIsRepaired(t *testing.T) {
	w := newWorld(1, nil)
	w.scenario.nodeCount, w.scenario.replicaCount, w.scenario.deviceCount = 3, 3, 0
	w.scenario.storage = storage.Options{IndexFlushEventCount: 1, ActivePeriod: time.Millisecond, CheckpointInterval: time.Millisecond}
	w.setUp()
	w.runFor(2 * time.Second)
	store, event := w.stores[0], eventlog.NewRecord(&eventlog.Event{ClientID: "client", ID: "retried", Type: typeNote, Data: []byte("1")})
	push := func() (status sequencer.AppendStatus) {
		status = sequencer.AppendUnavailable
		w.nodes[0].submit(peerwire.NewAppendRequest(store.id, sequencer.AppendRequest{Records: event.Bytes}), func(response *peerwire.Response, err error) {
			if err == nil {
				status = response.GetAppendResult().Decode().Status
			}
		})
		w.runFor(5 * time.Second)
		return status
	}
	require.Equal(t, sequencer.AppendCommitted, push())

	leader := w.findLeader(store)
	keys, values := w.listValues(leader)
	rootSuffix := binary.BigEndian.AppendUint64([]byte("i"+store.id+"\x00"), 1) // of the ID trie
	index := slices.IndexFunc(keys, func(key []byte) bool { return bytes.HasSuffix(key, rootSuffix) })
	w.damageValue(leader, keys[index], values[index])
	require.Equal(t, sequencer.AppendUnavailable, push())
	require.Equal(t, sequencer.AppendDuplicate, push())
}

// A scrub takes a checkpoint, which overwrites a damaged head from memory without a sync.
func TestDamageUnderAnUnsyncedWriteCountsAsALoss(t *testing.T) {
	w := newWorld(1, nil)
	w.scenario.nodeCount, w.scenario.replicaCount, w.scenario.deviceCount = 3, 3, 0
	w.scenario.storage, w.scenario.replication = storage.Options{CheckpointInterval: time.Hour}, replication.Tuning{}
	w.setUp()
	w.runFor(2 * time.Second)
	store, damaged, other := w.stores[0], w.nodes[0], w.nodes[1]
	push := func(eventID string, baseSeq uint64) {
		event := eventlog.NewRecord(&eventlog.Event{ClientID: "client", ID: eventID, Type: typeNote, Data: []byte("1")})
		damaged.submit(peerwire.NewAppendRequest(store.id, sequencer.AppendRequest{Records: event.Bytes, BaseSeq: baseSeq}), func(response *peerwire.Response, err error) {
			require.NoError(t, err)
			require.Equal(t, sequencer.AppendCommitted, response.GetAppendResult().Decode().Status)
		})
		w.runFor(2 * time.Second)
	}
	push("p.1", 0)
	require.NoError(t, damaged.db.Sync())
	push("p.2", 1)
	keys, values := w.listValues(damaged)
	index := slices.IndexFunc(keys, func(key []byte) bool { return bytes.HasSuffix(key, []byte("h"+store.id+"\x00")) })
	w.damageValue(damaged, keys[index], values[index])

	require.Empty(t, damaged.findUnsettledGroup())
	require.False(t, w.mayLoseData(other))

	damaged.stop()
	damaged.engine = damaged.engine.Crash(0)
	require.False(t, w.mayLoseData(other))
	damaged.start()
	require.True(t, damaged.hasLostData, "the damage is visible again after a power loss")
	w.runFor(5 * time.Second)
	require.True(t, w.mayLoseData(other))
}

func TestLossOfAVoterOutsideTheMapCountsWithoutALeader(t *testing.T) {
	w := newWorld(1, nil)
	w.scenario.nodeCount, w.scenario.replicaCount, w.scenario.deviceCount = 3, 3, 0
	w.setUp()
	w.runFor(5 * time.Second)
	// As after a cancelled move, the map lacks a voter.
	var err error
	w.newestMap, err = placement.NewInitialMap(w.nodes[0].settings.InitialNodes[:2], w.scenario.partitionCount, 2)
	require.NoError(t, err)

	require.True(t, w.loseDisk(w.nodes[2], kv.NewMemory()))
	w.cutAllPower()
	require.False(t, w.mayLoseData(w.nodes[0]))
}

func TestDestinationThatLostItsDiskDuringAMoveReportsTheReplica(t *testing.T) {
	w := newWorld(1, nil)
	w.scenario.nodeCount, w.scenario.replicaCount, w.scenario.partitionCount, w.scenario.deviceCount = 3, 3, 1, 0
	w.setUp()
	require.True(t, w.joinNode())
	w.requestChange(placement.ActionDrain, w.nodes[0], func(result placement.Result) bool { return result.Err == nil })
	destination := w.nodes[3]
	for !w.newestMap.IsMovingTo(0, destination.id) {
		require.Less(t, w.now, time.Minute)
		w.step()
	}
	destination.stop()
	db, err := storage.Open(kv.NewMemory(), w.scenario.storage)
	require.NoError(t, err)
	require.NoError(t, destination.run(db, startup.Member{Self: placement.Node{ID: destination.id}, Placement: w.newestMap}))
	require.Contains(t, destination.state.DescribeReplicas().Groups, replication.GroupStatus{Group: 0, State: replication.StateCatchingUp})
}

func TestHandoverDoesNotDelayAnIsolatedLeadersReportOfStaleness(t *testing.T) {
	w := newWorld(1, nil)
	w.scenario.nodeCount, w.scenario.replicaCount, w.scenario.deviceCount = 3, 3, 0
	w.setUp()
	w.runFor(2 * time.Second)
	store := w.stores[0]
	leader := w.findLeader(store)
	subscribed := leader.acquireFeed(store)
	w.runFor(time.Second)
	w.isolateNode(leader, time.Minute)
	event := eventlog.NewRecord(&eventlog.Event{ClientID: "client", ID: "uncommitted", Type: typeNote, Data: []byte("1")})
	leader.submit(peerwire.NewAppendRequest(store.id, sequencer.AppendRequest{Records: event.Bytes}), func(*peerwire.Response, error) {})
	w.runFor(400 * time.Millisecond)
	// Only a node that must not lead starts a handover to a peer whose acknowledgements are this late.
	leader.state.Host.SetAvoidLeadership(true)
	require.NoError(t, leader.state.Host.TransferLeadership(store.partition, 0))
	leader.state.Host.SetAvoidLeadership(false)
	require.False(t, subscribed.input.IsStale)
	w.runFor(2500 * time.Millisecond)
	require.True(t, subscribed.input.IsStale)
}

func BenchmarkSeed(b *testing.B) {
	for seed := uint64(0); b.Loop(); seed++ {
		Run(seed, nil)
	}
}
