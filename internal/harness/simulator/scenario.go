package simulator

import (
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/replication"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/storage"
)

type scopeKind int

const (
	scopeWholeStore scopeKind = iota
	scopeEmpty
	scopeOneKey
	scopeTwoKeys
)

// scenario holds what a seed fixes for the whole run. Limits are often tiny, so
// that a few dozen events reach the paths that production needs millions for.
type scenario struct {
	nodeCount, replicaCount, partitionCount int
	storeCount, deviceCount, appenderCount  int

	// scopeKinds lists the scopes to draw from, with repetition as the weight.
	scopeKinds                                 []scopeKind
	jobCount, maxPaddingSize                   int
	conditionalShare, streamShare, importShare float64
	// snapshotShare is the share of the devices' sessions for which a snapshot of the view exists.
	snapshotShare float64
	// isReducerStrict makes the reducer fail on an event whose condition does not hold.
	// Only a queued version that is still to be replayed can be such an event.
	isReducerStrict bool
	hasTopics       bool
	commitInterval  time.Duration

	// faults lists the faults to draw from, with repetition as the weight.
	faults []fault
	// hasMoves selects a long run with membership changes.
	hasMoves                                       bool
	rebuildDelay                                   time.Duration
	faultDuration, faultInterval, maxFaultDuration time.Duration

	roundTrips                                       []time.Duration
	maxPeerDelay, maxDiskDelay, maxLoopDelay         time.Duration
	maxFeedDelay, maxDeviceDelay, maxCheckpointDelay time.Duration
	// readFaultShare is the share of the leaders' disk reads that are slow, and the share that fail.
	readFaultShare float64
	// maxInFlightCount is the number of messages above which a connection is congested.
	maxInFlightCount int

	sequencer   sequencer.Config
	replication replication.Tuning
	storage     storage.Options
	memorySize  int
}

