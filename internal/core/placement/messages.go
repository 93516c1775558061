package placement

import "time"

// message travels in a Host's control messages, which may be lost. Every sender repeats what matters.
type message struct {
	FormatVersion int          `json:"format_version"`
	Report        *report      `json:"report,omitempty"`
	Instruction   *instruction `json:"instruction,omitempty"`
	Request       *Request     `json:"request,omitempty"`
	Response      *response    `json:"response,omitempty"`
	RequestID     uint64       `json:"request_id,omitempty"`
}

// report is a node's periodic message to the controller, and its sign of life.
type report struct {
	MapVersion uint64 `json:"map_version"`
	// Node is set if the node's own settings differ from the map.
	Node *Node `json:"node,omitempty"`
	// IsUnanswered is the negation of Manager.HasControllerContact. Such a report is no sign of life.
	IsUnanswered bool `json:"is_unanswered,omitempty"`
	// Uptime is the time since the node's start, or since a long stall of its disk.
	Uptime time.Duration `json:"uptime,omitempty"`
	// IsAvailable means that the node can take replicas and leaderships.
	IsAvailable bool `json:"is_available,omitempty"`
	// IsOnProbation means that it is unavailable only because it was recently slow.
	IsOnProbation bool          `json:"is_on_probation,omitempty"`
	LedGroups     []groupReport `json:"led_groups,omitempty"`
	// Capacity is that of Usage.
	Capacity uint64       `json:"capacity,omitempty"`
	Prefixes prefixReport `json:"prefixes,omitzero"`
	// Silences repeats the last instruction.Silences, which a controller forgets when its node restarts.
	Silences map[uint64]time.Duration `json:"silences,omitempty"`
}

type groupReport struct {
	Group uint64 `json:"g"`
	// Load is the group's write load since the last report; see measureLoad.
	Load uint64 `json:"l,omitempty"`
	// DiskSize is that of the leader's GroupUsage.
	DiskSize uint64 `json:"s,omitempty"`
	// HasArrived means that the group's move in the reporter's map has finished.
	HasArrived bool `json:"a,omitempty"`
	// IsDegraded means that a replica lags, or that the membership differs from the map.
	IsDegraded bool `json:"d,omitempty"`
	// Transferees lists the voters that do not lag, if IsDegraded.
	Transferees []uint64 `json:"t,omitempty"`
	// NeededNodes lists the nodes that must not be removed: both of two voters, or those that are yet to be excluded.
	NeededNodes []uint64 `json:"x,omitempty"`
	// IncomingNodes lists the members and destinations that are not settled replicas in the reporter's map.
	IncomingNodes []uint64 `json:"i,omitempty"`
	// AwaitedNodes lists the replicas without a vote, if one of them must regain it before a surplus voter can leave.
	AwaitedNodes []uint64 `json:"w,omitempty"`
	// Reset is set while the reporter's map is from before the group's latest reset.
	Reset *resetReport `json:"r,omitempty"`
}

type resetReport struct {
	EpochStart uint64   `json:"epoch_start"`
	Replicas   []uint64 `json:"replicas"`
}

// instruction answers a report, or passes on a change at once.
type instruction struct {
	// Controller is the node that the sender believes to lead the metadata group, or 0.
	Controller uint64 `json:"controller,omitempty"`
	// MapVersion is the version of the sender's map.
	MapVersion uint64     `json:"map_version"`
	Delta      *delta     `json:"delta,omitempty"`
	Transfers  []transfer `json:"transfers,omitempty"`
	// FullPrefixSizes holds the sizes of the prefixes that have reached their quota.
	FullPrefixSizes map[string]uint64 `json:"full_prefix_sizes,omitempty"`
	// Silences holds, by node ID, how long the controller has missed each node that is down. Its successor continues from these.
	Silences map[uint64]time.Duration `json:"silences,omitempty"`
}

// transfer asks a leader to hand a group over.
type transfer struct {
	Group uint64 `json:"group"`
	To    uint64 `json:"to"`
}

// Action is what a Request asks for.
type Action string

