package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/archive"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/node/rpc"
	"github.com/wistera/lineal/internal/storage"
)

const (
	archiveFlushTimeout  = 2 * time.Second
	archiveMemoryDivisor = 16
	// archiveByteCost estimates the processor time for each uploaded or repacked byte.
	archiveByteCost = 10 * time.Nanosecond
)

// archiveUploader connects an archive.Archiver to the node. Without Config.Archive, it does nothing.
type archiveUploader struct {
	*Backend
	identity       *archiveIdentity
	archiver       atomic.Pointer[archive.Archiver]
	flushPartition rpc.Procedure[uint64, struct{}]
}

func newArchiveUploader(owner *Backend) *archiveUploader {
	u := &archiveUploader{Backend: owner, identity: newArchiveIdentity(owner)}
	u.flushPartition = rpc.Register(owner.calls, "flush_archive", func(ctx context.Context, partition uint64) (struct{}, error) {
		if archiver := u.archiver.Load(); archiver != nil {
			return struct{}{}, archiver.Flush(ctx, partition)
		}
		return struct{}{}, archive.ErrNotLeader
	})
	return u
}

func (u *archiveUploader) start() {
	config, current := u.config.Archive, u.env.Placement.Load()
	if config.Bucket == nil {
		return
	}
	config.Cluster = backupwire.Source{ClusterID: current.ClusterID, PartitionCount: current.PartitionCount()}
	config.DB, config.Logger, config.ObserveError = u.replicas.disk.DB, u.env.Logger, u.reportLocalDamage
	config.MemorySize = u.config.MemoryBudget / archiveMemoryDivisor
	config.ListTerms, config.ConfirmLeadership = u.listTerms, u.confirmLeadership
	config.GetRestoreSource, config.CheckID = u.getRestoreSource, u.identity.checkID
	config.Pace = func(ctx context.Context, size int) {
		u.env.Admission.Charge(ctx, "archive", time.Duration(size)*archiveByteCost)
	}
	archiver := archive.NewArchiver(config)
	u.archiver.Store(archiver)
	u.env.Goroutines.Go(func() { archiver.Run(u.env.Context) })
}

func (b *Backend) getRestoreSource() string {
	if current := b.env.Placement.Load(); current.IsRestoring() {
		return current.BackupID
	}
	return ""
}

// checkSummary returns the last event of an encoded storage.Summary, if the cluster may leave its events in the archive.
func (b *Backend) checkSummary(encoded []byte) (endSeq uint64, _ error) {
	summary, err := storage.DecodeSummary(encoded)
	if err != nil {
		return 0, fmt.Errorf("%s: %w", err.Error(), eventlog.ErrInvalid)
	} else if sourceID := b.getRestoreSource(); sourceID == "" || sourceID != summary.ArchiveID || b.config.Archive.Bucket == nil {
		return 0, fmt.Errorf("only a node with --archive takes summaries, while lineal init --from restores the archive %.64q: %w", summary.ArchiveID, eventlog.ErrInvalid)
	}
	return summary.GetEnd().Seq, nil
}

// reportLocalDamage keeps damage to the archive from starting the repair of a replica.
func (b *Backend) reportLocalDamage(partition uint64, err error) {
	if local, isLocal := errors.AsType[*storage.GroupError](err); isLocal {
		b.replicas.ReportDamage(partition, local)
	}
}

func (u *archiveUploader) listTerms(ctx context.Context) (map[uint64]uint64, error) {
	// A history that exceeds the disks must be evicted during its restore.
	if u.env.Placement.Load().IsRestoring() && u.config.LocalHistorySize == 0 {
		return nil, nil
	}
	return runOnLoop(ctx, u.loop, func(time.Time) map[uint64]uint64 {
		terms := map[uint64]uint64{}
		for _, partition := range u.loop.engine.Leader.ListPartitions() {
			terms[partition] = u.loop.engine.Leader.GetTerm(partition)
		}
		return terms
	})
}

