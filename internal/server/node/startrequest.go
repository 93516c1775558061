package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/startup"
	"github.com/wistera/lineal/internal/server/peer"
)

func (n *Node) listSeedAddresses() []string {
	addresses := slices.Clone(n.config.SeedAddresses)
	for _, initial := range n.config.InitialNodes {
		if initial.ID != n.config.NodeID {
			addresses = append(addresses, cmp.Or(n.config.DialAddresses[initial.ID], initial.PeerAddress))
		}
	}
	return addresses
}

// askCluster repeats request until some node accepts it or Config.StartTimeout has passed.
func (n *Node) askCluster(ctx context.Context, request startup.Request) ([]byte, error) {
	addresses := n.listSeedAddresses()
	if len(addresses) == 0 {
		return nil, errors.New("no other node is configured")
	}
	data, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, n.config.StartTimeout)
	defer cancel()
	var failure error
	for attempt := 0; ; attempt++ {
		response, err := peer.SendRequest(ctx, addresses[attempt%len(addresses)], n.config.PeerTLS, data)
		if err == nil {
			return response, nil
		}
		// A node's reason says more than a failure to reach another one.
		if errors.Is(err, peer.ErrRefused) || !errors.Is(failure, peer.ErrRefused) && (failure == nil || ctx.Err() == nil) {
			if failure == nil {
				n.logger.Warn("waiting for the cluster", "request", request.Kind, "error", err)
			}
			failure = err
		}
		if _, err := receiveResult(ctx, n, time.After(startup.RetryInterval)); err != nil {
			return nil, failure
		}
	}
}

func (h peerHandler) OnRequest(ctx context.Context, data []byte) ([]byte, error) {
	var request startup.Request
	if err := json.Unmarshal(data, &request); err != nil {
		return nil, fmt.Errorf("decode a starting node's request: %w", err)
	}
	senderID, err := request.Check(h.placement.Load())
	if err != nil {
		return nil, err
	}
	if request.Kind == startup.KindRebuild {
		return nil, h.checkRebuild(h.describeClusterWithout(ctx, senderID), senderID)
	}
	result, err := h.changeMembership(ctx, placement.ActionJoin, request.Node)
	result.Err = err
	return startup.EncodeJoinResponse(result)
}

// checkRebuild returns nil if the other nodes hold every event that damagedID holds.
func (n *Node) checkRebuild(others ClusterStatus, damagedID uint64) error {
	return others.buildSurvey(n.placement.Load()).CheckRebuild(damagedID, others.UnavailablePartitions)
}
