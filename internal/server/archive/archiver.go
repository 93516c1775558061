package archive

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/server/objectstore"
	"github.com/wistera/lineal/internal/storage"
)

const (
	// DefaultInterval leaves as much time again for an election and a repeated upload, within a loss of 30 s.
	DefaultInterval = 15 * time.Second
	// DefaultGracePeriod is the time for which a deleted store stays restorable.
	DefaultGracePeriod = 7 * 24 * time.Hour

	maxPollInterval = 500 * time.Millisecond
	// An upload or a repack takes up to smallJobSize bytes of memory, unless it has one of the few large buffers.
	smallJobSize, largeJobSize     = 2 << 20, 24 << 20
	minUploadCount, maxUploadCount = 8, 64
	maxLargeUploadCount            = 8
	warningInterval                = 30 * time.Second
)

// Config connects an Archiver to its node.
type Config struct {
	Bucket objectstore.Bucket
	// The ClusterID of Cluster is unique.
	Cluster backupwire.Source
	// LegacyClusterID, if set, is the cluster's ID in the archives of release 0.4.0, which other clusters may have too.
	// HasUsedArchive then reports whether a node of this cluster has accepted the archive with archiveID before.
	LegacyClusterID string
	HasUsedArchive  func(ctx context.Context, archiveID string) bool
	DB              *storage.DB
	// Interval is the time between two uploads of a partition that has changes.
	Interval, GracePeriod time.Duration
	// MemorySize, in bytes, sets the number of concurrent uploads and repacks. It is a target, not a limit.
	MemorySize int64
	// ListTerms returns the term of each partition that this node should upload.
	ListTerms func(context.Context) (map[uint64]uint64, error)
	// ConfirmLeadership returns nil if term has lasted until after the call began, and DB has everything acknowledged before.
	ConfirmLeadership func(ctx context.Context, partition, term uint64) error
	// CheckID fails if Bucket had another archive than the one with archiveID, which is empty before one is created.
	CheckID func(ctx context.Context, archiveID string) error
	// ConfirmDeletions, if set, fails unless every replica has applied the deletions of storeIDs, which are then purged.
	ConfirmDeletions func(ctx context.Context, partition uint64, storeIDs []string) error
	// DeleteStore deletes a store unless it has left the generation of log, or has another head than headSeq.
	DeleteStore func(ctx context.Context, log eventlog.LogID, headSeq uint64) error
	// AbortRevival is like DeleteStore, but leaves a store whose revival has ended. A failed condition is no error.
	AbortRevival func(ctx context.Context, log eventlog.LogID, headSeq uint64) (isAborted bool, _ error)
	// EvictsHistory makes an unfinished revival upload the events that the archive lacks, so that the nodes can evict them.
	EvictsHistory bool
	// GetRestoreSource, if set, returns the ID of the backup or archive whose restore has not ended, or "". Until then no upload is complete.
	GetRestoreSource func() string
	// ObserveError, if set, gets each failure, which may be damage to DB.
	ObserveError func(partition uint64, err error)
	// Pace, if set, waits until a repack of size bytes is admitted. An upload never waits: its
	// cost follows from pushes that were admitted, and an overload must not widen a disaster's loss.
	Pace   func(ctx context.Context, size int)
	Logger *slog.Logger

	limits sizeLimits
}

// Status describes the partitions of one node.
type Status struct {
	URL string `json:"url"`
	// ID is that of the archive, once the node has reached it.
	ID string `json:"id,omitempty"`
	// ClusterID identifies the node's cluster as an owner.
	ClusterID string `json:"cluster_id"`
	// KeepReason says why the archive keeps a deleted store beyond its grace period, if it does.
	KeepReason string `json:"keep_reason,omitempty"`
	// LagSeconds is the time since the oldest partition was last complete in the archive, under any leader.
	LagSeconds float64 `json:"lag_s"`
	// IsLagging means that LagSeconds exceeds two intervals, and at least 30 s.
	IsLagging bool `json:"is_lagging,omitempty"`
	// FailingPartitionCount counts the partitions whose uploads or repacks keep failing. Error is that of one.
	FailingPartitionCount int    `json:"failing_partition_count,omitempty"`
	Error                 string `json:"error,omitempty"`
	// These count the requests and bytes since the node's start.
	ReadCount    uint64 `json:"read_count"`
	WriteCount   uint64 `json:"write_count"`
	WrittenBytes uint64 `json:"written_bytes"`
}

// Archiver uploads the partitions that its node leads. It is safe for concurrent use.
type Archiver struct {
	config                           Config
	meter                            *objectstore.Meter
	uploadResources, repackResources resources
	uploadSlots                      *ageSemaphore
	repackSlots                      chan struct{}
	warnings                         rate.Sometimes
	nodePacer                        *pushPacer

	// tasksByPartition has the entries of partitions, for ChargePush, which must take no lock.
	tasksByPartition sync.Map

	// claimLock guards claimErr and claimTime. A change of archiveID needs both locks.
	claimLock chan struct{}
	claimErr  error
	claimTime time.Time

	mutex      sync.Mutex
	archiveID  string
	partitions map[uint64]*partitionTask
	lagStarts  map[uint64]lagStart
	// Before quietEndTime, no lag is a problem.
	quietEndTime time.Time
	isStopping   bool
}

