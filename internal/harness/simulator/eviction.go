package simulator

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage"
	"github.com/wistera/lineal/internal/storage/lookup"
)

// evictionSeedPeriod is the distance between the seeds whose replicas evict their history.
const evictionSeedPeriod = 3

const evictionStepDelay = 20 * time.Millisecond

// blockArchive stands for an archive that has every block. The package archive simulates the uploads and the bucket.
type blockArchive struct {
	world *world
	// random is separate, so that eviction does not change the scenario of a seed.
	random *rand.Rand
	blocks map[[2]eventlog.Cursor]eventlog.Block
	// isEarly evicts each event within moments.
	isEarly bool
}

func (w *world) startArchive(seed uint64) {
	if seed%evictionSeedPeriod == 0 {
		w.archive = &blockArchive{w, rand.New(rand.NewPCG(seed, 0)), map[[2]eventlog.Cursor]eventlog.Block{}, seed%(2*evictionSeedPeriod) == 0}
		w.scenario.storage.ReadArchive = w.archive.readBlocks
	}
	// A retry follows its event within seconds, so only an early eviction makes it need the archive.
	if options := &w.scenario.storage; w.archive != nil && w.archive.isEarly {
		options.BlockSize, options.IndexFlushEventCount, options.CheckpointInterval, options.ActivePeriod = 1, 1, time.Millisecond, time.Millisecond
	}
}

func (a *blockArchive) readBlocks(_ uint64, _ string, headers []eventlog.Block, mayWait bool) (blocks []eventlog.Block, _ error) {
	if !mayWait && !a.world.isCalm && a.random.IntN(2) == 0 {
		a.world.cover("storage: lookup awaits the archive")
		return nil, lookup.ErrAwaitsArchive
	}
	a.world.cover("storage: evicted block read")
	for _, header := range headers {
		block, isFound := a.blocks[[2]eventlog.Cursor{header.Start, header.End}]
		if !isFound {
			return nil, errors.New("the archive lacks the block")
		}
		blocks = append(blocks, block)
	}
	return blocks, nil
}

// checkEviction reports whether the step that has returned err has succeeded.
func (n *nodeProcess) checkEviction(err error) (isIntact bool) {
	if groupError, isGroupError := errors.AsType[*storage.GroupError](err); isGroupError && n.node.isDamage(err) {
		n.checkRead(groupError.Group, err)
	} else {
		n.handleDiskError(err)
	}
	return err == nil
}

// scheduleEviction leaves time for a crash, a snapshot and commits between the steps of an eviction.
func (n *nodeProcess) scheduleEviction() {
	archive := n.world.archive
	if archive == nil {
		return
	}
	target := n.world.stores[archive.random.IntN(len(n.world.stores))]
	var eviction *storage.Eviction
	steps := []func() error{
		func() (err error) {
			for hasMore := archive.isEarly; hasMore && err == nil; {
				hasMore, err = n.db.Maintain(n.readClock())
			}
			return err
		},
		func() (err error) {
			eviction, err = n.db.PrepareEviction(target.partition, target.id, 1+archive.random.Int64N(20_000))
			return err
		},
		func() error {
			for _, block := range eviction.Blocks {
				archive.blocks[[2]eventlog.Cursor{block.Start, block.End}] = block
			}
			_, err := eviction.Commit("archive", eviction.Blocks)
			return err
		},
		func() error { return eviction.CompactIndexes(func(int) {}) },
	}
	var runStep func()
	runStep = func() {
		if isIntact := n.checkEviction(steps[0]()); isIntact && len(steps) > 1 {
			steps = steps[1:]
			n.schedule(evictionStepDelay, runStep)
		} else {
			n.scheduleEviction()
		}
	}
	n.schedule(evictionStepDelay, runStep)
}
