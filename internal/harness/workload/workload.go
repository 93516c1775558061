// Package workload parses the format of workloads/README.md and generates its
// devices, arrivals and payloads.
//
// Everything generated is a pure function of the workload and of indexes, so any
// process can generate any part in any order. The package reads no clock, and only
// Load does I/O. A Generator and its Stores are safe for concurrent use.
package workload

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// FormatVersion is the version of the format that Parse accepts.
const FormatVersion = 1

// Workload is a parsed workload file.
type Workload struct {
	Name                           string
	Seed                           int64
	Duration, Warmup, DrainTimeout time.Duration
	ServerCount, ReplicaCount      int
	// EventTypes and Networks are sorted by name.
	EventTypes []*EventType
	Networks   []*Network
	Groups     []*Group
	Faults     []Fault
}

// Group is a set of similar stores.
type Group struct {
	Name                                           string
	StoreCount, DeviceCount, WriterCount, JobCount int
	// EventRate is the mean number of events per second and store.
	EventRate                      float64
	StoreSkew, DeviceSkew, JobSkew float64
	Bursts                         []Burst
	EventMix                       []Weighted[*EventType]
	NetworkMix                     []Weighted[*Network]
	PreloadEvents                  Distribution
	OfflineRules                   []OfflineRule
	ReaderRules                    []ReaderRule
	// The last FilteredDeviceCount devices each follow one of JobStride jobs.
	FilteredDeviceCount, JobStride int
}

// Weighted is one entry of a weighted choice.
type Weighted[T any] struct {
	Value  T
	Weight float64
}

// Burst multiplies the event rate by Factor during [Start, End).
type Burst struct {
	Start, End time.Duration
	Factor     float64
}

// ConflictPolicy says what becomes of a conditional event with a stale revision.
type ConflictPolicy string

// The values of on_conflict.
const (
	Unconditional ConflictPolicy = ""
	Drop          ConflictPolicy = "drop"
	Rewrite       ConflictPolicy = "rewrite"
	Retry         ConflictPolicy = "retry"
)

// RejectedSuffix is appended to the type of a rewritten event.
const RejectedSuffix = "_rejected"

// EventType describes the payloads of one type.
type EventType struct {
	Name       string
	OnConflict ConflictPolicy
	// fields is sorted by name and includes the fields that every payload has.
	fields []field
}

// IsConditional reports whether events of t carry an expected_revision.
func (t *EventType) IsConditional() bool { return t.OnConflict != Unconditional }

// Network holds the parameters of a class of links.
type Network struct {
	Name string
	// Index is the position in Workload.Networks.
	Index                          int
	RoundTripMs, StallMs, OutageMs Distribution
	DownMbitRate, UpMbitRate       float64
	StallsPerMinute                float64
	DisconnectsPerHour             float64
	SilentShare                    float64
}

// OfflineRule takes a range of devices offline.
type OfflineRule struct {
	FirstDevice, DeviceCount int
	// StartsOffline is true if from_s is null. From is then 0.
	StartsOffline                              bool
	From                                       time.Duration
	UntilSeconds, BacklogEvents, PendingEvents Distribution
}

// ReaderRule describes similar readers.
type ReaderRule struct {
	ReaderCount int
	// FirstDevice is meaningful only if Network is nil.
	FirstDevice            int
	Network                *Network
	IncludesPending        bool
	BacklogCount, PageSize int
	// EventRate limits the events consumed per second; 0 is unlimited.
	EventRate float64
}

// Action is the kind of a fault.
type Action string

// The fault actions.
const (
	Kill              Action = "kill"
	Pause             Action = "pause"
	PowerLoss         Action = "power_loss"
	Partition         Action = "partition"
	PartitionOutbound Action = "partition_outbound"
	WipeDisk          Action = "wipe_disk"
	RestoreDisk       Action = "restore_disk"
	Isolate           Action = "isolate"
	Delay             Action = "delay"
	LimitBandwidth    Action = "limit_bandwidth"
	LimitCPU          Action = "limit_cpu"
	SlowDisk          Action = "slow_disk"
)

// Role selects the nodes that a fault affects.
type Role string

// The roles of a fault's targets.
const (
	Leader         Role = "leader"
	FirstFollower  Role = "follower_1"
	SecondFollower Role = "follower_2"
	MostConnected  Role = "most_connected"
	AllNodes       Role = "all"
)

// Fault is a server fault during [Start, End).
type Fault struct {
	Start, End, ResolveTime time.Duration
	Action                  Action
	Targets                 []Role
	// GroupIndex selects the group whose store 0 defines the roles.
	GroupIndex int
	// Each action has at most one of these parameters.
	Delay              time.Duration
	MbitRate, CPUShare float64
}

// Scale applies the run parameter scale to the store counts and the server count.
func (w *Workload) Scale(scale float64) error {
	if !(scale > 0) || math.IsInf(scale, 0) {
		return fmt.Errorf("scale is %v, expected a positive number", scale)
	}
	for _, group := range w.Groups {
		storeCount := math.Floor(float64(float64(group.StoreCount)*scale) + 0.5)
		if storeCount > maxCount {
			return fmt.Errorf("scale %v gives group %q %.0f stores, maximum %d", scale, group.Name, storeCount, maxCount)
		}
		group.StoreCount = max(1, int(storeCount))
	}
	w.ServerCount = max(w.ReplicaCount, int(math.Ceil(float64(w.ServerCount)*scale)))
	return nil
}

// FindNetwork returns the network called name, or nil.
func (w *Workload) FindNetwork(name string) *Network {
	index := slices.IndexFunc(w.Networks, func(network *Network) bool { return network.Name == name })
	if index < 0 {
		return nil
	}
	return w.Networks[index]
}

// ToDuration converts seconds, rounding down to nanoseconds. It saturates at about
// 73 years, so that the sum of two results does not overflow.
func ToDuration(seconds float64) time.Duration {
	return time.Duration(math.Floor(min(seconds*1e9, 1<<61)))
}
