package rendezvous

import (
	"cmp"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/harness/report"
)

const (
	// StatusInterval is the time between two statuses of a machine.
	StatusInterval = 10 * time.Second
	// A machine without a status for silenceTimeout counts as lost.
	silenceTimeout = 6 * StatusInterval
)

// Phase is a generator's step. They follow each other in this order.
type Phase int

// Preloaded and Connected are the barriers. A generator that fails goes straight to Finished.
const (
	Preloading Phase = iota
	Preloaded
	Connecting
	Connected
	Running
	ReadingLogs
	Checking
	Finished
)

func (p Phase) String() string {
	return [...]string{"preloading", "preloaded", "connecting", "connected", "running", "reading the logs", "checking", "finished"}[p]
}

// Plan holds what all generators of a run must have in common.
type Plan struct {
	// Parameters holds the flags, by name.
	Parameters map[string]string
	// NodeIDs holds the node behind each URL, and Replicas the sorted node IDs of each partition.
	NodeIDs                                []uint64
	Replicas                               [][]uint64
	GeneratorCount, StoreCount, FaultCount int
	Warmup, Duration                       time.Duration
	// OperatorFaults lists the faults that no node's supervisor injects.
	OperatorFaults []report.Fault
}

// Claim proposes a value for a key.
type Claim struct{ Key, Value string }

// Release opens the barrier of Phase at Time, although the generators of LateIndexes have not reached it.
type Release struct {
	Phase       Phase
	Time        time.Time
	LateIndexes []int
}

// The actions of incidents that no workload asks for.
const (
	// Exit means that a node has exited by itself.
	Exit = "exit"
	// Outage means that a node's supervisor was down too, as after a power loss.
	Outage = "outage"
)

// Incident is a time in which a node did not run.
type Incident struct {
	NodeIndex  int
	Action     string
	Start, End time.Time
}

// GeneratorStatus is the progress of one generator.
type GeneratorStatus struct {
	Index int
	// Attempt counts the earlier starts of the generator.
	Attempt int `json:",omitempty"`
	Phase   Phase
	Percent int64 `json:",omitempty"`
	// The figures up to ExcessP99Ms, which is by group, cover the latest seconds of the load.
	DeviceCount, LiveCount, PendingCount, DelayedDialCount int64              `json:",omitempty"`
	CPUCores, LagMs                                        float64            `json:",omitempty"`
	ExcessP99Ms                                            map[string]float64 `json:",omitempty"`
	// A finished generator has either a PassedStoreCount or a Failure, unless it has no stores.
	PassedStoreCount int    `json:",omitempty"`
	Failure          string `json:",omitempty"`
}

// Usage holds mean numbers of cores: those of a node, and the busy and the stolen ones of its machine.
type Usage struct{ Node, Busy, Stolen float64 }

func (u *Usage) add(other Usage, weight float64) {
	*u = Usage{u.Node + weight*other.Node, u.Busy + weight*other.Busy, u.Stolen + weight*other.Stolen}
}

// NodeStatus describes one node since its previous status.
type NodeStatus struct {
	Index, ConnectionCount int
	Usage                  Usage
}

type generatorState struct {
	GeneratorStatus
	lastSeen time.Duration
}

type nodeState struct {
	NodeStatus
	lastSeen time.Duration
	// measuredSum is over measuredCount statuses of the measured interval.
	measuredSum   Usage
	measuredCount int
}

// State is the reduction of the log. Of several plans, claims of a key or releases of a phase, it has the first.
type State struct {
	Plan      *Plan
	Claims    map[string]string
	Releases  map[Phase]Release
	Incidents []Incident

	generators map[int]*generatorState
	nodes      map[int]*nodeState
	// elapsed is the time since the plan. It omits the store's own outages, in which every machine would seem lost.
	elapsed  time.Duration
	lastTime time.Time
	// barrierTime is the commit time of the plan or of the latest release.
	barrierTime time.Time
}

func newState() State {
	return State{Claims: map[string]string{}, Releases: map[Phase]Release{}, generators: map[int]*generatorState{}, nodes: map[int]*nodeState{}}
}

// GetStartTime returns time 0 of the load, or the zero time before the generators have agreed on it.
func (s *State) GetStartTime() time.Time { return s.Releases[Connected].Time }

