package archiving

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/server/archive"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
)

const (
	// lagsName is the node value with the storedLags.
	lagsName = "archive_lags"
	// A new leader overstates the lag by up to lagExchangeInterval, until its first upload.
	lagExchangeInterval = 3 * time.Second
)

type lagQuery struct {
	URL        string
	Partitions []uint64
}

type storedLags struct {
	URL  string
	Time time.Time
	Lags map[uint64]archive.Lag
}

func (u *Uploader) answerLagQuery(_ context.Context, query lagQuery) (map[uint64]archive.Lag, error) {
	if archiver := u.archiver.Load(); archiver != nil && query.URL == u.config.Archive.Bucket.Locate("") {
		return archiver.ListLags(query.Partitions), nil
	}
	return map[uint64]archive.Lag{}, nil
}

// loadLags ignores a value that it cannot read, because the peers have the same.
func (u *Uploader) loadLags(archiver *archive.Archiver) {
	var stored storedLags
	value, err := u.disk.DB.ReadNodeValue(lagsName)
	if err == nil && json.Unmarshal(value, &stored) == nil && stored.URL == u.config.Archive.Bucket.Locate("") {
		archiver.LoadLags(stored.Lags, stored.Time)
	}
}

func (u *Uploader) storeLags(archiver *archive.Archiver) {
	value, err := json.Marshal(storedLags{u.config.Archive.Bucket.Locate(""), time.Now(), archiver.ListLags(u.listSharedPartitions()[u.env.NodeID])})
	if err == nil {
		err = u.disk.DB.WriteNodeValue(lagsName, value)
	}
	if err != nil {
		u.env.Logger.Debug("cannot store the archive's lag", "error", err)
	}
}

// listSharedPartitions returns this node's partitions, by the ID of each node that has a replica of them.
func (u *Uploader) listSharedPartitions() map[uint64][]uint64 {
	current, partitions := u.env.Placement.Load(), map[uint64][]uint64{}
	for partition := range uint64(current.PartitionCount()) {
		if nodeIDs := current.Replicas(partition); slices.Contains(nodeIDs, u.env.NodeID) {
			for _, nodeID := range nodeIDs {
				partitions[nodeID] = append(partitions[nodeID], partition)
			}
		}
	}
	return partitions
}

// runLagExchange keeps the lag of the node's replicas, so that it survives leader changes and restarts.
func (u *Uploader) runLagExchange(archiver *archive.Archiver) {
	for isRunning := true; isRunning; isRunning = u.env.Sleep(lagExchangeInterval) {
		partitions := u.listSharedPartitions()
		delete(partitions, u.env.NodeID)
		nodeenv.MapConcurrently(slices.Collect(maps.Keys(partitions)), func(nodeID uint64) (none struct{}) {
			query, callTime := lagQuery{u.config.Archive.Bucket.Locate(""), partitions[nodeID]}, time.Now()
			lags, _ := u.listLags(u.env.Context, nodeID, query) // The next exchange asks a silent node again.
			archiver.MergeLags(lags, callTime)
			return none
		})
		u.storeLags(archiver)
	}
}
