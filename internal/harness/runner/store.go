package runner

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/device/decoding"
	"github.com/wistera/lineal/internal/harness/app"
	"github.com/wistera/lineal/internal/harness/checker"
	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/harness/link"
	"github.com/wistera/lineal/internal/harness/report"
	"github.com/wistera/lineal/internal/harness/workload"
)

const (
	// releaseIntervalPerDevice gives the number of events between two calls of releaseEvents.
	releaseIntervalPerDevice = 8
	// minSharingDeviceCount is the size from which a store's devices share decoded messages.
	minSharingDeviceCount = 8
	// devicesPerLoopTurn is the number of consecutive devices of a store that share a loop.
	devicesPerLoopTurn = 8
	// maxCachedBlocksSize covers a backlog of about 200,000 events.
	maxCachedBlocksSize = 128 << 20
	// The cached frames cover about 10 s of three nodes' streams, for the slowest links.
	minCachedFramesSize, cachedFramesSizePerRate, maxCachedFramesSize = 4 << 20, 24 << 10, 256 << 20
	// cachedFramesSizePerReturn allows for the upload of a returning device, and for the streams that it starts.
	cachedFramesSizePerReturn = 256 << 10
)

// storeRun is one store of a run, with its devices and readers.
type storeRun struct {
	*generator
	*app.Store
	statistics *groupStatistics
	recorder   *history.StoreRecorder
	cursors    map[int]client.Cursor
	// location is from before the devices connected. onlineCount is the number of those that do so at the start.
	location    location
	onlineCount int
	// decodeCache and batchDigests are nil if each device decodes for itself.
	decodeCache    *decoding.Cache
	batchDigests   *history.BatchDigests
	timeline       timeline
	firstLoopIndex int
	devices        []*device
	// usesFaultyNode is indexed like devices, and describes the start of the latest fault.
	usesFaultyNode []atomic.Bool
	readers        []*reader
}

func (c *Config) sharesDecoding(source *workload.Store) bool {
	return source.Group.DeviceCount >= minSharingDeviceCount && !c.HasPrivateDecoders
}

// preloadStore generates the preloaded events and imports those that the store lacks.
func (g *generator) preloadStore(ctx context.Context, source *workload.Store) (*storeRun, error) {
	if err := g.config.checkFilteredDevices(source); err != nil {
		return nil, err
	}
	store := app.NewStore(source, g.config.StorePrefix+source.Name(), g.config.ConflictScope)
	nodes, err := g.locator.locateStore(ctx, store.ID)
	if err != nil {
		return nil, err
	}
	importer, err := g.endpoint.anyNodes[nodes[0]].NewImporter(ctx, store.ID, 0)
	if err != nil {
		return nil, fmt.Errorf("preload store %q: %w", store.ID, err)
	}
	preload, err := store.Preload(ctx, func(records []byte, eventCount int) error {
		defer g.doneCounts[preloading].Add(int64(eventCount))
		return importer.AddRecords(records, eventCount)
	})
	if _, closeErr := importer.Close(); err == nil {
		err = closeErr
	}
	if errors.Is(err, client.ErrHistoryMismatch) || importer.SkippedSeq() > uint64(store.PreloadCount) {
		return nil, fmt.Errorf("store %q holds %d events of another run: choose a new --store-prefix", store.ID, importer.SkippedSeq())
	}
	if err != nil {
		return nil, fmt.Errorf("preload store %q: %w", store.ID, err)
	}
	if g.config.IsPreloadOnly {
		return &storeRun{}, nil
	}
	s := &storeRun{
		generator: g, Store: store, statistics: g.statistics[source.GroupIndex], cursors: preload.Cursors, location: nodes,
		recorder: g.recorder.OpenStore(store.ID, preload.History), timeline: timeline{preloadCount: preload.History.EventCount},
	}
	s.firstLoopIndex = int(g.nextLoopIndex.Add(1))
	s.recorder.Reduce = store.ReduceFullView
	s.timeline.splitWriterTime = s.splitWriterTime
	if g.config.sharesDecoding(source) {
		s.batchDigests = new(history.BatchDigests)
		framesSize := minCachedFramesSize + source.EventRate*cachedFramesSizePerRate
		for _, rule := range source.Group.OfflineRules {
			framesSize += float64(rule.DeviceCount * cachedFramesSizePerReturn)
		}
		s.decodeCache = decoding.NewCache(maxCachedBlocksSize, int(min(framesSize, maxCachedFramesSize)))
	}
	s.usesFaultyNode = make([]atomic.Bool, source.Group.DeviceCount)
	for index := range source.Group.DeviceCount {
		if s.devices = append(s.devices, newDevice(s, index, s.selectLoop(index))); !s.devices[index].StartsOffline {
			s.onlineCount++
		}
	}
	return s, nil
}

// selectLoop keeps a small store on one loop, so that its shared state stays in one core's cache.
func (s *storeRun) selectLoop(deviceIndex int) *link.Loop {
	return &s.loops[(s.firstLoopIndex+deviceIndex/devicesPerLoopTurn)%len(s.loops)]
}

func hasReader(store *workload.Store, deviceIndex int) bool {
	return slices.ContainsFunc(store.Group.ReaderRules, func(rule workload.ReaderRule) bool {
		return rule.Network == nil && rule.FirstDevice <= deviceIndex && deviceIndex < rule.FirstDevice+rule.ReaderCount
	})
}

