package node

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"strconv"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/server/httpapi"
	"github.com/wistera/lineal/internal/server/node/archiving"
	"github.com/wistera/lineal/internal/server/node/datadir"
	"github.com/wistera/lineal/internal/server/node/eventmarks"
	"github.com/wistera/lineal/internal/server/node/rpc"
)

const (
	// AdminPrefix is the path of the endpoints that need the cluster's admin right.
	AdminPrefix   = "/v1/admin/"
	profilePrefix = "/debug/pprof/"
)

// NodeChange is the body of a request to drain, activate or remove a node, and the condition of other changes to the map.
type NodeChange struct {
	// BaseVersion is the version of the placement that the caller has read; see placement.Request.
	BaseVersion uint64 `json:"base_version,omitzero"`
}

// checkPresence refuses a request that a proxy could deliver after any later one.
func (c NodeChange) checkPresence() error {
	if c.BaseVersion == 0 {
		return fmt.Errorf("base_version is required: it is the map_version of GET %splacement: %w", AdminPrefix, placement.ErrInvalid)
	}
	return nil
}

// NodeAddition is the body of a request to add a node.
type NodeAddition struct {
	placement.Node
	NodeChange
}

// AssertionRequest asserts that the disks of the running nodes are current.
type AssertionRequest struct {
	StartIDs StartIDs `json:"start_ids,omitzero"`
}

// AssertionResult answers an assertion that a disk is current.
type AssertionResult struct {
	ResumedReplicaCount int `json:"resumed_replica_count"`
}

// adminAPI translates the HTTP requests of operators into calls of the node's components.
type adminAPI struct {
	*environment
	backend    *Backend
	archive    *archiving.Uploader
	disk       *datadir.Disk
	marks      *eventmarks.Service
	status     *StatusReporter
	cluster    *ClusterInspector
	membership *Membership
	recovery   *Recovery
	evictStore rpc.Procedure[string, struct{}]
	evictAll   rpc.Procedure[struct{}, struct{}]
}

func (a adminAPI) newHandler(stores *httpapi.Server) http.Handler {
	mux := http.NewServeMux()
	route := func(method, path string, handle func(*http.Request) (any, error)) {
		mux.Handle(method+" "+AdminPrefix+path, refuseParameters(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if result, err := handle(request); errors.Is(err, placement.ErrInvalid) {
				httpapi.WriteError(response, &apiwire.Error{Status: http.StatusBadRequest, Code: wire.CodeInvalidRequest, Message: err.Error()})
			} else if errors.Is(err, placement.ErrStateChanged) {
				httpapi.WriteError(response, &apiwire.Error{Status: http.StatusConflict, Code: apiwire.CodeStateChanged, Message: err.Error()})
			} else if err != nil {
				httpapi.WriteError(response, err)
			} else {
				httpapi.WriteJSON(response, result)
			}
		})))
	}
	route(http.MethodGet, "node", func(request *http.Request) (any, error) { return a.status.DescribeNode(request.Context()) })
	route(http.MethodGet, "cluster", func(request *http.Request) (any, error) { return a.cluster.DescribeCluster(request.Context()), nil })
	// A wildcard for one segment would not match the store ID "/".
	route(http.MethodGet, "stores/{store...}", a.serveStoreStatus)
	route(http.MethodGet, "placement", func(request *http.Request) (any, error) {
		result, err := a.membership.submitRequest(request.Context(), placement.Request{Action: placement.ActionDescribe})
		return result.Status, err
	})
	route(http.MethodPost, "nodes", acceptChange(a.serveNodeAddition))
	for _, action := range []placement.Action{placement.ActionDrain, placement.ActionActivate, placement.ActionRemove} {
		route(http.MethodPost, "nodes/{node}/"+string(action), acceptChange(func(request *http.Request, change NodeChange) (any, error) {
			nodeID, err := a.findRequestedNode(request)
			if err := cmp.Or(err, change.checkPresence()); err != nil {
				return nil, err
			}
			return a.membership.ChangeNode(request.Context(), placement.Request{Action: action, Node: placement.Node{ID: nodeID}, BaseVersion: change.BaseVersion})
		}))
	}
	route(http.MethodPost, "nodes/{node}/assert-disk-current", acceptChange(a.serveDiskAssertion))
	route(http.MethodPost, "assert-disk-current", acceptChange(func(request *http.Request, assertion AssertionRequest) (any, error) {
		return a.recovery.AssertDisksAreCurrent(request.Context(), assertion.StartIDs)
	}))
	route(http.MethodPost, "accept-data-loss", acceptChange(func(request *http.Request, loss LossRequest) (any, error) {
		return a.acceptDataLoss(request.Context(), loss)
	}))
	route(http.MethodPost, "trust-sequence-numbers", acceptChange(a.serveCutRemoval))
	route(http.MethodPost, "restore/start", acceptChange(a.serveRestoreStart))
	route(http.MethodPost, "restore/revive", acceptChange(a.serveStoreRevival))
	route(http.MethodPost, "restore/end-revival", acceptChange(a.serveRevivalEnd))
	route(http.MethodPost, "restore/end", acceptChange(a.serveRestoreEnd))
	route(http.MethodPost, "mark-event", a.serveEventMark)
	for _, action := range []placement.Action{placement.ActionSetQuota, placement.ActionRemoveQuota} {
		route(http.MethodPost, string(action), a.newQuotaHandler(action))
	}
	route(http.MethodGet, "schemas", a.serveSchemaList)
	for _, action := range []placement.Action{placement.ActionSetSchema, placement.ActionRemoveSchema} {
		route(http.MethodPost, string(action), a.newSchemaHandler(action))
	}
	route(http.MethodPost, "delete-store", acceptChange(a.serveStoreDeletion))
	route(http.MethodGet, "backup", a.serveBackupSource)
	mux.Handle("POST "+backupwire.PagePath, refuseParameters(stores.NewBackupHandler(a.backend.ReadBackupPage)))
	mux.Handle("POST "+backupwire.RestorePath, refuseParameters(stores.NewRestoreHandler(httpapi.RestoreTarget{
		ReadHistory: a.backend.ReadRestoredHistory, DeleteStore: a.backend.DeleteStore, CutStore: a.backend.CutStore, CheckSummary: a.archive.CheckSummary,
		IsReleaseBehind: func() bool { return a.disk.DB.IsReleaseBehind() },
	})))
	mux.HandleFunc(AdminPrefix, func(response http.ResponseWriter, request *http.Request) {
		httpapi.WriteError(response, apiwire.NewNotFoundError("no endpoint has the method %.32s and the path %.512q", request.Method, request.URL.EscapedPath()))
	})
	// The command line is left out, because it may hold the secret that signs tokens.
	mux.HandleFunc(profilePrefix, pprof.Index)
	mux.HandleFunc(profilePrefix+"profile", pprof.Profile)
	mux.HandleFunc(profilePrefix+"symbol", pprof.Symbol)
	mux.HandleFunc(profilePrefix+"trace", pprof.Trace)
	return mux
}

