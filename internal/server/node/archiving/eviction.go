package archiving

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/engine"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/admission"
	"github.com/wistera/lineal/internal/server/archive"
	"github.com/wistera/lineal/internal/server/logread"
	"github.com/wistera/lineal/internal/server/node/nodeenv"
	"github.com/wistera/lineal/internal/server/objectstore"
	"github.com/wistera/lineal/internal/storage"
)

const (
	// archiveURLName is the node value with the --archive of the previous start.
	archiveURLName      = "archive_url"
	archiveCheckTimeout = 30 * time.Second
	// coldCachePeriod bounds the time for which a node that has missed a deletion keeps that store's events in memory.
	coldCachePeriod = 10 * time.Minute
	// The status reports a failure once it has lasted for minEvictionFailureCount rounds.
	minEvictionFailureCount = 3
)

// EvictionStatus describes a node with Config.LocalHistorySize.
type EvictionStatus struct {
	LocalHistoryBytes    int64 `json:"local_history_bytes"`
	MaxLocalHistoryBytes int64 `json:"max_local_history_bytes"`
	// Error is set while evictions keep failing.
	Error string `json:"error,omitempty"`
}

// Eviction moves old blocks out of this node's replicas, and reads them from the archive.
type Eviction struct {
	*dependencies
	// reader is nil without an archive. A snapshot brings evicted blocks to a node without Config.LocalHistorySize too.
	reader  *archive.ColdReader
	meter   objectstore.Meter
	evictor archive.Evictor
	status  atomic.Pointer[EvictionStatus]
}

func newEviction(owner *dependencies) *Eviction {
	e := &Eviction{dependencies: owner}
	if e.meter.Bucket = e.config.Archive.Bucket; e.meter.Bucket != nil {
		e.reader = archive.NewColdReader(&e.meter, e.config.CacheSize)
	}
	if e.config.LocalHistorySize > 0 {
		e.status.Store(&EvictionStatus{MaxLocalHistoryBytes: e.config.LocalHistorySize})
	}
	return e
}

// CheckArchive refuses a start without the archive that has the evicted events. An unchanged URL is accepted
// without a request, because neither an outage of the archive nor damage to it may stop the node.
func (e *Eviction) CheckArchive(ctx context.Context, partitionCount int) error {
	db, url, archiveID := e.disk.DB, "", ""
	if e.reader != nil {
		url = e.meter.Locate("")
	}
	previousURL, err := db.ReadNodeValue(archiveURLName)
	if err != nil || url != "" && url == string(previousURL) {
		return err
	}
	for partition := range uint64(partitionCount) {
		// Damage here is left to the repair of the replica.
		storeID, expectedID, _ := db.FindEvictedStore(partition, archiveID)
		if storeID == "" {
			continue
		}
		cause := errors.New("the node has no --archive")
		if url != "" {
			ctx, cancel := context.WithTimeout(ctx, archiveCheckTimeout)
			description, err := archive.ReadDescription(ctx, &e.meter)
			if cancel(); err != nil {
				cause = err
			} else if archiveID = description.ID; archiveID == expectedID {
				continue
			} else {
				cause = fmt.Errorf("%s is the archive %s", url, archiveID)
			}
		}
		// Only the text of cause is kept, because damage to the archive is not damage to the database.
		return fmt.Errorf("old events of store %q are only in the archive %s, but %v; start the node with --archive %s, or with a copy of all its objects",
			storeID, expectedID, cause.Error(), cmp.Or(string(previousURL), "URL"))
	}
	if url == "" {
		return nil
	}
	// The ID is written first, because the next start accepts url unchecked, and only the ID prevents a second archive there.
	if archiveID != "" {
		if err := writeArchiveID(db, url, archiveID); err != nil {
			return err
		}
	}
	return db.WriteNodeValue(archiveURLName, []byte(url))
}

