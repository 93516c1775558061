package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/startup"
	"github.com/wistera/lineal/internal/server/peer"
)

func (m *Membership) listSeedAddresses() []string {
	addresses := slices.Clone(m.config.SeedAddresses)
	for _, initial := range m.config.InitialNodes {
		if initial.ID != m.config.NodeID {
			addresses = append(addresses, cmp.Or(m.config.DialAddresses[initial.ID], initial.PeerAddress))
		}
	}
	return addresses
}

// askCluster repeats request until some node accepts it or Config.StartTimeout has passed.
func (m *Membership) askCluster(ctx context.Context, request startup.Request) ([]byte, error) {
	addresses := m.listSeedAddresses()
	if len(addresses) == 0 {
		return nil, errors.New("no other node is configured")
	}
	data, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, m.config.StartTimeout)
	defer cancel()
	var failure error
	for attempt := 0; ; attempt++ {
		response, err := peer.SendRequest(ctx, addresses[attempt%len(addresses)], m.config.PeerTLS, data)
		if err == nil {
			return response, nil
		}
		// A node's reason says more than a failure to reach another one.
		if errors.Is(err, peer.ErrRefused) || !errors.Is(failure, peer.ErrRefused) && (failure == nil || ctx.Err() == nil) {
			if failure == nil {
				m.logger.Warn("waiting for the cluster", "request", request.Kind, "error", err)
			}
			failure = err
		}
		if _, err := receiveResult(ctx, m.environment, time.After(startup.RetryInterval)); err != nil {
			return nil, failure
		}
	}
}
