package startup

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/wistera/lineal/internal/core/outage"
	"github.com/wistera/lineal/internal/core/placement"
)

// Kind is what a Request asks for.
type Kind string

// The kinds of a Request.
const (
	// KindIdentify asks for the receiver's Identity, and changes nothing.
	KindIdentify Kind = "identify"
	// KindInit asks for the creation of a cluster, and KindPrepare is its first phase.
	KindInit    Kind = "init"
	KindPrepare Kind = "prepare"
	// KindJoin asks for the map, and for membership if that lacks Request.Node.
	KindJoin Kind = "join"
	// KindRebuild asks whether the sender may discard its damaged database.
	KindRebuild Kind = "rebuild"
)

// Request is a message on a connection of its own, which needs no membership. Every kind may be repeated.
type Request struct {
	Kind Kind `json:"kind"`
	// ClusterID, if set, must be the receiver's.
	ClusterID string         `json:"cluster_id,omitempty"`
	Node      placement.Node `json:"node,omitzero"`
	// BaseVersion is the receiver's Identity.MapVersion, for KindJoin; see placement.Request.
	BaseVersion uint64 `json:"base_version,omitempty"`
	// Salvage is set for a KindRebuild that keeps some replicas.
	Salvage *outage.Salvage `json:"salvage,omitempty"`
	// Init is set for KindInit. IsForwarded: another initial node has passed it on.
	Init        InitRequest `json:"init,omitzero"`
	IsForwarded bool        `json:"is_forwarded,omitempty"`
	// Map is set for KindPrepare.
	Map *placement.Map `json:"map,omitempty"`
}

// Response answers a Request.
type Response struct {
	Error *Error `json:"error,omitempty"`
	// Identity answers KindIdentify. KindInit sets its ClusterID.
	Identity Identity `json:"identity,omitzero"`
	// NodeID and Map answer KindJoin.
	NodeID uint64         `json:"node_id,omitempty"`
	Map    *placement.Map `json:"map,omitempty"`
}

// Identity describes a process.
type Identity struct {
	// ClusterID is empty while the data directory is. NodeID is then the configured one, or 0.
	ClusterID string `json:"cluster_id,omitempty"`
	NodeID    uint64 `json:"node_id,omitempty"`
	// FormerClusterID is the cluster in the peer file, and InitialCluster and FailureDomain describe the Settings, while the node waits.
	FormerClusterID string `json:"former_cluster_id,omitempty"`
	InitialCluster  string `json:"initial_cluster,omitempty"`
	FailureDomain   string `json:"failure_domain,omitempty"`
	// IsRunning: the engine runs. Only then are the remaining fields set.
	IsRunning  bool   `json:"is_running,omitempty"`
	MapVersion uint64 `json:"map_version,omitempty"`
	// PeerAddress is the process's own setting. It tells a process from itself under another host name.
	PeerAddress string `json:"peer_address,omitempty"`
	// HasController: the cluster's metadata group has a majority.
	HasController bool `json:"has_controller,omitempty"`
	// Sender is the entry for the ID of Request.Node in the map.
	Sender placement.Node `json:"sender,omitzero"`
}

// Code classifies an Error.
type Code string

// The codes of an Error.
const (
	// CodeWaiting means that the same request may succeed later.
	CodeWaiting Code = "waiting"
	// CodeUnreachable means that no node that speaks this peer protocol has answered.
	CodeUnreachable Code = "unreachable"
	// CodeRefused means that only other settings can succeed.
	CodeRefused Code = "refused"
	// CodeInitialized refuses an InitRequest, because a node belongs to a cluster.
	CodeInitialized Code = "initialized"
)

// Error is the failure of a Request or of Starter.TryStart.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
}

func (e *Error) Error() string { return e.Message }

func newError(code Code, format string, arguments ...any) *Error {
	return &Error{code, fmt.Sprintf(format, arguments...)}
}

// HasCode reports whether err wraps an Error with code.
func HasCode(err error, code Code) bool {
	coded, isCoded := errors.AsType[*Error](err)
	return isCoded && coded.Code == code
}

// NewErrorResponse returns the Response for err, which may be nil.
func NewErrorResponse(err error) Response {
	if coded, isCoded := errors.AsType[*Error](err); isCoded || err == nil {
		return Response{Error: coded}
	} else if errors.Is(err, placement.ErrInvalid) {
		return Response{Error: &Error{CodeRefused, err.Error()}}
	}
	return Response{Error: &Error{CodeWaiting, err.Error()}}
}

// Answer serves a request to a node whose engine does not run yet.
func (s *Starter) Answer(request Request) Response {
	switch stored, record := s.getState(); request.Kind {
	case KindIdentify:
		identity := Identity{ClusterID: stored.Identity.ClusterID, NodeID: cmp.Or(stored.Identity.NodeID, s.Self.ID), InitialCluster: s.describeInitialCluster()}
		identity.FailureDomain = s.Self.FailureDomain
		if record != nil {
			identity.FormerClusterID = record.ClusterID
		}
		return Response{Identity: identity}
	case KindPrepare:
		return NewErrorResponse(s.prepare(request.Map))
	case KindInit:
		return s.answerInit(request)
	}
	return Response{Error: newError(CodeWaiting, "the node at %s waits for its cluster too", s.Self.PeerAddress)}
}

// AnswerAsMember serves a request to a running node. If isAnswered is false, the caller continues: it
// passes a KindJoin to placement.Manager.Submit, and a KindRebuild to outage.Survey.CheckRebuild.
func AnswerAsMember(request Request, self placement.Node, current *placement.Map, hasController bool) (_ Response, isAnswered bool) {
	sender, isListed := current.FindNode(request.Node.ID)
	if request.Kind == KindJoin && request.Node.ID == 0 {
		sender, isListed = current.FindJoinedNode(request.Node)
	}
	switch {
	case request.Kind == KindIdentify:
		return Response{Identity: Identity{
			ClusterID: current.ClusterID, NodeID: self.ID, IsRunning: true, MapVersion: current.Version, PeerAddress: self.PeerAddress,
			HasController: hasController, Sender: sender,
		}}, true
	case request.Kind == KindInit || request.Kind == KindPrepare:
		return answerRepeatedInit(request.Init, self.ID, current), true
	case request.ClusterID != "" && request.ClusterID != current.ClusterID:
		return Response{Error: newError(CodeWaiting, "node %d belongs to cluster %s, the node that it asked to cluster %s", request.Node.ID, request.ClusterID, current.ClusterID)}, true
	case sender.State == placement.NodeRemoved:
		return Response{Error: newError(CodeRefused, "node %d was removed from cluster %s, and an ID is never used again", sender.ID, current.ClusterID)}, true
	case request.Kind == KindJoin:
		// The metadata group may be waiting for the very node that has lost its disk, or the first answer.
		return Response{NodeID: sender.ID, Map: current}, isListed
	case request.Kind == KindRebuild && isListed:
		return Response{}, false
	}
	return Response{Error: newError(CodeWaiting, "cannot serve the request %.32q of node %d, which the map does not list", request.Kind, request.Node.ID)}, true
}

// BuildPlacementRequest returns what the receiver of a KindJoin submits.
func (r Request) BuildPlacementRequest() placement.Request {
	return placement.Request{Action: placement.ActionJoin, Node: r.Node, BaseVersion: r.BaseVersion}
}

// NewJoinResponse turns the result of placement.ActionJoin into the answer to a Request.
func NewJoinResponse(result placement.Result) Response {
	if result.Err != nil {
		return NewErrorResponse(result.Err)
	}
	return Response{NodeID: result.NodeID, Map: result.Map}
}
