package startup_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/startup"
	"github.com/wistera/lineal/internal/storage"
	"github.com/wistera/lineal/internal/storage/kv"
)

// machine has a disk, and a process that never gets as far as an engine. member is zero while that waits.
type machine struct {
	settings startup.Settings
	disk     *kv.Memory
	record   *startup.PeerRecord
	db       *storage.DB
	starter  *startup.Starter
	member   startup.Member
}

// fixture delivers requests as function calls. interleave runs before and after each, and may lose it or its response.
type fixture struct {
	t          *testing.T
	random     *rand.ChaCha8
	machines   []*machine
	interleave func() (isLost bool)
}

func newFixture(t *testing.T, nodeCount int) *fixture {
	f := &fixture{t: t, random: rand.NewChaCha8([32]byte{}), interleave: func() bool { return false }}
	var nodes []placement.Node
	for index := range nodeCount {
		nodes = append(nodes, placement.Node{ID: uint64(index + 1), PeerAddress: fmt.Sprint("node", index+1)})
	}
	for _, self := range nodes {
		added := &machine{settings: startup.Settings{Self: self, InitialNodes: nodes, PartitionCount: 2}, disk: kv.NewMemory()}
		f.machines = append(f.machines, added)
		f.restart(added)
	}
	return f
}

// restart cuts the power. The earlier process keeps its own copy of the disk.
func (f *fixture) restart(m *machine) {
	var err error
	m.disk.FailWrites(errors.New("the process has ended"))
	m.disk, m.member = m.disk.Crash(0), startup.Member{}
	m.db, err = storage.Open(m.disk, storage.Options{})
	require.NoError(f.t, err)
	stored, err := startup.Load(m.db)
	require.NoError(f.t, err)
	m.starter, err = startup.NewStarter(startup.Environment{
		Settings: m.settings, PeerRecord: m.record, Random: f.random, ListCallers: func(uint64) []string { return nil },
		DeletePeerFile: func() error { m.record = nil; return nil },
		Send: func(request startup.Request, addresses ...string) (responses []startup.Response) {
			for _, address := range addresses {
				responses = append(responses, f.send(request, address))
			}
			return responses
		},
	}, m.db, stored)
	require.NoError(f.t, err)
}

func (f *fixture) send(request startup.Request, address string) (response startup.Response) {
	unreachable := startup.Response{Error: &startup.Error{Code: startup.CodeUnreachable}}
	if f.interleave() {
		return unreachable
	}
	m := f.machines[slices.IndexFunc(f.machines, func(m *machine) bool { return m.settings.Self.PeerAddress == address })]
	process := m.starter
	if m.member.Placement != nil {
		response, _ = startup.AnswerAsMember(request, m.member.Self, m.member.Placement, false)
	} else {
		response = process.Answer(request)
	}
	if f.interleave() || process != m.starter {
		return unreachable
	}
	return response
}

func (f *fixture) tryStart(m *machine) error {
	process := m.starter
	member, err := process.TryStart()
	if err == nil && process == m.starter {
		m.member = member
	}
	return err
}

func (f *fixture) runInit(address, requestID string) startup.Response {
	return f.send(startup.Request{Kind: startup.KindInit, Init: startup.InitRequest{RequestID: requestID}}, address)
}

func (f *fixture) countReplicas(m *machine) int {
	groups, err := m.db.LoadGroups()
	require.NoError(f.t, err)
	return len(groups)
}

func TestOneOfSeveralInitsSucceedsUnderCrashesAndLostMessages(t *testing.T) {
	for seed := range uint64(500) {
		f, random := newFixture(t, 3), rand.New(rand.NewPCG(seed, 0))
		clusterIDs, stepCount := map[string]string{}, 0
		runInit := func(m *machine, requestID string) {
			if response := f.runInit(m.settings.Self.PeerAddress, requestID); response.Error == nil {
				clusterIDs[requestID] = response.Identity.ClusterID
			}
		}
		takeStep := func() {
			switch m := f.machines[random.IntN(3)]; random.IntN(4) {
			case 0:
				f.restart(m)
			case 1:
				_ = f.tryStart(m) // The process may have ended meanwhile.
			default:
				runInit(m, fmt.Sprint(random.IntN(2)))
			}
		}
		f.interleave = func() bool {
			if stepCount++; stepCount < 200 && random.IntN(8) == 0 {
				takeStep()
			}
			return random.IntN(30) == 0
		}
		for range 1 + random.IntN(8) {
			takeStep()
		}

		f.interleave = func() bool { return false }
		runInit(f.machines[1], "0")
		runInit(f.machines[2], "1")
		require.Len(t, clusterIDs, 1, "seed %d", seed)
		for _, m := range f.machines {
			require.NoError(t, f.tryStart(m), "seed %d", seed)
			require.Equal(t, clusterIDs["0"]+clusterIDs["1"], m.member.Placement.ClusterID, "seed %d", seed)
			require.Equal(t, 3, f.countReplicas(m), "seed %d", seed)
		}
	}
}

func TestDirectoryThatInitHasNotPreparedGetsNoReplica(t *testing.T) {
	f := newFixture(t, 3)
	require.Nil(t, f.runInit("node1", "").Error)
	wiped, restored := f.machines[1], f.machines[2]
	preparedCopy := restored.disk.Clone()
	require.NoError(t, errors.Join(f.tryStart(f.machines[0]), f.tryStart(restored)))
	wiped.disk = kv.NewMemory()
	restored.disk, restored.record = preparedCopy, startup.UpdatePeerRecord(nil, restored.member.Placement, 3)
	for _, m := range []*machine{wiped, restored} {
		f.restart(m)
		require.NoError(t, f.tryStart(m))
		require.Zero(t, f.countReplicas(m))
		require.EqualValues(t, 1, m.member.Self.DiskEpoch)
	}
}

