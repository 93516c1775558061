package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/storage"
)

const (
	// minCompressedSize is the size below which compression saves too little.
	minCompressedSize = 512
	// pacedSize is the number of bytes between two calls of resources.pace.
	pacedSize = 256 << 10
)

// sizeLimits holds sizes in bytes. Tests use small ones to reach every path with little data.
type sizeLimits struct {
	// Smaller blocks than half of block are joined.
	block, extent, pack int
	// An upload ends its stores early from this size on, so that it makes progress and later changes do not wait.
	upload int
	// A new timeline copies a smaller common prefix than fork, instead of sharing it.
	fork int
}

var defaultLimits = sizeLimits{block: eventlog.TargetBlockSize, extent: 1 << 20, pack: 8 << 20, upload: 64 << 20, fork: 1 << 20}

// resources is what the builders of one kind of work share.
type resources struct {
	limits sizeLimits
	// largeBuffers is the semaphore for packs above half of limits.extent, or nil for no limit.
	largeBuffers chan struct{}
	// pace, if set, waits until the processing of size bytes is admitted.
	pace func(ctx context.Context, size int)
}

// runBuilder writes the packs of one run. Stores must come in ascending order, each with its events before
// the tombstones of the same timeline. After a failed write it ignores its input, and finishRun returns err.
type runBuilder struct {
	partitionObjects
	resources
	ctx        context.Context
	namePrefix string
	err        error

	heads   backupwire.RunHeads
	extents backupwire.RunExtents
	// packIndexes maps the names of heads.Packs to their indexes.
	packIndexes map[string]uint64

	// buffer is the content of the open pack, which has parts of packStoreCount stores.
	buffer            []byte
	packStoreCount    int
	lastPackedStoreID string
	writtenPackCount  int
	hasLargeBuffer    bool
	size, chargedSize int
	// An upload has a pacer. Its open pack ends early if recordSize, the bytes of its records, reaches maxRecordSize.
	pacer         *partitionPacer
	maxRecordSize int64
	packStartTime time.Time
	// fragmentRecordSize is that of the open extent.
	recordSize, fragmentRecordSize int

	storeID  string
	timeline uint64
	// fragment is the open extent, and smallBlocks holds the events that follow it.
	fragment                     *backupwire.Fragment
	tombstoneSize, smallBlockSum int
	smallBlocks                  []eventlog.Block
}

// formatBuildName returns the start of the names of a run's packs. Names sort by generation, and then by build.
func formatBuildName(generation, buildNumber uint64) string {
	return fmt.Sprintf("%012x-%08x", generation, buildNumber)
}

func getBuildName(packName string) string {
	return packName[:max(strings.LastIndexByte(packName, '-'), 0)]
}

func newRunBuilder(ctx context.Context, objects partitionObjects, shared resources, buildName string) *runBuilder {
	return &runBuilder{partitionObjects: objects, resources: shared, ctx: ctx, namePrefix: buildName, packIndexes: map[string]uint64{}, fragment: &backupwire.Fragment{}}
}

func (b *runBuilder) releaseBuffer() {
	if b.hasLargeBuffer {
		<-b.largeBuffers
	}
	b.buffer, b.hasLargeBuffer = nil, false
}

// selectTimeline directs the following blocks and tombstones.
func (b *runBuilder) selectTimeline(storeID string, timeline uint64) {
	if storeID != b.storeID || timeline != b.timeline {
		b.endExtent()
		b.storeID, b.timeline = storeID, timeline
	}
}

func (b *runBuilder) addBlock(block eventlog.Block) {
	isLarge := block.GetSize() >= b.limits.block/2
	if isLarge || b.smallBlockSum+block.GetSize() > b.limits.block {
		b.joinSmallBlocks()
	}
	if b.smallBlocks, b.smallBlockSum = append(b.smallBlocks, block), b.smallBlockSum+block.GetSize(); isLarge {
		b.joinSmallBlocks()
	}
}

