package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReplicaThatDisappearsDuringItsRead(t *testing.T) {
	for _, test := range []struct {
		name, assignedNodes      string
		isReplaced, expectedPass bool
	}{
		{"moved", "2, 3, 4", true, true},
		{"still assigned", "1, 2, 3", true, false},
		{"not replaced", "2, 3, 4", false, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			histories := []*history{{StoreID: "store"}}
			r := &run{cluster: &cluster{}, random: rand.New(rand.NewPCG(1, 0)), histories: histories}
			var hasDisappeared atomic.Bool
			for nodeID := 1; nodeID <= 4; nodeID++ {
				server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
					if request.URL.Query().Has("limit") {
						hasDisappeared.Store(true)
					}
					switch {
					case strings.HasPrefix(request.URL.Path, "/v1/admin/"):
						_, _ = fmt.Fprintf(response, `{"replicas": [%s]}`, test.assignedNodes)
					case nodeID == 1 && hasDisappeared.Load(), nodeID == 4 && (!hasDisappeared.Load() || !test.isReplaced):
						http.Error(response, `{"error": {"code": "no_replica"}}`, http.StatusNotFound)
					default:
						_, _ = fmt.Fprint(response, `{"events": []}`)
					}
				}))
				t.Cleanup(server.Close)
				r.cluster.Nodes = append(r.cluster.Nodes, &node{Command: []string{"--node-id", fmt.Sprint(nodeID)}})
				r.cluster.urls = append(r.cluster.urls, server.URL)
			}
			ctx := t.Context()
			if !test.expectedPass {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, 500*time.Millisecond)
				defer cancel()
			}
			err := r.readReplicas(ctx)
			violations := checkHistories(histories)
			require.Equal(t, test.expectedPass, err == nil && len(violations) == 0, "error %v, violations %v", err, violations)
		})
	}
}