func (u *archiveUploader) confirmLeadership(ctx context.Context, partition, term uint64) error {
	barrier, err := u.readBarrier(ctx, partition)
	if err != nil {
		return err
	} else if barrier.Term != term {
		return fmt.Errorf("partition %d is in term %d, expected %d: %w", partition, barrier.Term, term, backend.ErrUnavailable)
	}
	applied, err := u.replicas.disk.DB.ReadApplied(partition)
	return cmp.Or(err, u.replicas.checkBarrier(partition, applied, barrier))
}

// flushStore returns nil once the leader has uploaded what the store had before the call.
func (u *archiveUploader) flushStore(ctx context.Context, storeID string) (err error) {
	ctx, cancel := context.WithTimeout(ctx, archiveFlushTimeout)
	defer cancel()
	partition := u.env.Placement.Load().FindPartition(storeID)
	for ctx.Err() == nil {
		results := nodeenv.MapConcurrently(u.env.Placement.Load().Replicas(partition), func(nodeID uint64) error {
			_, err := u.flushPartition(ctx, nodeID, partition)
			return err
		})
		if slices.Contains(results, nil) {
			return nil
		}
		u.env.Sleep(barrierPollInterval)
	}
	return fmt.Errorf("partition %d was not uploaded within %v", partition, archiveFlushTimeout)
}

func (u *archiveUploader) flushOwnPartitions(ctx context.Context) {
	if archiver := u.archiver.Load(); archiver != nil {
		ctx, cancel := context.WithTimeout(ctx, archiveFlushTimeout)
		defer cancel()
		if err := archiver.Flush(ctx, archiver.ListPartitions()...); err != nil && !errors.Is(err, archive.ErrNotLeader) {
			u.env.Logger.Warn("the archive lacks the latest changes until the next leader uploads them", "error", err)
		}
	}
}

func (u *archiveUploader) getStatus() *archive.Status {
	if archiver := u.archiver.Load(); archiver != nil {
		return new(archiver.GetStatus())
	}
	return nil
}

// Describe declares nothing, because a node without an archive has no metrics of it.
func (*archiveUploader) Describe(chan<- *prometheus.Desc) {}

func (u *archiveUploader) Collect(output chan<- prometheus.Metric) {
	status := u.getStatus()
	if status == nil {
		return
	}
	lag := prometheus.NewDesc("lineal_archive_lag_seconds", "Time since the archive last had all changes of every partition that this node leads.", nil, nil)
	output <- prometheus.MustNewConstMetric(lag, prometheus.GaugeValue, status.LagSeconds)
	output <- newGauge("archive_failing_partitions", "Led partitions whose uploads or repacks keep failing.", status.FailingPartitionCount)
	output <- newCounter("archive_read_requests", "Requests that read an object of the archive.", status.ReadCount)
	output <- newCounter("archive_write_requests", "Requests that write, list or delete objects of the archive.", status.WriteCount)
	output <- newCounter("archive_written_bytes", "Bytes written to the archive.", status.WrittenBytes)
}

func describeArchiveProblems(members []MemberStatus) (problems []string) {
	members = slices.DeleteFunc(slices.Clone(members), func(member MemberStatus) bool { return member.Status == nil })
	hasArchive := slices.ContainsFunc(members, func(member MemberStatus) bool { return member.Archive != nil })
	var first *MemberStatus
	for _, member := range members {
		report := func(format string, arguments ...any) {
			problems = append(problems, fmt.Sprintf("Node %d ", member.NodeID)+fmt.Sprintf(format, arguments...))
		}
		if member.Eviction != nil && member.Eviction.Error != "" {
			report("cannot evict old history, so its disk is filling: %.600s.", member.Eviction.Error)
		}
		switch status := member.Archive; {
		case status == nil && hasArchive:
			report("runs without --archive, so the partitions that it leads are not backed up.")
		case status == nil:
		case status.Error != "":
			report("cannot update the archive for %d partitions, and is %.0f s behind: %.600s.", status.FailingPartitionCount, status.LagSeconds, status.Error)
		case status.IsLagging:
			report("is %.0f s behind with the archive.", status.LagSeconds)
		case status.ID != "" && first == nil:
			first = &member
		case status.ID != "" && status.ID != first.Archive.ID:
			report("writes another archive (%s) than node %d, so neither is complete. All nodes need the same bucket or shared directory.", status.URL, first.NodeID)
		}
	}
	return problems
}