func (b *runBuilder) joinSmallBlocks() {
	blocks := b.smallBlocks
	if b.smallBlocks, b.smallBlockSum = nil, 0; len(blocks) == 0 || b.err != nil {
		return
	}
	block := blocks[0]
	if len(blocks) > 1 {
		if block, b.err = eventlog.JoinBlocks(nil, slices.Values(blocks)); b.err != nil {
			return
		}
	}
	if block.PlainSize >= minCompressedSize {
		block = block.Compress()
	}
	// A restore sends an extent in one request, which a block of the maximum size fills.
	if b.fragment.GetBlockCost()+block.GetSize() > eventlog.MaxPlainSize {
		b.writeFragment()
	}
	b.fragmentRecordSize += block.GetSize()
	if b.fragment.AppendBlock(block); b.fragment.GetBlockCost() >= b.limits.extent {
		b.writeFragment()
	}
}

func (b *runBuilder) addSummary(summary *storage.Summary) error {
	b.fragment = &backupwire.Fragment{Summaries: [][]byte{summary.Encode()}, EndSeq: summary.GetEnd().Seq, EndHash: summary.GetEnd().Hash}
	b.writeFragment()
	return b.err
}

func (b *runBuilder) addTombstones(keys []eventlog.EventKey) {
	for _, key := range keys {
		if len(b.fragment.Tombstones) == 0 {
			b.endExtent()
		}
		b.fragment.Tombstones = append(b.fragment.Tombstones, backupwire.EncodeEventKey(key))
		if b.tombstoneSize += len(key.ClientID) + len(key.ID); b.tombstoneSize >= b.limits.extent/4 {
			b.writeFragment()
		}
	}
}

// keepExtent adds an extent of an earlier run without copying it.
func (b *runBuilder) keepExtent(kept extent) {
	b.endExtent()
	listed := proto.CloneOf(kept.Extent)
	listed.StoreIndex, listed.PackIndex = uint64(len(b.heads.Stores)), b.listPack(kept.pack)
	b.extents.Extents = append(b.extents.Extents, listed)
}

// endStore must follow the content of each store.
func (b *runBuilder) endStore(head *backupwire.StoreHead) {
	b.endExtent()
	b.heads.Stores = append(b.heads.Stores, head)
}

func (b *runBuilder) endExtent() {
	b.joinSmallBlocks()
	b.writeFragment()
}

func (b *runBuilder) listPack(pack *backupwire.Pack) (index uint64) {
	index, isListed := b.packIndexes[pack.GetName()]
	if !isListed {
		index = uint64(len(b.heads.Packs))
		b.packIndexes[pack.GetName()], b.heads.Packs = index, append(b.heads.Packs, pack)
	}
	return index
}

func (b *runBuilder) listOpenPack() (index uint64) {
	return b.listPack(&backupwire.Pack{Name: fmt.Sprintf("%s-%05x", b.namePrefix, b.writtenPackCount)})
}

func (b *runBuilder) getOpenPack() *backupwire.Pack {
	index := b.listOpenPack()
	return b.heads.Packs[index]
}

func (b *runBuilder) writeFragment() {
	fragment := b.fragment
	if len(fragment.Blocks)+len(fragment.Summaries)+len(fragment.Tombstones) == 0 {
		return
	}
	fragment.StoreId, b.fragment, b.tombstoneSize = b.storeID, &backupwire.Fragment{}, 0
	if b.pacer != nil && !b.tryReserveBuffer() {
		b.endPack(true)
	}
	b.recordSize, b.fragmentRecordSize = b.recordSize+b.fragmentRecordSize, 0
	offset := len(b.buffer)
	checksum := b.appendMessage(fragment)
	b.extents.Extents = append(b.extents.Extents, &backupwire.Extent{
		StoreIndex: uint64(len(b.heads.Stores)), PackIndex: b.listOpenPack(), Offset: uint64(offset), Size: uint64(len(b.buffer) - offset),
		Checksum: checksum, Timeline: b.timeline, EndSeq: fragment.EndSeq,
	})
	if offset == 0 || b.lastPackedStoreID != b.storeID {
		b.packStoreCount, b.lastPackedStoreID = b.packStoreCount+1, b.storeID
	}
	if len(b.buffer) >= b.limits.pack || b.pacer != nil && int64(b.recordSize) >= b.maxRecordSize {
		b.endPack(false)
	}
}

