package membership

import (
	"context"
	"errors"
	"io/fs"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/core/engine"
	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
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
	// MountPoint is that of the data directory's volume.
	MountPoint string `json:"mount_point,omitempty"`
	replication.Watermarks
}

// WatermarkFile keeps the Host's replication.Watermarks beside Config.PeerFile. The node works without it.
type WatermarkFile struct {
	env      *nodeenv.Environment
	loop     nodeenv.Loop
	peerFile string
	// mountPoint is set by Manager.Open.
	mountPoint string

	// mutex orders the writes.
	mutex sync.Mutex
	// unwritten is nil unless the last write has failed.
	unwritten *replication.Watermarks
}

// NewWatermarkFile returns one that does nothing if peerFile is empty.
func NewWatermarkFile(loop nodeenv.Loop, peerFile string) *WatermarkFile {
	return &WatermarkFile{env: loop.Environment(), loop: loop, peerFile: peerFile}
}

func (f *WatermarkFile) getPath() string { return f.peerFile + WatermarkFileExtension }

// ReadWatermarks returns none if the file is missing, damaged or from another node.
func (f *WatermarkFile) ReadWatermarks(clusterID string) replication.Watermarks {
	if f.peerFile == "" {
		return replication.Watermarks{}
	}
	var record watermarkRecord
	err := readCheckedJSON(f.getPath(), &record)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.env.Logger.Warn("ignoring the watermark file", "path", f.getPath(), "error", err)
	}
	if err != nil || record.Version != watermarkFileVersion || record.ClusterID != clusterID || record.NodeID != f.env.NodeID {
		return replication.Watermarks{}
	}
	return record.Watermarks
}

func (f *WatermarkFile) StorePeriodically() {
	for f.peerFile != "" && f.env.Sleep(watermarkInterval) {
		f.StoreWatermarks(f.env.Context)
	}
}

// StoreWatermarks first raises the watermarks for promotions. The next call repeats a write that has failed.
func (f *WatermarkFile) StoreWatermarks(ctx context.Context, promotions ...replication.Promotion) {
	if f.peerFile == "" {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	// A call that ctx had cancelled would drop the change that it collects.
	current, err := nodeenv.RunOnLoop(context.WithoutCancel(ctx), f.loop, func(_ time.Time, core *engine.Engine) *replication.Watermarks {
		core.Host.PreparePromotions(promotions...)
		return core.Host.CollectWatermarks()
	})
	if current == nil {
		current = f.unwritten
	}
	if err != nil || current == nil {
		return
	}
	err = writeCheckedJSON(f.getPath(), watermarkRecord{watermarkFileVersion, f.env.Placement.Load().ClusterID, f.env.NodeID, f.mountPoint, *current})
	if err == nil {
		f.unwritten = nil
		return
	}
	if f.unwritten == nil {
		f.env.Logger.Warn("cannot write the watermark file; set --peer-file to a writable path outside the data directory", "error", err)
	}
	f.unwritten = current
}
