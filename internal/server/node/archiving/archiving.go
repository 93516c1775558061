// Package archiving connects a node to the archive: it uploads the history of the led partitions,
// evicts old blocks from the replicas, and reads them back.
package archiving

import (
	"errors"

	"github.com/wistera/lineal/internal/server/archive"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/server/node/datadir"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/node/requests"
	"github.com/wistera/lineal/internal/server/node/rpc"
	"github.com/wistera/lineal/internal/storage"
)

// Config holds the settings of an Uploader and an Eviction. Without Archive.Bucket, they do nothing.
type Config struct {
	Archive archive.Config
	// LocalHistorySize, if positive, bounds the records of the sealed blocks that the node keeps.
	LocalHistorySize int64
	// UploadMemorySize and CacheSize, which is for evicted events, are in bytes.
	UploadMemorySize int64
	CacheSize        int
}

// dependencies is what an Uploader and an Eviction use of the node.
type dependencies struct {
	env     *nodeenv.Environment
	config  Config
	loop    nodeenv.Loop
	disk    *datadir.Disk
	calls   *rpc.Calls
	leaders *requests.Client
}

// New must precede the opening of disk, which needs Eviction.ConfigureStorage.
func New(config Config, loop nodeenv.Loop, disk *datadir.Disk, calls *rpc.Calls, leaders *requests.Client) (*Uploader, *Eviction) {
	shared := &dependencies{env: loop.Environment(), config: config, loop: loop, disk: disk, calls: calls, leaders: leaders}
	uploader, eviction := newUploader(shared), newEviction(shared)
	eviction.evictor.CheckID = uploader.identity.checkID
	return uploader, eviction
}

// runWithConfig calls run in a goroutine once the cluster has its unique ID, which an upgraded one draws after its start.
func (d *dependencies) runWithConfig(run func(archive.Config)) {
	d.env.Goroutines.Go(func() {
		for d.env.Placement.Load().GetUniqueID() == "" {
			if !d.env.Sleep(requests.BarrierPollInterval) {
				return
			}
		}
		config, current := d.config.Archive, d.env.Placement.Load()
		config.DB, config.Cluster = d.disk.DB, backupwire.Source{ClusterID: current.GetUniqueID(), PartitionCount: current.PartitionCount()}
		if current.ClusterID != config.Cluster.ClusterID {
			config.LegacyClusterID = current.ClusterID
		}
		run(config)
	})
}

func (d *dependencies) getRestoreSource() string {
	if current := d.env.Placement.Load(); current.IsRestoring() {
		return current.BackupID
	}
	return ""
}

// reportLocalDamage keeps damage to the archive from starting the repair of a replica.
func (d *dependencies) reportLocalDamage(partition uint64, err error) {
	if local, isLocal := errors.AsType[*storage.GroupError](err); isLocal {
		d.loop.ReportDamage(partition, local)
	}
}