// NewArchiver sends no request.
func NewArchiver(config Config) *Archiver {
	config.Interval, config.limits = cmp.Or(config.Interval, DefaultInterval), cmp.Or(config.limits, defaultLimits)
	config.GracePeriod = cmp.Or(config.GracePeriod, DefaultGracePeriod)
	meter := &objectstore.Meter{Bucket: config.Bucket}
	config.Bucket = meter
	uploadCount := min(max(config.MemorySize/2/smallJobSize, minUploadCount), maxUploadCount)
	largeCount := min(max(config.MemorySize/2/largeJobSize, 1), maxLargeUploadCount)
	return &Archiver{
		config: config, meter: meter, nodePacer: newPushPacer(config.limits, config.getMaxLag()),
		uploadResources: resources{config.limits, make(chan struct{}, largeCount), nil},
		repackResources: resources{config.limits, make(chan struct{}, (largeCount+3)/4), config.Pace},
		uploadSlots:     &ageSemaphore{minHolderCount: minTransitCount, capacity: uploadCount}, repackSlots: make(chan struct{}, uploadCount/4),
		warnings: rate.Sometimes{Interval: warningInterval}, claimLock: make(chan struct{}, 1), partitions: map[uint64]*partitionTask{},
		lagStarts: map[uint64]lagStart{}, quietEndTime: time.Now().Add(startupQuietPeriod),
	}
}

// Run returns when ctx has ended and all work has stopped.
func (a *Archiver) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for ctx.Err() == nil {
		if terms, err := a.config.ListTerms(ctx); err == nil {
			a.updateTasks(ctx, terms, &tasks)
		}
		select {
		case <-time.After(min(a.config.Interval/2, maxPollInterval)):
		case <-ctx.Done():
		}
	}
}

func (a *Archiver) updateTasks(ctx context.Context, terms map[uint64]uint64, tasks *sync.WaitGroup) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for partition, task := range a.partitions {
		if term, isLeader := terms[partition]; isLeader && (term != task.term || task.isDeposed()) {
			task.cancel()
		} else if !isLeader && !task.isDeposed() {
			task.deposalTime = time.Now()
			task.requestUpload()
		}
		// A successor starts only after the end, so that a partition has one tracker.
		select {
		case <-task.done:
			delete(a.partitions, partition)
			a.tasksByPartition.Delete(partition)
		default:
		}
	}
	for partition, term := range terms {
		if a.partitions[partition] == nil {
			task := a.newTask(ctx, partition, term)
			a.partitions[partition] = task
			a.tasksByPartition.Store(partition, task)
			a.recordLag(partition, lagStart{time: time.Now()})
			tasks.Go(task.run)
		}
	}
}

// claim verifies that the archive belongs to the cluster. All partitions share one attempt.
func (a *Archiver) claim(ctx context.Context) error {
	callTime := time.Now()
	release, err := acquireSlot(ctx, a.claimLock)
	if err != nil {
		return err
	}
	defer release()
	if age := callTime.Sub(a.claimTime); age >= a.config.Interval || a.claimErr != nil && age >= a.getMinRetryDelay() {
		description, err := claimArchive(ctx, &a.config, a.archiveID)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if a.claimErr, a.claimTime = err, time.Now(); err == nil {
			a.mutex.Lock()
			defer a.mutex.Unlock()
			a.archiveID = description.ID
		}
	}
	return a.claimErr
}

func (a *Archiver) getRestoreSource() string {
	if a.config.GetRestoreSource == nil {
		return ""
	}
	return a.config.GetRestoreSource()
}

// isRestoreSource means that a repack would change the summaries from which an interrupted restore must resume.
func (a *Archiver) isRestoreSource() bool {
	sourceID := a.getRestoreSource()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return sourceID != "" && sourceID == a.archiveID
}

func (a *Archiver) getMinRetryDelay() time.Duration {
	return min(a.config.Interval, DefaultInterval) / 32
}

func acquireSlot(ctx context.Context, slots chan struct{}) (release func(), _ error) {
	select {
	case slots <- struct{}{}:
		return func() { <-slots }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// ErrNotLeader means that this node does not upload a partition, or not yet.
var ErrNotLeader = errors.New("the node does not upload the partition")

// RequestUpload uploads partition at once, if this node does.
func (a *Archiver) RequestUpload(partition uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if task := a.partitions[partition]; task != nil {
		task.requestUpload()
	}
}

// GetStatus does not wait for the bucket.
func (a *Archiver) GetStatus() Status {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	status, lag := Status{URL: a.config.Bucket.Locate(""), ID: a.archiveID, ClusterID: a.config.Cluster.ClusterID}, time.Duration(0)
	for _, partition := range slices.Sorted(maps.Keys(a.partitions)) {
		task := a.partitions[partition]
		if !task.isLeading() {
			continue
		}
		status.KeepReason = cmp.Or(status.KeepReason, task.keepReason)
		lag = max(lag, time.Since(a.lagStarts[partition].time))
		if err := cmp.Or(task.uploads.getLastingError(), task.repacks.getLastingError()); err != nil {
			status.FailingPartitionCount, status.Error = status.FailingPartitionCount+1, cmp.Or(status.Error, err.Error())
		}
	}
	status.LagSeconds, status.IsLagging = lag.Seconds(), lag > a.config.getMaxLag() && time.Now().After(a.quietEndTime)
	status.ReadCount, status.WriteCount, status.WrittenBytes = a.meter.ReadCount.Load(), a.meter.WriteCount.Load(), a.meter.WrittenSize.Load()
	return status
}