func (s *State) apply(message *Message, commitTime time.Time) {
	if s.Plan != nil {
		s.elapsed += min(commitTime.Sub(s.lastTime), StatusInterval)
	}
	s.lastTime = commitTime
	switch {
	case message.Plan != nil && s.Plan == nil:
		s.Plan, s.barrierTime = message.Plan, commitTime
	case message.Claim != nil:
		if _, isFound := s.Claims[message.Claim.Key]; !isFound {
			s.Claims[message.Claim.Key] = message.Claim.Value
		}
	case message.Release != nil:
		if _, isFound := s.Releases[message.Release.Phase]; !isFound {
			s.Releases[message.Release.Phase], s.barrierTime = *message.Release, commitTime
		}
	case message.Incident != nil:
		s.Incidents = append(s.Incidents, *message.Incident)
	case message.Generator != nil:
		// A status whose request was abandoned may commit after a later one.
		if previous := s.generators[message.Generator.Index]; previous == nil ||
			cmp.Or(message.Generator.Attempt-previous.Attempt, int(message.Generator.Phase-previous.Phase)) >= 0 {
			s.generators[message.Generator.Index] = &generatorState{*message.Generator, s.elapsed}
		}
	case message.Node != nil:
		s.applyNodeStatus(message.Node, commitTime)
	}
}

func (s *State) applyNodeStatus(status *NodeStatus, commitTime time.Time) {
	if s.nodes[status.Index] == nil {
		s.nodes[status.Index] = new(nodeState)
	}
	node := s.nodes[status.Index]
	node.NodeStatus, node.lastSeen = *status, s.elapsed
	if at := commitTime.Sub(s.GetStartTime()); s.Plan != nil && at-StatusInterval >= s.Plan.Warmup && at <= s.Plan.Duration {
		node.measuredSum.add(status.Usage, 1)
		node.measuredCount++
	}
}

// GetAttempt returns the attempt for a generator that starts now. It is a new one only if the last has failed or is lost.
func (s *State) GetAttempt(index int) int {
	generator := s.generators[index]
	switch {
	case generator == nil:
		return 0
	case generator.Failure != "" || (generator.Phase < Finished && s.elapsed-generator.lastSeen > silenceTimeout):
		return generator.Attempt + 1
	}
	return generator.Attempt
}

// listBehind returns the generators that have not reached phase, and those of them that are lost.
func (s *State) listBehind(phase Phase) (indexes, lostIndexes []int) {
	for index := range s.Plan.GeneratorCount {
		var generator generatorState
		if s.generators[index] != nil {
			generator = *s.generators[index]
		}
		if generator.Phase < phase {
			if indexes = append(indexes, index); s.elapsed-generator.lastSeen > silenceTimeout {
				lostIndexes = append(lostIndexes, index)
			}
		}
	}
	return indexes, lostIndexes
}

// proposeRelease does not wait again for a generator that missed the previous barrier.
func (s *State) proposeRelease(phase Phase, timeout time.Duration) (release Release, isDue bool) {
	indexes, lostIndexes := s.listBehind(phase)
	isAwaited := func(index int) bool {
		generator := s.generators[index]
		isStillLate := slices.Contains(s.Releases[Preloaded].LateIndexes, index) && (generator == nil || generator.Phase < Preloaded)
		return !isStillLate && !slices.Contains(lostIndexes, index)
	}
	return Release{Phase: phase, LateIndexes: indexes}, !slices.ContainsFunc(indexes, isAwaited) || s.lastTime.Sub(s.barrierTime) >= timeout
}

// HasEnded reports whether every generator has finished or is lost.
func (s *State) HasEnded() bool {
	if s.Plan == nil {
		return false
	}
	indexes, lostIndexes := s.listBehind(Finished)
	return len(indexes) == len(lostIndexes)
}

// ListFaults returns the incidents that overlap the load, by their start.
func (s *State) ListFaults() (faults []report.Fault) {
	for _, incident := range slices.SortedFunc(slices.Values(s.Incidents), func(a, b Incident) int { return a.Start.Compare(b.Start) }) {
		if start, end := incident.Start.Sub(s.GetStartTime()), incident.End.Sub(s.GetStartTime()); end > 0 && start < s.Plan.Duration {
			faults = append(faults, report.Fault{
				AtS: start.Seconds(), ForS: (end - start).Seconds(), Action: incident.Action, Nodes: []int{incident.NodeIndex}, IsExternal: true,
			})
		}
	}
	return faults
}