func (s *storeRun) openReaders() error {
	for index, description := range s.ListReaders() {
		r, err := newReader(s, index, description)
		if err != nil {
			return err
		}
		s.readers = append(s.readers, r)
	}
	return nil
}

// start arms the links and starts the readers and the arrivals. Time 0 must be set.
func (s *storeRun) start(ctx context.Context) {
	for _, d := range s.devices {
		d.link.Start()
	}
	if len(s.Group.OfflineRules) > 0 {
		s.tasks.Go(func() { s.endOfflinePeriods(ctx) })
	}
	for _, r := range s.readers {
		if r.link != nil {
			r.link.Start()
		}
		s.tasks.Go(func() { r.run(ctx) })
	}
	s.startArrivals(ctx)
}

// releaseEvents frees what the store keeps for the events that all its devices have.
func (s *storeRun) releaseEvents() {
	minSeq := uint64(math.MaxUint64)
	for _, d := range s.devices {
		deliveredSeq, _ := d.getProgress()
		minSeq = min(minSeq, deliveredSeq)
	}
	s.ReleaseVersions(minSeq)
	s.timeline.releaseEvents(minSeq, s.Workload.Warmup, s.Workload.Duration)
}

// isDrained reports whether nothing is pending and all devices and live readers have
// the last event that any device has. Once the author of every event has its
// outcome, that is the head; the checker compares it with the replicas.
func (s *storeRun) isDrained() bool {
	for _, d := range s.devices {
		if _, unresolvedCount := d.getProgress(); unresolvedCount > 0 {
			return false
		}
	}
	headSeq := s.timeline.getHeadSeq()
	for _, d := range s.devices {
		if deliveredSeq, _ := d.getProgress(); deliveredSeq < headSeq {
			return false
		}
	}
	return !slices.ContainsFunc(s.readers, func(r *reader) bool { return !r.isDrained(headSeq) })
}

// recordEnd ends the records of the actors, and reports those that did not drain.
func (s *storeRun) recordEnd() {
	const format = "did not drain within %v; the head is %d; %s"
	now, headSeq := s.clock.Now(), s.timeline.getHeadSeq()
	for _, d := range s.devices {
		if d.filtered != nil {
			d.filtered.recordView(now)
		}
		d.actor.RecordEnd(now)
		d.endWaits(now)
		if deliveredSeq, unresolvedCount := d.getProgress(); deliveredSeq < headSeq || unresolvedCount > 0 {
			s.addViolation(checker.Completeness, "device "+strconv.Itoa(d.Index), format, s.Workload.DrainTimeout, headSeq, d.describeStatus())
		}
	}
	for _, r := range s.readers {
		if !r.isPaged() {
			r.actor.RecordEnd(now)
		}
		if !r.isDrained(headSeq) {
			s.addViolation(checker.Completeness, r.name, format, s.Workload.DrainTimeout, headSeq, r.describeStatus())
		}
	}
}

func (s *storeRun) addViolation(rule, actor, format string, arguments ...any) {
	s.reportMutex.Lock()
	defer s.reportMutex.Unlock()
	s.report.AddViolation(checker.Violation{
		Rule: rule, StoreID: s.ID, Actor: actor, TimeS: s.clock.Now().Seconds(), Message: fmt.Sprintf(format, arguments...),
	})
}

// addTraffic adds the devices' counters, times sign, to group.
func (s *storeRun) addTraffic(group *report.Group, sign int64) {
	for _, d := range s.devices {
		group.LinkBytes += sign * d.link.ByteCount()
		if group.DeliveryCount += sign * d.getDeliveryCount(); d.filtered != nil {
			d.filtered.addTraffic(&group.Filtered, sign)
		}
	}
}

// addResults requires that the devices have stopped.
func (s *storeRun) addResults(group *report.Group) {
	group.Filtered.DeviceCount += s.Group.FilteredDeviceCount
	for _, d := range s.devices {
		group.LongestOutcomeGapMs = max(group.LongestOutcomeGapMs, toMilliseconds(d.longestOutcomeGap))
		group.ConnectedOutcomeGapMs = max(group.ConnectedOutcomeGapMs, toMilliseconds(d.connectedOutcomeGap))
		if group.SnapshotCount += d.snapshotCount; d.isStarved() {
			group.StarvedWriterCount++
			slog.Warn("writer had no outcome in the measured interval", "device", d.String(), "network", d.Network.Name, "outages", d.model.Outages)
		}
	}
	for _, r := range s.readers {
		group.Readers.Merge(&r.statistics)
		// A paged reader need not reach the head, so nothing else would reveal this.
		if r.statistics.ConfirmedCount == 0 && r.lastError != nil {
			s.report.Notes = append(s.report.Notes, fmt.Sprintf("In store %q, %s read no event: %v.", s.ID, r.name, r.lastError))
		}
	}
	gaps := s.timeline.listAckGaps(s.Workload.Warmup, s.Workload.Duration)
	for _, gap := range gaps {
		group.LongestAckGapMs = max(group.LongestAckGapMs, gap.DurationMs)
	}
	if s.Index == 0 {
		group.AckGaps = gaps
	}
}

func (s *storeRun) close() {
	for _, r := range s.readers {
		r.close()
	}
	for _, d := range s.devices {
		d.close()
	}
}