// FetchBlocks returns blocks unchanged unless they are evicted. It holds nothing that other reads need while it waits.
func (e *Eviction) FetchBlocks(ctx context.Context, storeID string, blocks []eventlog.Block) ([]eventlog.Block, error) {
	if len(blocks) == 0 || !storage.IsEvicted(blocks[0]) {
		return blocks, nil
	}
	fetched, err := []eventlog.Block(nil), fmt.Errorf("node %d runs without --archive", e.env.NodeID)
	if logread.ReportWait(ctx); e.reader != nil {
		fetched, err = e.reader.ReadBlocks(ctx, e.env.Placement.Load().FindPartition(storeID), storeID, blocks)
	}
	if err != nil {
		return nil, backend.UnavailableError(storage.NewArchiveError(storeID, blocks[0].Start.Seq, err).Error())
	}
	var cost time.Duration
	for _, block := range fetched {
		if !block.IsCompressed {
			cost += time.Duration(block.PlainSize) * archiveByteCost
		}
	}
	if cost > 0 {
		if grant, err := e.env.Admission.Admit(ctx, admission.Work{Class: admission.ClassCatchUp, StoreID: storeID, Cost: cost, IsBlocking: true}); err == nil {
			defer grant.Finish(cost)
		}
	}
	return storage.CompleteBlocks(blocks, fetched), nil
}

func (e *Eviction) Start() {
	if e.reader == nil {
		return
	}
	e.env.Goroutines.Go(func() {
		defer e.reader.Close()
		for e.env.Sleep(coldCachePeriod) {
			e.reader.EmptyCaches()
		}
	})
	if e.runWithConfig(e.renewHoldPeriodically); e.config.LocalHistorySize > 0 {
		e.runWithConfig(e.evictPeriodically)
	}
}

func (e *Eviction) renewHoldPeriodically(config archive.Config) {
	holder, hasFailed := archive.Holder{Config: config}, false
	for isRunning := true; isRunning; isRunning = e.env.Sleep(cmp.Or(config.Interval, archive.DefaultInterval)) {
		err := holder.RenewHold(e.env.Context)
		if err != nil && !hasFailed && e.env.Context.Err() == nil {
			e.env.Logger.Warn("cannot protect the evicted events from a later owner of the archive", "error", err)
		}
		hasFailed = err != nil
	}
}

func (e *Eviction) evictPeriodically(config archive.Config) {
	evictor := &e.evictor
	evictor.DB, evictor.Reader, evictor.ClusterID, evictor.ObserveError = e.disk.DB, e.reader, config.Cluster.ClusterID, e.reportLocalDamage
	evictor.Pace = func(ctx context.Context, size int) {
		e.env.Admission.Charge(ctx, "eviction", time.Duration(size)*archiveByteCost)
	}
	for failureCount := 0; e.env.Sleep(cmp.Or(e.config.Archive.Interval, archive.DefaultInterval)); {
		groups, err := nodeenv.RunOnLoop(e.env.Context, e.loop, func(_ time.Time, core *engine.Engine) []uint64 { return core.Host.ListGroups() })
		if err != nil {
			continue
		}
		status := &EvictionStatus{MaxLocalHistoryBytes: e.config.LocalHistorySize}
		status.LocalHistoryBytes, err = evictor.EvictBlocks(e.env.Context, groups, e.config.LocalHistorySize)
		if failureCount++; err == nil || e.env.Context.Err() != nil {
			failureCount = 0
		} else if failureCount >= minEvictionFailureCount {
			status.Error = err.Error()
		}
		if e.status.Store(status); failureCount == minEvictionFailureCount {
			e.env.Logger.Warn("cannot evict old history", "error", err)
		}
	}
}

// ConfigureStorage lets the database read its evicted events.
func (e *Eviction) ConfigureStorage(options *storage.Options) {
	if e.reader != nil {
		options.ReadArchive = e.reader.ReadForStorage
	}
}

// EmptyCaches forgets the evicted events that were read.
func (e *Eviction) EmptyCaches() {
	if e.reader != nil {
		e.reader.EmptyCaches()
	}
}

// GetStatus returns nil on a node that keeps all history.
func (e *Eviction) GetStatus() *EvictionStatus { return e.status.Load() }

// CountColdReads returns the number of requests to the archive.
func (e *Eviction) CountColdReads() (readCount uint64, hasArchive bool) {
	return e.meter.ReadCount.Load(), e.reader != nil
}

// GetEvictedSize returns the bytes of the records that have left this node since its start.
func (e *Eviction) GetEvictedSize() int64 { return e.evictor.EvictedSize.Load() }
