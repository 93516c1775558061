package health

import (
	"fmt"
	"time"
)

// State is a node's judgment of itself. Probes carry its values.
type State string

// The states of a node.
const (
	Healthy State = "healthy"
	// Slow is much slower than its peers and gives up its leaderships. It keeps its
	// devices, because the others lack capacity, or the delay is too short for the cost of moving so many.
	Slow State = "slow"
	// Evicted is much slower than its peers, and gives up its leaderships and devices.
	Evicted State = "evicted"
	// Probation was Evicted and is no longer slow, which may only be for lack of work.
	Probation State = "probation"
	// CutOff has no contact with most of its neighbors, and gives up its devices.
	CutOff State = "cut_off"
)

// States lists every State.
var States = []State{Healthy, Slow, Evicted, Probation, CutOff}

// ShedsDevices reports whether devices should use other nodes.
func (s State) ShedsDevices() bool { return s == Evicted || s == Probation || s == CutOff }

// Resource is something that can make a node slow. Probes carry its values.
type Resource int

// The resources. Slow processors also prolong the other measurements, so they come first.
const (
	Processor Resource = iota
	Disk
	Network
	// DiskRead is apart from Disk, the synced writes, because only stores outside the memory wait for it.
	DiskRead
	resourceCount
)

func (r Resource) String() string { return [...]string{"processor", "disk", "network", "read"}[r] }

// IsDisk reports whether r is the disk's writes or its reads.
func (r Resource) IsDisk() bool { return r == Disk || r == DiskRead }

// Detour is the route to a node whose direct link is cut.
type Detour struct {
	To  uint64 `json:"to"`
	Via uint64 `json:"via"`
}

// Verdict is what a node should do, and why.
type Verdict struct {
	State State
	// AvoidsLeadership is also set in the state Healthy while the disk is stalled or the network has a queue.
	AvoidsLeadership bool
	// Finding is the latest evidence, if AvoidsLeadership is set.
	Finding Finding
	// Delays holds the current measurements, by Resource.
	Delays [resourceCount]time.Duration
	// SilentPeers lists the neighbors with which there is no contact in both directions, by any route.
	SilentPeers []uint64
	// DegradedPeers lists the other neighbors that have judged themselves slow or cut off.
	DegradedPeers []uint64
	// UnreachablePeers lists the nodes that send nothing and answer no probe through a third node either.
	UnreachablePeers []uint64
	Detours          []Detour
	// TimeoutExtension is added to every timeout between nodes. It is 0 unless several links are slow,
	// when elections, detours and new subscriptions would only add to the overload.
	TimeoutExtension time.Duration
	// SurplusDeviceCount is the number of devices that should gradually leave, for a peer that has recovered.
	SurplusDeviceCount int
	// EvictionCount counts the times that the node began to shed its devices.
	EvictionCount uint64
}

// Finding is a measurement in which a node is an outlier.
type Finding struct {
	Resource         Resource
	Delay, PeerDelay time.Duration
}

// RefusesRequests reports whether the node is evicted, and its links are so slow that most requests
// to a leader would time out. A quick refusal lets the client use another node.
func (v *Verdict) RefusesRequests() bool {
	return v.State == Evicted && v.Finding.Resource == Network && v.Finding.Delay >= stallTimeout
}

// Describe returns a predicate for the subject "the node", or "" if it has no problem.
func (v *Verdict) Describe() string {
	finding := fmt.Sprintf("a %v delay of %v, against %v on its peers",
		v.Finding.Resource, v.Finding.Delay.Round(time.Millisecond), v.Finding.PeerDelay.Round(100*time.Microsecond))
	switch {
	case v.State == CutOff:
		return fmt.Sprintf("is cut off from the nodes %v, and moves its devices away", v.SilentPeers)
	case v.State == Evicted:
		return "has " + finding + ", and moves its leaderships and devices away"
	case v.State == Probation:
		return "had " + finding + ", and takes no leaderships or devices until its probation ends"
	case v.State == Slow:
		return "has " + finding + ", and moves its leaderships away, but keeps its devices because the other nodes lack the capacity for them"
	case v.AvoidsLeadership:
		return "has " + finding + ", and moves its leaderships away"
	}
	return ""
}
