package archiving

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/engine"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/archive"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/node/requests"
	"github.com/wistera/lineal/internal/server/node/rpc"
	"github.com/wistera/lineal/internal/storage"
)

// archiveByteCost estimates the processor time for each repacked or evicted byte.
const archiveByteCost = 10 * time.Nanosecond

// Uploader connects an archive.Archiver to the node. Without Config.Archive, it does nothing.
type Uploader struct {
	*dependencies
	identity       *archiveIdentity
	archiver       atomic.Pointer[archive.Archiver]
	checkStore     rpc.Procedure[storeQuery, storeAnswer]
	checkDeletions rpc.Procedure[[]string, struct{}]
	listLags       rpc.Procedure[lagQuery, map[uint64]archive.Lag]
	startUpload    rpc.Procedure[uint64, struct{}]
}

func newUploader(owner *dependencies) *Uploader {
	u := &Uploader{dependencies: owner, identity: newArchiveIdentity(owner)}
	u.checkStore = rpc.Register(owner.calls, "check_archived_store", u.answerStoreQuery)
	u.checkDeletions = rpc.Register(owner.calls, "check_deletions", u.checkLocalDeletions)
	u.listLags = rpc.Register(owner.calls, "list_archive_lags", u.answerLagQuery)
	u.startUpload = rpc.Register(owner.calls, "start_upload", u.startLocalUpload)
	return u
}

func (u *Uploader) Start() {
	if u.config.Archive.Bucket != nil {
		u.runWithConfig(u.runArchiver)
	}
}

func (u *Uploader) runArchiver(config archive.Config) {
	config.Logger, config.ObserveError, config.HasUsedArchive = u.env.Logger, u.reportLocalDamage, u.identity.hasUsedArchive
	config.MemorySize = u.config.UploadMemorySize
	config.ListTerms, config.ConfirmLeadership = u.listTerms, u.confirmLeadership
	config.GetRestoreSource, config.CheckID = u.getRestoreSource, u.identity.checkID
	config.DeleteStore, config.AbortRevival = u.leaders.DeleteUnchangedStore, u.abortRevival
	if config.EvictsHistory = u.config.LocalHistorySize > 0; config.EvictsHistory {
		config.ConfirmDeletions = u.confirmDeletions
	}
	config.Pace = func(ctx context.Context, size int) {
		u.env.Admission.Charge(ctx, "archive", time.Duration(size)*archiveByteCost)
	}
	archiver := archive.NewArchiver(config)
	u.loadLags(archiver)
	u.archiver.Store(archiver)
	u.env.Goroutines.Go(func() { u.runLagExchange(archiver) })
	archiver.Run(u.env.Context)
}

func (u *Uploader) listTerms(ctx context.Context) (map[uint64]uint64, error) {
	// A history that exceeds the disks must be evicted during its restore.
	if u.env.Placement.Load().IsRestoring() && u.config.LocalHistorySize == 0 {
		return nil, nil
	}
	return nodeenv.RunOnLoop(ctx, u.loop, func(_ time.Time, core *engine.Engine) map[uint64]uint64 {
		terms := map[uint64]uint64{}
		for _, partition := range core.Leader.ListPartitions() {
			terms[partition] = core.Leader.GetTerm(partition)
		}
		return terms
	})
}

func (u *Uploader) confirmLeadership(ctx context.Context, partition, term uint64) error {
	barrier, err := u.leaders.ReadBarrier(ctx, partition)
	if err != nil {
		return err
	} else if barrier.Term != term {
		return fmt.Errorf("partition %d is in term %d, expected %d: %w", partition, barrier.Term, term, backend.ErrUnavailable)
	}
	applied, err := u.disk.DB.ReadApplied(partition)
	return cmp.Or(err, requests.CheckBarrier(u.env.NodeID, partition, applied, barrier))
}

// ChargePush is leader.Config.ChargeUpload.
func (u *Uploader) ChargePush(partition uint64, storeID, clientID string, size int, mayRefuse bool) (isAdmitted bool) {
	archiver := u.archiver.Load()
	return archiver == nil || archiver.ChargePush(partition, storeID, clientID, size, mayRefuse)
}

// BeginShutdown must precede the handover of the node's leaderships.
func (u *Uploader) BeginShutdown() {
	if archiver := u.archiver.Load(); archiver != nil {
		archiver.BeginShutdown()
	}
}

// FlushOwnPartitions waits while the uploads progress, until deadline.
func (u *Uploader) FlushOwnPartitions(ctx context.Context, deadline time.Time) {
	if archiver := u.archiver.Load(); archiver != nil {
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		if err := archiver.Flush(ctx); err != nil {
			u.env.Logger.Warn("the archive lacks the latest changes until the next leader uploads them", "error", err)
		}
		u.storeLags(archiver)
	}
}

func (u *Uploader) GetStatus() *archive.Status {
	if archiver := u.archiver.Load(); archiver != nil {
		return new(archiver.GetStatus())
	} else if bucket := u.config.Archive.Bucket; bucket != nil {
		return &archive.Status{URL: bucket.Locate(""), ClusterID: u.env.Placement.Load().GetUniqueID()}
	}
	return nil
}

// CheckSummary returns the last event of an encoded storage.Summary, if the cluster may leave its events in the archive.
func (u *Uploader) CheckSummary(encoded []byte) (endSeq uint64, _ error) {
	summary, err := storage.DecodeSummary(encoded)
	if err != nil {
		return 0, fmt.Errorf("%s: %w", err.Error(), eventlog.ErrInvalid)
	} else if sourceID := u.getRestoreSource(); sourceID == "" || sourceID != summary.ArchiveID || u.config.Archive.Bucket == nil {
		return 0, fmt.Errorf("only a node with --archive takes summaries, while lineal init --from restores the archive %.64q: %w", summary.ArchiveID, eventlog.ErrInvalid)
	}
	return summary.GetEnd().Seq, nil
}

// GetGracePeriod returns how long the archive keeps the events of a deleted store.
func (u *Uploader) GetGracePeriod() (_ time.Duration, hasArchive bool) {
	return cmp.Or(u.config.Archive.GracePeriod, archive.DefaultGracePeriod), u.config.Archive.Bucket != nil
}
