// Package adminapi serves the HTTP requests of operators, and defines their bodies for the command line.
package adminapi

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"strconv"

	"golang.org/x/sync/singleflight"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/server/httpapi"
	"github.com/wistera/lineal/internal/server/node/archiving"
	"github.com/wistera/lineal/internal/server/node/datadir"
	"github.com/wistera/lineal/internal/server/node/eventmarks"
	"github.com/wistera/lineal/internal/server/node/inspection"
	"github.com/wistera/lineal/internal/server/node/membership"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/node/reads"
	"github.com/wistera/lineal/internal/server/node/recovery"
	"github.com/wistera/lineal/internal/server/node/requests"
	"github.com/wistera/lineal/internal/server/node/rpc"
)

// ProfilePrefix is the path of the Go runtime's profiles.
const ProfilePrefix = "/debug/pprof/"

// NodeChange is the body of a request to drain, activate or remove a node, and the condition of other changes to the map.
type NodeChange struct {
	// BaseVersion is the version of the placement that the caller has read; see placement.Request.
	BaseVersion uint64 `json:"base_version,omitzero"`
}

// checkPresence refuses a request that a proxy could deliver after any later one.
func (c NodeChange) checkPresence() error {
	if c.BaseVersion == 0 {
		return fmt.Errorf("base_version is required: it is the map_version of GET %splacement: %w", apiwire.AdminPrefix, placement.ErrInvalid)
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
	StartIDs recovery.StartIDs `json:"start_ids,omitzero"`
}

// Server translates the HTTP requests of operators into calls of the node's components.
type Server struct {
	Env        *nodeenv.Environment
	Leaders    *requests.Client
	Reader     *reads.Reader
	Stores     *httpapi.Server
	Archive    *archiving.Uploader
	Disk       *datadir.Disk
	Marks      *eventmarks.Service
	Status     *inspection.StatusReporter
	Cluster    *inspection.ClusterInspector
	Starter    *membership.Starter
	Membership *membership.Manager
	Recovery   *recovery.Executor
	// EvictStore empties the caches of a node.
	EvictStore rpc.Procedure[string, struct{}]
	// AcceptsTokens is false on a node without authentication.
	AcceptsTokens bool

	// deletions holds those that wait for their uploads.
	deletions singleflight.Group
}

// NewHandler serves apiwire.AdminPrefix, apart from InitPath, and ProfilePrefix. The caller checks the admin right.
func (s *Server) NewHandler() http.Handler {
	mux := http.NewServeMux()
	route := func(method, path string, handle func(*http.Request) (any, error)) {
		mux.Handle(method+" "+apiwire.AdminPrefix+path, refuseParameters(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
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
	route(http.MethodGet, "node", func(request *http.Request) (any, error) { return s.Status.DescribeNode(request.Context()) })
	route(http.MethodGet, "cluster", func(request *http.Request) (any, error) { return s.Cluster.DescribeCluster(request.Context()), nil })
	// A wildcard for one segment would not match the store ID "/".
	route(http.MethodGet, "stores/{store...}", s.serveStoreStatus)
	route(http.MethodGet, "placement", func(request *http.Request) (any, error) {
		result, err := s.Membership.SubmitRequest(request.Context(), placement.Request{Action: placement.ActionDescribe})
		return result.Status, err
	})
	route(http.MethodPost, "nodes", acceptChange(s.serveNodeAddition))
	for _, action := range []placement.Action{placement.ActionDrain, placement.ActionActivate, placement.ActionRemove} {
		route(http.MethodPost, "nodes/{node}/"+string(action), acceptChange(func(request *http.Request, change NodeChange) (any, error) {
			nodeID, err := s.findRequestedNode(request)
			if err := cmp.Or(err, change.checkPresence()); err != nil {
				return nil, err
			}
			return s.Membership.ChangeNode(request.Context(), placement.Request{Action: action, Node: placement.Node{ID: nodeID}, BaseVersion: change.BaseVersion})
		}))
	}
	route(http.MethodPost, "nodes/{node}/assert-disk-current", acceptChange(s.serveDiskAssertion))
	route(http.MethodPost, "assert-disk-current", acceptChange(func(request *http.Request, assertion AssertionRequest) (any, error) {
		return s.Recovery.AssertDisksAreCurrent(request.Context(), assertion.StartIDs)
	}))
	route(http.MethodPost, "accept-data-loss", acceptChange(func(request *http.Request, loss recovery.LossRequest) (any, error) {
		return s.acceptDataLoss(request.Context(), loss)
	}))
	route(http.MethodPost, "trust-sequence-numbers", acceptChange(s.serveCutRemoval))
	route(http.MethodPost, "restore/start", acceptChange(s.serveRestoreStart))
	route(http.MethodPost, "restore/upload", acceptChange(s.serveStoreUpload))
	route(http.MethodPost, "restore/revive", acceptChange(s.serveStoreRevival))
	route(http.MethodPost, "restore/end-revival", acceptChange(s.serveRevivalEnd))
	route(http.MethodPost, "restore/end", acceptChange(s.serveRestoreEnd))
	route(http.MethodPost, "mark-event", s.serveEventMark)
	for _, action := range []placement.Action{placement.ActionSetQuota, placement.ActionRemoveQuota} {
		route(http.MethodPost, string(action), s.newQuotaHandler(action))
	}
	route(http.MethodGet, "schemas", s.serveSchemaList)
	for _, action := range []placement.Action{placement.ActionSetSchema, placement.ActionRemoveSchema} {
		route(http.MethodPost, string(action), s.newSchemaHandler(action))
	}
	route(http.MethodPost, "prepare-deletion", s.servePreparedDeletion)
	route(http.MethodPost, "delete-store", acceptChange(s.serveStoreDeletion))
	route(http.MethodGet, "backup", s.serveBackupSource)
	mux.Handle("POST "+backupwire.PagePath, refuseParameters(s.Stores.NewBackupHandler(s.Reader.ReadBackupPage)))
	mux.Handle("POST "+backupwire.RestorePath, refuseParameters(s.Stores.NewRestoreHandler(httpapi.RestoreTarget{
		ReadHistory: s.Leaders.ReadRestoredHistory, DeleteStore: s.Leaders.DeleteUnchangedStore, CutStore: s.Leaders.CutStore, CheckSummary: s.Archive.CheckSummary,
		IsReleaseBehind: func() bool { return s.Disk.DB.IsReleaseBehind() },
	})))
	mux.HandleFunc(apiwire.AdminPrefix, func(response http.ResponseWriter, request *http.Request) {
		httpapi.WriteError(response, apiwire.NewNotFoundError("no endpoint has the method %.32s and the path %.512q", request.Method, request.URL.EscapedPath()))
	})
	// The command line is left out, because it may hold the secret that signs tokens.
	mux.HandleFunc(ProfilePrefix, pprof.Index)
	mux.HandleFunc(ProfilePrefix+"profile", pprof.Profile)
	mux.HandleFunc(ProfilePrefix+"symbol", pprof.Symbol)
	mux.HandleFunc(ProfilePrefix+"trace", pprof.Trace)
	return mux
}

func (s *Server) serveStoreStatus(request *http.Request) (any, error) {
	storeID := request.PathValue("store")
	if err := eventlog.ValidateName("store ID", storeID); err != nil {
		return nil, err
	}
	return s.Cluster.InspectStore(request.Context(), storeID), nil
}

func (s *Server) serveNodeAddition(request *http.Request, added NodeAddition) (any, error) {
	if _, _, err := net.SplitHostPort(added.PeerAddress); err != nil {
		return nil, fmt.Errorf("peer_address (%w): %w", err, eventlog.ErrInvalid)
	}
	if err := added.checkPresence(); err != nil {
		return nil, err
	}
	return s.Membership.ChangeNode(request.Context(), placement.Request{Action: placement.ActionJoin, Node: added.Node, BaseVersion: added.BaseVersion})
}

// findRequestedNode returns the member that the request's path names.
func (s *Server) findRequestedNode(request *http.Request) (uint64, error) {
	nodeID, err := strconv.ParseUint(request.PathValue("node"), 10, 64)
	_, isMember := s.Env.Placement.Load().FindNode(nodeID)
	if err == nil && !isMember {
		// This node's map may predate the addition. The controller's answer brings the current one.
		result, err := s.Membership.SubmitRequest(request.Context(), placement.Request{Action: placement.ActionDescribe})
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

func (s *Server) serveDiskAssertion(request *http.Request, assertion AssertionRequest) (any, error) {
	nodeID, err := s.findRequestedNode(request)
	if err != nil {
		return nil, err
	}
	return s.Recovery.AssertDiskIsCurrent(request.Context(), nodeID, assertion.StartIDs)
}

func (s *Server) serveEventMark(request *http.Request) (any, error) {
	var mark eventmarks.Mark
	if err := decodeAdminBody(request, &mark); err != nil {
		return nil, err
	}
	if err := eventlog.ValidateName("store_id", mark.StoreID); err != nil {
		return nil, err
	}
	return mark, s.Marks.MarkEvent(request.Context(), mark)
}

func (s *Server) serveBackupSource(*http.Request) (any, error) {
	current := s.Env.Placement.Load()
	return backupwire.Source{ClusterID: current.ClusterID, PartitionCount: current.PartitionCount()}, nil
}