func (w *world) drawScenario() scenario {
	const ms = time.Millisecond
	random := &w.scheduler
	size := drawItem(random, [2]int{3, 3}, [2]int{3, 3}, [2]int{3, 3}, [2]int{3, 3}, [2]int{4, 3}, [2]int{4, 3}, [2]int{5, 3}, [2]int{5, 5}, [2]int{1, 1})
	s := scenario{
		nodeCount: size[0], replicaCount: size[1], partitionCount: drawItem(random, 1, 1, 2, 3),
		storeCount: drawItem(random, 1, 1, 2, 3), deviceCount: w.drawInt(2, 7), appenderCount: drawItem(random, 0, 0, 1, 2),
		jobCount: drawItem(random, 1, 2, 3, 6), maxPaddingSize: drawItem(random, 0, 20, 20, 300),
		conditionalShare: drawItem(random, 0.2, 0.6, 0.9), streamShare: drawItem(random, 0, 0.2, 0.4), importShare: drawItem(random, 0, 0.3),
		faultInterval: drawItem(random, 60*ms, 200*ms, 500*ms), maxFaultDuration: drawItem(random, 300*ms, 2000*ms, 5000*ms),
		faultDuration: w.drawDuration(1500*ms, 10*time.Second),
		roundTrips:    drawItem(random, []time.Duration{2 * ms}, []time.Duration{15 * ms, 60 * ms}, []time.Duration{15 * ms, 60 * ms, 60 * ms, 400 * ms}, []time.Duration{15 * ms, 15 * ms, 60 * ms, 1200 * ms}),
		maxPeerDelay:  drawItem(random, ms, 5*ms, 30*ms), maxDiskDelay: drawItem(random, ms/2, 4*ms, 25*ms), maxLoopDelay: drawItem(random, 0, ms, 6*ms),
		maxFeedDelay: drawItem(random, 0, 5*ms, 40*ms), maxDeviceDelay: drawItem(random, 0, 3*ms, 20*ms), maxCheckpointDelay: drawItem(random, ms, 200*ms),
		maxInFlightCount: drawItem(random, 2, 8, 1000, 1000),
		readFaultShare:   drawItem(random, 0, 0, 0.02, 0.1),
		sequencer:        w.drawSequencerConfig(),
		replication: replication.Tuning{
			IdleHeartbeatInterval: drawItem(random, 0, time.Second), CheckpointInterval: drawItem(random, 0, time.Second),
			ExclusionDelay: drawItem(random, 50*ms, 500*ms, 3*time.Second),
			CacheSize:      drawItem(random, 0, 1), RetainedLogSize: drawItem(random, 0, 256, 2048), TruncationEntryCount: drawItem(random, 0, 1, 4),
		},
		storage: storage.Options{
			BlockSize: drawItem(random, 300, 2000, 0), SpanSize: drawItem(random, 1, 600, 0), IndexFlushEventCount: drawItem(random, 3, 20, 0),
			ActivePeriod: drawItem(random, 200*ms, 2000*ms, 0), ChunkSize: drawItem(random, 200, 0), CheckpointInterval: drawItem(random, 100*ms, 0),
		},
		memorySize: drawItem(random, 1<<30, 1<<30, 1<<30, 40_000),
	}
	if slices.Max(s.roundTrips) < 100*ms && w.drawChance(0.3) {
		s.sequencer.MaxLagEventCount = 5
	}
	s.isReducerStrict, s.snapshotShare = w.drawChance(0.3), drawItem(random, 0, 0, 0, 0.3, 1)
	// Some runs have dense commits, for long queues, and the others span more faults.
	switch s.hasMoves = s.replicaCount > 1 && w.drawChance(0.15); {
	case s.hasMoves:
		// The controller acts only after some seconds without a change of its leader.
		s.faultDuration, s.faultInterval = w.drawDuration(12*time.Second, 40*time.Second), drawItem(random, 500*ms, 1500*ms)
		s.maxFaultDuration, s.rebuildDelay = drawItem(random, 1000*ms, 10*time.Second), drawItem(random, 0, 5*time.Second)
		for range 4 {
			s.faults = append(s.faults, drawItem(random, membershipFaults...))
		}
		// Two replica sets merge when a node leaves, and five nodes split when one joins.
		if s.replicaCount == 3 && w.drawChance(0.5) {
			s.nodeCount, s.partitionCount = w.drawInt(5, 6), w.drawInt(2, 5)
		}
	case w.drawChance(0.3):
		s.faultDuration /= 4
	}
	s.commitInterval = s.faultDuration / time.Duration(w.drawInt(15, 70))
	for len(s.scopeKinds) == 0 {
		for kind := range scopeTwoKeys + 1 {
			for range drawItem(random, 0, 0, 1, 4) {
				s.scopeKinds = append(s.scopeKinds, kind)
			}
		}
	}
	faultShare := drawItem(random, 0.1, 0.25, 0.5, 1)
	for _, candidate := range faults {
		if w.drawChance(faultShare) {
			for range drawItem(random, 1, 1, 4) {
				s.faults = append(s.faults, candidate)
			}
		}
	}
	return s
}

func (w *world) drawSequencerConfig() sequencer.Config {
	random, config := &w.scheduler, sequencer.DefaultConfig()
	config.WindowEntryCount = drawItem(random, config.WindowEntryCount, config.WindowEntryCount, 1, 3)
	config.WindowSize = drawItem(random, config.WindowSize, config.WindowSize, 600)
	config.ChainWindowSize = drawItem(random, config.ChainWindowSize, config.ChainWindowSize, 150)
	config.UnpublishedSize = drawItem(random, config.UnpublishedSize, config.UnpublishedSize, 150)
	config.MaxLagEventCount = drawItem(random, config.MaxLagEventCount, config.MaxLagEventCount, 60)
	config.OldConflictEventCount = drawItem(random, config.OldConflictEventCount, 0, 3)
	config.MaxProposedSize = drawItem(random, config.MaxProposedSize, config.MaxProposedSize, 1, 300)
	config.GenerationKeyCount = drawItem(random, config.GenerationKeyCount, 1, 3)
	config.MaxKeyIndexSize = drawItem(random, config.MaxKeyIndexSize, config.MaxKeyIndexSize, 400)
	config.MaxSize = drawItem(random, config.MaxSize, config.MaxSize, config.MaxSize, 16<<10)
	config.MaxOfferCount = drawItem(random, config.MaxOfferCount, config.MaxOfferCount, 1, 3)
	config.SlowWait = drawItem(random, 10*time.Millisecond, 100*time.Millisecond, config.SlowWait)
	config.MaxDemotionCount = drawItem(random, config.MaxDemotionCount, 1)
	config.Counters = nil
	return config
}