func (a adminAPI) serveStoreStatus(request *http.Request) (any, error) {
	storeID := request.PathValue("store")
	if err := eventlog.ValidateName("store ID", storeID); err != nil {
		return nil, err
	}
	return a.cluster.InspectStore(request.Context(), storeID), nil
}

func (a adminAPI) serveNodeAddition(request *http.Request, added NodeAddition) (any, error) {
	if _, _, err := net.SplitHostPort(added.PeerAddress); err != nil {
		return nil, fmt.Errorf("peer_address (%w): %w", err, eventlog.ErrInvalid)
	}
	if err := added.checkPresence(); err != nil {
		return nil, err
	}
	return a.membership.ChangeNode(request.Context(), placement.Request{Action: placement.ActionJoin, Node: added.Node, BaseVersion: added.BaseVersion})
}

// findRequestedNode returns the member that the request's path names.
func (a adminAPI) findRequestedNode(request *http.Request) (uint64, error) {
	nodeID, err := strconv.ParseUint(request.PathValue("node"), 10, 64)
	_, isMember := a.env.Placement.Load().FindNode(nodeID)
	if err == nil && !isMember {
		// This node's map may predate the addition. The controller's answer brings the current one.
		result, err := a.membership.submitRequest(request.Context(), placement.Request{Action: placement.ActionDescribe})
		if err != nil {
			return 0, fmt.Errorf("look up node %d: %w", nodeID, err)
		}
		_, isMember = result.Map.FindNode(nodeID)
	}
	if err != nil || !isMember {
		return 0, apiwire.NewNotFoundError("the cluster has no node %.32q", request.PathValue("node"))
	}
	return nodeID, nil
}

func (a adminAPI) serveDiskAssertion(request *http.Request, assertion AssertionRequest) (any, error) {
	nodeID, err := a.findRequestedNode(request)
	if err != nil {
		return nil, err
	}
	if err := assertion.StartIDs.checkPresence(); err != nil {
		return nil, err
	}
	// The node checks this too, but any error of a peer counts as temporary.
	if survey, err := a.recovery.surveyNode(request.Context(), nodeID, struct{}{}); err == nil {
		if err := assertion.StartIDs.checkNode(nodeID, survey.StartID); err != nil {
			return nil, err
		}
	}
	count, err := a.recovery.assertDisk(request.Context(), nodeID, diskAssertion{StartIDs: assertion.StartIDs})
	return AssertionResult{count}, err
}

func (a adminAPI) serveEventMark(request *http.Request) (any, error) {
	var mark eventmarks.Mark
	if err := decodeAdminBody(request, &mark); err != nil {
		return nil, err
	}
	if err := eventlog.ValidateName("store_id", mark.StoreID); err != nil {
		return nil, err
	}
	return mark, a.marks.MarkEvent(request.Context(), mark)
}

func (a adminAPI) serveBackupSource(*http.Request) (any, error) {
	current := a.env.Placement.Load()
	return backupwire.Source{ClusterID: current.ClusterID, PartitionCount: current.PartitionCount()}, nil
}