// The actions. Each may be repeated.
const (
	// ActionJoin adds Request.Node, with the next free ID if it has none.
	ActionJoin Action = "join"
	// ActionDrain moves all replicas off a node. ActionActivate undoes it.
	ActionDrain    Action = "drain"
	ActionActivate Action = "activate"
	// ActionRemove retires a node that is drained or down. A down node's replicas are rebuilt at once.
	ActionRemove Action = "remove"
	// ActionSetQuota and ActionRemoveQuota concern Request.Quota.
	ActionSetQuota    Action = "set-quota"
	ActionRemoveQuota Action = "remove-quota"
	// ActionSetSchema and ActionRemoveSchema concern Request.Schema.
	ActionSetSchema    Action = "set-schema"
	ActionRemoveSchema Action = "remove-schema"
	// ActionDescribe changes nothing.
	ActionDescribe Action = "describe"
)

// Request is an operator's or a joining node's request to the controller.
type Request struct {
	Action Action `json:"action"`
	Quota  Quota  `json:"quota,omitzero"`
	Schema Schema `json:"schema,omitzero"`
	// Node needs only an ID, except for ActionJoin.
	Node Node `json:"node"`
	// BaseVersion is the version of the Map that the caller has read. The request changes no node that has a later
	// version, so a late copy cannot reverse a later request. With 0, each copy has the version of its sender's Map.
	BaseVersion uint64 `json:"base_version,omitempty"`
}

type response struct {
	NodeID  uint64         `json:"node_id,omitempty"`
	Refusal string         `json:"refusal,omitempty"`
	Status  *ClusterStatus `json:"status,omitempty"`
	// IsOutdated means that the refusal is due to Request.BaseVersion.
	IsOutdated bool `json:"is_outdated,omitempty"`
}

// Result is the outcome of Manager.Submit.
type Result struct {
	RequestID uint64
	// Err wraps ErrInvalid or ErrStateChanged for a refusal, or ErrUnavailable if the outcome is unknown.
	Err error
	// NodeID is the node that the request concerned, and Map includes the change.
	NodeID uint64
	Map    *Map
	// Status is set for ActionDescribe.
	Status *ClusterStatus
}

// ClusterStatus is the controller's view of the cluster.
type ClusterStatus struct {
	Controller  uint64        `json:"controller"`
	MapVersion  uint64        `json:"map_version"`
	Nodes       []NodeStatus  `json:"nodes"`
	Quotas      []QuotaStatus `json:"quotas,omitempty"`
	IsRestoring bool          `json:"is_restoring,omitempty"`
	// MovingGroupCount counts the groups with a move in progress.
	MovingGroupCount int `json:"moving_group_count"`
	// LeaderlessGroupCount counts the groups that no node has recently reported to lead.
	LeaderlessGroupCount int `json:"leaderless_group_count"`
	// DegradedGroupCount counts the groups with a replica that lags or is down.
	DegradedGroupCount int `json:"degraded_group_count"`
	// MisplacedGroupCount counts the groups with too few replicas, with two in one
	// failure domain, or with one on a lost, draining or removed node.
	MisplacedGroupCount int `json:"misplaced_group_count"`
}

// NodeStatus is the controller's view of one node.
type NodeStatus struct {
	Node
	IsLive        bool    `json:"is_live"`
	SilentSeconds float64 `json:"silent_seconds"`
	// ReplicaCount includes the replicas that are arriving and leaving. A node is drained at 0, unless MayBeMember.
	ReplicaCount int `json:"replica_count"`
	LeaderCount  int `json:"leader_count"`
	// MayBeMember: a move that the drain has cancelled may have left the node in a group.
	MayBeMember bool `json:"may_be_member,omitempty"`
	// The loads are in bytes per second, with a fixed cost per Raft entry.
	ReplicaLoad uint64 `json:"replica_load"`
	LeaderLoad  uint64 `json:"leader_load"`
	// StoredBytes estimates the size of its replicas once the moves have finished. CapacityBytes is that of Usage.
	StoredBytes   uint64 `json:"stored_bytes"`
	CapacityBytes uint64 `json:"capacity_bytes"`
}
