package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"time"

	"github.com/wistera/lineal/internal/core/startup"
	"github.com/wistera/lineal/internal/server/peer"
)

const (
	// identifyTimeout bounds the delay of a start whose seeds are silent.
	identifyTimeout = time.Second
	// seedCheckInterval applies while the node serves, and startup.RetryInterval while it waits for its seeds.
	seedCheckInterval = 5 * time.Second
)

// clusterMismatchPattern captures the receiver's cluster ID in the refusals of releases 0.2.0 and 0.1.0.
var clusterMismatchPattern = regexp.MustCompile(`, (?:the node that it asked|node \d+) to cluster (.+)$`)

// identifyPeer asks the node at address which cluster it is in.
func (m *Membership) identifyPeer(ctx context.Context, address, clusterID string) (startup.Identity, error) {
	ctx, cancel := context.WithTimeout(ctx, identifyTimeout)
	defer cancel()
	return m.requestIdentity(ctx, address, clusterID)
}

func (m *Membership) requestIdentity(ctx context.Context, address, clusterID string) (identity startup.Identity, err error) {
	data, err := json.Marshal(startup.Request{Kind: startup.KindIdentify, ClusterID: clusterID, Node: m.config.describeSelf(), SeedAddresses: m.config.SeedAddresses})
	if err != nil {
		return identity, err
	}
	response, err := peer.SendRequest(ctx, address, m.config.PeerTLS, data)
	if errors.Is(err, peer.ErrRefused) {
		// Releases up to 0.2.0 do not know the request, but compare the cluster first.
		if match := clusterMismatchPattern.FindStringSubmatch(err.Error()); match != nil {
			return startup.Identity{ClusterID: match[1]}, nil
		}
	}
	if err == nil {
		err = json.Unmarshal(response, &identity)
	}
	return identity, err
}

// identifySeeds returns an answer for each of unknownSeeds, which is zero if the seed is silent.
func (m *Membership) identifySeeds(ctx context.Context, own startup.Identity) ([]startup.Identity, error) {
	answers := mapConcurrently(m.unknownSeeds, func(address string) startup.Identity {
		answer, _ := m.identifyPeer(ctx, address, own.ClusterID) // The seed is asked again.
		if answer.ClusterID != "" && !startup.MatchesClusterName(answer.ClusterID, m.config.ClusterName) {
			// The directory has the configured name, so another cluster has taken the seed's address.
			return startup.Identity{}
		}
		return answer
	})
	for index, answer := range answers {
		if err := own.CheckSeed(m.unknownSeeds[index], answer); err != nil {
			return nil, fmt.Errorf("--join with the data directory %s: %w; use an empty directory, or correct --join", m.config.DataDirectory, err)
		}
	}
	return answers, nil
}

func (m *Membership) describeIdentity(ctx context.Context) (startup.Identity, error) {
	return runOnLoop(ctx, m.loop, func(time.Time) startup.Identity {
		host, current := m.loop.engine.Host, m.placement.Load()
		listed, _ := current.FindNode(host.NodeID())
		return startup.Identity{
			ClusterID: current.ClusterID, NodeID: host.NodeID(), Incarnation: host.Incarnation(), Founder: host.GetFounder(), MapVersion: current.Version,
			HasAssignedID: m.config.hasAssignedID || listed.HasReassignedID,
		}
	})
}

// checkSeeds asks the seeds that the stored map does not list, until one of them confirms it. It stops
// the node if one is in another cluster. Meanwhile a node that is alone in its map acknowledges nothing.
func (m *Membership) checkSeeds() {
	for isFirst, interval := true, time.Duration(0); len(m.unknownSeeds) > 0 && m.sleep(interval); isFirst = false {
		own, err := m.describeIdentity(m.ctx)
		if err != nil {
			return
		}
		// The request must precede the answers, or a seed that started in between would be missed.
		hasJoinRequest := m.hasJoinRequest.Load()
		answers, err := m.identifySeeds(m.ctx, own)
		if err != nil {
			m.stop(err)
			return
		}
		var memberIDs []uint64
		hasNewSeed := false
		for index, answer := range answers {
			if answer.NodeID != 0 && answer.NodeID != own.NodeID {
				m.loop.transport.RecordAddress(answer.NodeID, m.unknownSeeds[index])
				memberIDs = append(memberIDs, answer.NodeID)
			}
			hasNewSeed = hasNewSeed || startup.IsNewSeed(answer, m.config.ClusterName)
		}
		isWaiting, err := runOnLoop(m.ctx, m.loop, func(time.Time) bool {
			manager := m.loop.engine.Manager
			for _, nodeID := range memberIDs {
				manager.ExchangeMaps(nodeID)
			}
			if hasNewSeed && hasJoinRequest && len(memberIDs) == 0 {
				manager.ConfirmNewSeeds()
			}
			return manager.AwaitsSeeds()
		})
		if err != nil || (!isWaiting && len(memberIDs) > 0) {
			return
		}
		if interval = seedCheckInterval; isWaiting {
			interval = startup.RetryInterval
		}
		if isWaiting && isFirst {
			m.logger.Warn("waiting for one of seed_addresses, because the cluster may have grown since the data directory was written",
				"seed_addresses", m.unknownSeeds)
		}
	}
}
