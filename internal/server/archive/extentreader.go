package archive

import (
	"context"
	"fmt"
	"slices"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
)

// readAheadSize is the size of a request for consecutive extents.
const readAheadSize = 2 << 20

// extentReader reads planned extents, which are in ascending order within each pack, in few requests.
// It holds one range for each pack that it has begun and not finished.
type extentReader struct {
	partitionObjects
	// endOffsets holds the end of the last planned extent, by pack name.
	endOffsets map[string]uint64
	ranges     map[string]packRange
}

type packRange struct {
	offset uint64
	data   []byte
}

func (p partitionObjects) newExtentReader(source *catalog) *extentReader {
	reader := &extentReader{partitionObjects: p, endOffsets: map[string]uint64{}, ranges: map[string]packRange{}}
	for name, data := range source.prefetched {
		reader.ranges[name] = packRange{data: data}
	}
	return reader
}

func (r *extentReader) planReads(extents []extent) {
	for _, planned := range extents {
		r.endOffsets[planned.pack.GetName()] = max(r.endOffsets[planned.pack.GetName()], planned.getEndOffset())
	}
}

// readFragment verifies the checksum, but not the hashes of the blocks.
func (r *extentReader) readFragment(ctx context.Context, source extent) (*backupwire.Fragment, error) {
	name, offset, end := source.pack.GetName(), source.GetOffset(), source.getEndOffset()
	held := r.ranges[name]
	if offset < held.offset || end > held.offset+uint64(len(held.data)) {
		data, err := r.readRange(ctx, name, offset, max(end, min(offset+readAheadSize, r.endOffsets[name]))-offset)
		if err != nil {
			return nil, err
		}
		held = packRange{offset, data}
	}
	if r.ranges[name] = held; end >= r.endOffsets[name] {
		delete(r.ranges, name)
	}
	fragment := &backupwire.Fragment{}
	return fragment, r.decodeMessage(r.buildPackKey(name), held.data[offset-held.offset:end-held.offset], source.GetChecksum(), fragment)
}

// readBlocks returns the blocks of an extent of events.
func (r *extentReader) readBlocks(ctx context.Context, source extent) (blocks []eventlog.Block, _ error) {
	fragment, err := r.readFragment(ctx, source)
	if err != nil {
		return nil, err
	}
	if blocks, err = fragment.DecodeBlocks(); err == nil && (len(blocks) == 0 || blocks[len(blocks)-1].End.Seq != source.Extent.GetEndSeq()) {
		err = fmt.Errorf("it does not end at seq %d", source.Extent.GetEndSeq())
	}
	for index := 1; index < len(blocks) && err == nil; index++ {
		if blocks[index].Start != blocks[index-1].End {
			err = fmt.Errorf("the log has a gap after seq %d", blocks[index-1].End.Seq)
		}
	}
	if err != nil {
		return nil, r.newExtentError(source, err)
	}
	return r.cutBlocks(source, blocks)
}

// cutBlocks applies the untilSeq of source to its blocks, and leaves those unchanged.
func (p partitionObjects) cutBlocks(source extent, blocks []eventlog.Block) ([]eventlog.Block, error) {
	if source.untilSeq == 0 {
		return blocks, nil
	} else if blocks[0].Start.Seq >= source.untilSeq {
		return nil, p.newExtentError(source, fmt.Errorf("it starts after seq %d", source.untilSeq))
	}
	lastIndex := slices.IndexFunc(blocks, func(block eventlog.Block) bool { return block.End.Seq >= source.untilSeq })
	last, err := blocks[lastIndex].SliceUntil(source.untilSeq)
	if err != nil {
		return nil, p.newExtentError(source, err)
	}
	return append(blocks[:lastIndex:lastIndex], last), nil
}

// readTombstones returns the keys of an extent of tombstones.
func (r *extentReader) readTombstones(ctx context.Context, source extent) (keys []eventlog.EventKey, _ error) {
	fragment, err := r.readFragment(ctx, source)
	for _, key := range fragment.GetTombstones() {
		keys = append(keys, key.Decode())
	}
	return keys, err
}

func (p partitionObjects) newExtentError(source extent, cause error) error {
	return newDamageError(p.bucket, p.buildPackKey(source.pack.GetName()), fmt.Errorf("extent at offset %d: %w", source.GetOffset(), cause))
}
