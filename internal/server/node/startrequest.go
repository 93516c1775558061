package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/core/startup"
	"github.com/wistera/lineal/internal/server/peer"
)

// maxCallerCount bounds the addresses that a starting node learns from connections.
const maxCallerCount = 64

var errStarting = errors.New("the node waits for its cluster too")

// startingHandler serves the peer port while the node has no engine.
type startingHandler struct {
	// Without a cluster ID, the transport accepts no connection for messages.
	peer.Handler
	identity startup.Identity

	mutex   sync.Mutex
	callers []string
}

func (h *startingHandler) OnRequest(_ context.Context, data []byte) ([]byte, error) {
	var request startup.Request
	if err := json.Unmarshal(data, &request); err != nil || request.Kind != startup.KindIdentify {
		return nil, errStarting
	}
	return json.Marshal(h.identity)
}

func (h *startingHandler) recordCaller(address string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if address != "" && len(h.callers) < maxCallerCount && !slices.Contains(h.callers, address) {
		h.callers = append(h.callers, address)
	}
}

func (h *startingHandler) takeCallers() []string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	callers := h.callers
	h.callers = nil
	return callers
}

// openPeerListener returns nil if the node has no peer port.
func (m *Membership) openPeerListener() net.Listener {
	if m.sharedListener == nil {
		return m.config.PeerListener
	}
	return m.sharedListener.Open()
}

func (m *Membership) listSeedAddresses() []string {
	addresses := slices.Clone(m.config.SeedAddresses)
	for _, initial := range m.config.InitialNodes {
		if initial.ID != m.config.NodeID {
			addresses = append(addresses, cmp.Or(m.config.DialAddresses[initial.ID], initial.PeerAddress))
		}
	}
	return addresses
}

// selectOwnPeers returns the candidates that are in the cluster with clusterID or, if that is empty, in one that
// lists this node and a seed. Any other cluster may dial this node too, if one of its nodes has had the same address.
func (m *Membership) selectOwnPeers(ctx context.Context, candidates []string, clusterID string) []string {
	selected := mapConcurrently(candidates, func(address string) string {
		if answer, err := m.identifyPeer(ctx, address, ""); err == nil &&
			((clusterID == "" && answer.HasSeed && answer.SenderID != 0) || (clusterID != "" && answer.ClusterID == clusterID)) {
			return address
		}
		return ""
	})
	return slices.DeleteFunc(selected, func(address string) bool { return address == "" })
}

// askCluster repeats request until some node accepts it or ctx ends. The configured nodes may have left
// or moved, so after each round it also considers those in the peer file and those that have dialed this one.
func (m *Membership) askCluster(ctx context.Context, request startup.Request) ([]byte, error) {
	addresses := m.listSeedAddresses()
	if len(addresses) == 0 {
		return nil, errors.New("no other node is configured")
	}
	record, clusterID := cmp.Or(m.peerRecord, &peerRecord{}), request.ClusterID
	// With other seeds than it had, the node may be meant for another cluster.
	if clusterID == "" && slices.Equal(record.SeedAddresses, m.config.SeedAddresses) {
		clusterID = record.ClusterID
	}
	request.FormerNodeID, request.FormerClusterID = record.NodeID, record.ClusterID
	handler := &startingHandler{}
	if request.Kind == startup.KindJoin {
		handler.identity = startup.Identity{IsNew: clusterID == "", FormerClusterID: clusterID}
	}
	if m.config.PeerListener != nil {
		if m.sharedListener == nil {
			m.sharedListener = peer.NewSharedListener(m.ctx, m.config.PeerListener)
		}
		transport := peer.NewTransport(peer.Config{TLS: m.config.PeerTLS, Handler: handler, Logger: m.logger, ObserveCaller: handler.recordCaller})
		transport.Serve(m.sharedListener.Open())
		defer transport.Close()
	}
	var failure error
	seedCount := len(addresses)
	for index := 0; ; index++ {
		if index == len(addresses) {
			candidates := slices.DeleteFunc(slices.Concat(record.Peers, handler.takeCallers()), func(address string) bool { return slices.Contains(addresses, address) })
			slices.Sort(candidates)
			addresses = append(addresses, m.selectOwnPeers(ctx, slices.Compact(candidates), clusterID)...)
			index %= len(addresses)
		}
		response, err := m.sendStartRequest(ctx, addresses[index], request, index >= seedCount && clusterID == "")
		if err == nil {
			return response, nil
		}
		if failure == nil {
			m.logger.Warn("waiting for the cluster", "request", request.Kind, "error", err, "peer_file", record.path)
		}
		// A running node's reason says more than a failure to reach another one.
		if isRefusal(err) || !isRefusal(failure) && (failure == nil || ctx.Err() == nil) {
			failure = err
		}
		if _, err := receiveResult(ctx, m.environment, time.After(startup.RetryInterval)); err != nil {
			return nil, failure
		}
	}
}

// sendStartRequest makes a join conditional, because a paused node may receive it after this one has been removed.
// With mustBeMember, the join names the node's ID, so that a receiver whose map lags behind its removal cannot add it again.
func (m *Membership) sendStartRequest(ctx context.Context, address string, request startup.Request, mustBeMember bool) ([]byte, error) {
	if request.ClusterID == "" && m.config.ClusterName != "" {
		var err error
		if request.ClusterID, err = m.resolveClusterName(ctx, address); err != nil {
			return nil, err
		}
	}
	if request.Kind == startup.KindJoin {
		// A node of release 0.2.0 refuses this, and ignores the condition.
		identity, err := m.requestIdentity(ctx, address, "")
		if err != nil && !errors.Is(err, peer.ErrRefused) {
			return nil, err
		}
		if err := m.checkUnlistedMove(ctx, identity); err != nil {
			return nil, err
		}
		if mustBeMember {
			if request.Node.ID = identity.SenderID; identity.SenderID == 0 {
				return nil, fmt.Errorf("the node at %s lists no node at %s", address, request.Node.PeerAddress)
			}
		}
		// A node that was still starting has named no version, but may run by now.
		request.BaseVersion = max(identity.MapVersion, 1)
	}
	data, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	return peer.SendRequest(ctx, address, m.config.PeerTLS, data)
}

// resolveClusterName returns the cluster ID of the node at address, or an error unless it has Config.ClusterName.
func (m *Membership) resolveClusterName(ctx context.Context, address string) (string, error) {
	// The name differs from the ID, so a node of a release up to 0.2.0 names its cluster in a refusal.
	identity, err := m.requestIdentity(ctx, address, m.config.ClusterName)
	switch {
	case err != nil:
		return "", err
	case identity.ClusterID == "":
		return "", fmt.Errorf("%w: %s: %w", peer.ErrRefused, address, errStarting)
	case !startup.MatchesClusterName(identity.ClusterID, m.config.ClusterName):
		return "", fmt.Errorf("%w: the node at %s is in cluster %s, but the cluster name is %q", peer.ErrRefused, address, identity.ClusterID, m.config.ClusterName)
	}
	return identity.ClusterID, nil
}

func isRefusal(err error) bool {
	return errors.Is(err, peer.ErrRefused) && !strings.HasSuffix(err.Error(), errStarting.Error())
}
