package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
)

const replicaCount = 3

// readReplicas requires the whole log on each of three nodes' own disks.
func (r *run) readReplicas(ctx context.Context) error {
	for _, history := range r.histories {
		// A pass that a move interrupts is repeated. What it has read is checked too.
		if err := waitUntil(ctx, func() error { return r.readStoreReplicas(ctx, history) }); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) readStoreReplicas(ctx context.Context, history *history) error {
	var replicaURLs []string
	for _, nodeURL := range r.cluster.urls {
		pageURL := fmt.Sprintf("%s/v1/stores/%s/events?local=true&after_seq=%d", nodeURL, url.PathEscape(history.StoreID), len(history.Log))
		if status, _, _ := sendRequest(ctx, http.MethodGet, pageURL, nil); status == http.StatusOK {
			replicaURLs = append(replicaURLs, nodeURL)
		}
	}
	if len(replicaURLs) < replicaCount {
		return fmt.Errorf("store %q: only the nodes %v have seq=%d", history.StoreID, replicaURLs, len(history.Log))
	}
	for _, nodeURL := range replicaURLs {
		reader := r.newActor(history, &observer{Name: "replica " + nodeURL, IsComplete: true})
		reader.isReplicaMoved = func() bool {
			return waitUntil(ctx, func() error { return r.checkUnassigned(ctx, history.StoreID, nodeURL) }) == nil
		}
		if reader.readLog(ctx, []string{nodeURL}, "&local=true"); !reader.IsComplete {
			return fmt.Errorf("store %q: the replica on %s moved during its read", history.StoreID, nodeURL)
		}
	}
	return nil
}

// checkUnassigned returns nil if the placement has the replicas of a store on other nodes than nodeURL.
func (r *run) checkUnassigned(ctx context.Context, storeID, nodeURL string) error {
	var store struct {
		Replicas []int `json:"replicas"`
	}
	_, body, err := sendRequest(ctx, http.MethodGet, nodeURL+"/v1/admin/stores/"+url.PathEscape(storeID), nil)
	if err = errors.Join(err, json.Unmarshal(body, &store)); err != nil {
		return err
	}
	if nodeID := r.cluster.getNodeID(nodeURL); len(store.Replicas) < replicaCount || slices.Contains(store.Replicas, nodeID) {
		return fmt.Errorf("store %q is assigned to the nodes %v, expected %d others than %d", storeID, store.Replicas, replicaCount, nodeID)
	}
	return nil
}