// endPack gets whether the pack lacks the memory to grow.
func (b *runBuilder) endPack(isFull bool) {
	pack := b.getOpenPack()
	pack.Size, pack.IsFinal = uint64(len(b.buffer)), b.packStoreCount*b.limits.extent <= len(b.buffer)
	b.writePack(pack.Name, isFull)
}

func (b *runBuilder) needsLargeBuffer() bool {
	return len(b.buffer) > b.limits.extent/2 && b.largeBuffers != nil && !b.hasLargeBuffer
}

// tryReserveBuffer reports whether the open pack may grow without a wait, in which an upload would lose its priority.
func (b *runBuilder) tryReserveBuffer() bool {
	if b.needsLargeBuffer() {
		select {
		case b.largeBuffers <- struct{}{}:
			b.hasLargeBuffer = true
		default:
			return false
		}
	}
	return true
}

func (b *runBuilder) appendMessage(message proto.Message) (checksum uint32) {
	offset := len(b.buffer)
	if b.pacer == nil && b.needsLargeBuffer() && b.err == nil {
		select {
		case b.largeBuffers <- struct{}{}:
			b.hasLargeBuffer = true
		case <-b.ctx.Done():
			b.err = b.ctx.Err()
		}
	}
	if b.err == nil {
		b.buffer, b.err = proto.MarshalOptions{}.MarshalAppend(b.buffer, message)
	}
	if b.size += len(b.buffer) - offset; b.size-b.chargedSize >= pacedSize {
		b.chargeWork()
	}
	return computeChecksum(b.buffer[offset:])
}

func (b *runBuilder) chargeWork() {
	if b.pace != nil && b.err == nil {
		b.pace(b.ctx, b.size-b.chargedSize)
	}
	b.chargedSize = b.size
}

func (b *runBuilder) writePack(name string, isFull bool) {
	write := func() error { return b.bucket.Put(b.ctx, b.buildPackKey(name), b.buffer) }
	if b.err == nil && b.pacer != nil {
		b.maxRecordSize, b.err = b.pacer.measureWrite(b.ctx, b.recordSize, len(b.buffer), isFull, b.packStartTime, write)
	} else if b.err == nil {
		b.err = write()
	}
	b.recordSize, b.packStartTime = 0, time.Now()
	// A request that has failed may still read the buffer.
	if b.buffer = b.buffer[:0]; b.err != nil {
		b.buffer = nil
	}
	b.packStoreCount, b.writtenPackCount = 0, b.writtenPackCount+1
}

// finishRun writes the last pack. It completes origin.Run, which may be nil. A condensed run has no origin.
func (b *runBuilder) finishRun(origin *backupwire.RunOrigin) (*backupwire.Run, error) {
	pack := b.getOpenPack()
	pack.Size = uint64(len(b.buffer))
	run := cmp.Or(origin.GetRun(), &backupwire.Run{})
	run.IndexOffset = pack.Size
	run.HeadsChecksum = b.appendMessage(&b.heads)
	run.HeadsSize = uint64(len(b.buffer)) - run.IndexOffset
	b.appendMessage(&b.extents)
	run.RewriteSize = uint64(len(b.buffer)) - run.IndexOffset
	for _, listed := range b.heads.Packs {
		if !listed.GetIsFinal() {
			run.RewriteSize += listed.GetSize()
		}
	}
	if origin != nil && b.err == nil {
		origin.Run = run
		b.buffer, b.err = appendTrailer(b.buffer, origin)
	}
	if b.err == nil {
		completeRun(run, pack.Name, b.buffer)
	}
	b.writePack(pack.Name, false)
	b.releaseBuffer()
	return run, b.err
}
