package node

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/base/atomicfile"
	"github.com/wistera/lineal/internal/core/replication"
)

const (
	// WatermarkFileExtension follows Config.PeerFile in the path of the watermark file.
	WatermarkFileExtension = ".watermarks"

	watermarkFileVersion = 1
	watermarkInterval    = 500 * time.Millisecond
)

// watermarkRecord is the content of the watermark file.
type watermarkRecord struct {
	Version   int    `json:"version"`
	ClusterID string `json:"cluster_id"`
	NodeID    uint64 `json:"node_id"`
	replication.Watermarks
}

// watermarkFile keeps the Host's replication.Watermarks beside Config.PeerFile. The node works without it.
type watermarkFile struct {
	*environment
	loop *loop

	// mutex orders the writes.
	mutex sync.Mutex
	// unwritten is nil unless the last write has failed.
	unwritten *replication.Watermarks
}

func (f *watermarkFile) getPath() string { return f.config.PeerFile + WatermarkFileExtension }

// readWatermarks returns none if the file is missing, damaged or from another node.
func (f *watermarkFile) readWatermarks(clusterID string) replication.Watermarks {
	if f.config.PeerFile == "" {
		return replication.Watermarks{}
	}
	var record watermarkRecord
	data, err := os.ReadFile(f.getPath())
	if err == nil {
		err = json.Unmarshal(data, &record)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.env.Logger.Warn("ignoring the watermark file", "path", f.getPath(), "error", err)
	}
	if err != nil || record.Version != watermarkFileVersion || record.ClusterID != clusterID || record.NodeID != f.env.NodeID {
		return replication.Watermarks{}
	}
	return record.Watermarks
}

func (f *watermarkFile) storePeriodically() {
	for f.config.PeerFile != "" && f.env.Sleep(watermarkInterval) {
		f.storeWatermarks(f.env.Context)
	}
}

// storeWatermarks first raises the watermarks for promotions. The next call repeats a write that has failed.
func (f *watermarkFile) storeWatermarks(ctx context.Context, promotions ...replication.Promotion) {
	if f.config.PeerFile == "" {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	// A call that ctx had cancelled would drop the change that it collects.
	current, err := runOnLoop(context.WithoutCancel(ctx), f.loop, func(time.Time) *replication.Watermarks {
		f.loop.engine.Host.PreparePromotions(promotions...)
		return f.loop.engine.Host.CollectWatermarks()
	})
	if current == nil {
		current = f.unwritten
	}
	if err != nil || current == nil {
		return
	}
	data, err := json.Marshal(watermarkRecord{watermarkFileVersion, f.env.Placement.Load().ClusterID, f.env.NodeID, *current})
	if err == nil {
		err = atomicfile.Replace(f.getPath(), data)
	}
	if err == nil {
		f.unwritten = nil
		return
	}
	if f.unwritten == nil {
		f.env.Logger.Warn("cannot write the watermark file; set --peer-file to a writable path outside the data directory", "error", err)
	}
	f.unwritten = current
}