// The coordinator answers as a member, loses its disk, and creates a second cluster before its answer is used.
func TestNodeIgnoresAnAnswerFromBeforeALaterInit(t *testing.T) {
	f := newFixture(t, 3)
	require.Nil(t, f.runInit("node1", "first").Error)
	coordinator, waiting := f.machines[0], f.machines[1]
	clusterID, callCount := "", 0
	f.interleave = func() bool {
		if callCount++; callCount == 3 { // Before the question to node 3.
			coordinator.disk = kv.NewMemory()
			f.restart(coordinator)
			clusterID = f.runInit("node1", "second").Identity.ClusterID
		}
		return false
	}
	require.True(t, startup.HasCode(f.tryStart(waiting), startup.CodeWaiting))
	require.NoError(t, f.tryStart(waiting))
	require.Equal(t, clusterID, waiting.member.Placement.ClusterID)
	require.Equal(t, 3, f.countReplicas(waiting))
}

func TestInitNamesWhatItNeeds(t *testing.T) {
	for expected, change := range map[string]func(*fixture){
		"node 3 has --partition-count 4": func(f *fixture) { f.machines[2].settings.PartitionCount = 4 },
		"the node there has the ID 2":    func(f *fixture) { f.machines[2].settings.Self.ID = 2 },
		"node 3 has no --peers":          func(f *fixture) { f.machines[2].settings.InitialNodes = nil },
		"runs with --cluster-id":         func(f *fixture) { f.machines[0].settings.ClusterID = "a" },
		"1, 3 or 5 replicas": func(f *fixture) {
			for _, m := range f.machines {
				m.settings.ReplicaCount = 2
			}
		},
		"node 3 already belongs to cluster a": func(f *fixture) {
			require.NoError(t, f.machines[2].db.WriteIdentity(storage.Identity{ClusterID: "a", NodeID: 3}))
		},
	} {
		f := newFixture(t, 3)
		change(f)
		for _, m := range f.machines {
			f.restart(m)
		}
		require.ErrorContains(t, f.runInit("node2", "").Error, expected)
		require.True(t, startup.HasCode(f.tryStart(f.machines[0]), startup.CodeWaiting), expected)
	}
}

func TestJoinKeepsTheMapVersionOfThePeerFile(t *testing.T) {
	f := newFixture(t, 3)
	clusterID := f.runInit("node1", "").Identity.ClusterID
	require.NoError(t, f.tryStart(f.machines[0]))
	wiped := f.machines[1]
	wiped.disk, wiped.record = kv.NewMemory(), &startup.PeerRecord{ClusterID: clusterID, NodeID: 2, MapVersion: 9}
	f.restart(wiped)
	require.NoError(t, f.tryStart(wiped))
	require.EqualValues(t, 9, wiped.member.MinMapVersion)
	require.Nil(t, startup.UpdatePeerRecord(wiped.record, wiped.member.Placement, 2), "an older map must not replace the record")
}

func TestEmptyDirectoryJoinsOnlyTheClusterOfItsClusterID(t *testing.T) {
	f := newFixture(t, 3)
	clusterID := f.runInit("node1", "").Identity.ClusterID
	for _, m := range f.machines {
		require.NoError(t, f.tryStart(m))
	}
	wiped := f.machines[1]
	wiped.disk = kv.NewMemory()
	for _, otherID := range []string{"other", clusterID[1:]} {
		wiped.settings.ClusterID = otherID
		f.restart(wiped)
		err := f.tryStart(wiped)
		require.True(t, startup.HasCode(err, startup.CodeWaiting), "the start gives %v", err)
		require.ErrorContains(t, err, "node1 is in cluster "+clusterID)
	}
	wiped.settings.ClusterID = clusterID
	f.restart(wiped)
	require.NoError(t, f.tryStart(wiped))
	require.Equal(t, clusterID, wiped.member.Placement.ClusterID)
}

func TestSingleNodeCreatesANewClusterOnEachEmptyDirectory(t *testing.T) {
	f := newFixture(t, 1)
	m, clusterIDs := f.machines[0], map[string]bool{}
	m.settings.InitialNodes = nil
	for _, isWiped := range []bool{true, false, true} {
		if isWiped {
			m.disk = kv.NewMemory()
		}
		f.restart(m)
		require.NoError(t, f.tryStart(m))
		require.Len(t, m.member.Placement.ClusterID, 32)
		clusterIDs[m.member.Placement.ClusterID] = true
	}
	require.Len(t, clusterIDs, 2)
}

func TestInitialReplicasAreSpreadOverTheZonesThatTheNodesState(t *testing.T) {
	f := newFixture(t, 9)
	for index, m := range f.machines {
		m.settings.Self.FailureDomain, m.settings.PartitionCount = fmt.Sprint("zone-", index/3), 64
		f.restart(m)
	}
	require.Nil(t, f.runInit("node5", "request").Error)
	require.NoError(t, f.tryStart(f.machines[0]))
	initial := f.machines[0].member.Placement
	for partition := range uint64(initial.PartitionCount()) {
		zones := map[uint64]bool{}
		for _, nodeID := range initial.Replicas(partition) {
			zones[(nodeID-1)/3] = true
		}
		require.Len(t, zones, 3, "partition %d", partition)
	}
}
