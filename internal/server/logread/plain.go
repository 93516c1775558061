package logread

import (
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

const (
	// Together these limits bound the decompressed blocks to 8 MiB.
	plainBlockCount    = 16
	maxCachedPlainSize = 2 * eventlog.TargetBlockSize
)

// plainKey has the generation, because the hashes cover neither topics nor commit times.
type plainKey struct {
	log        eventlog.LogID
	start, end eventlog.Cursor
}

func newPlainCache() *lru.Cache[plainKey, eventlog.Block] {
	blocks, _ := lru.New[plainKey, eventlog.Block](plainBlockCount) // It fails only for a size below 1.
	return blocks
}

// Decompress is block.Decompress with a small cache. A reader that starts inside a block
// needs it for its cursor and again for its events, and so does the next page.
func (r *Reader) Decompress(log eventlog.LogID, block eventlog.Block) (eventlog.Block, error) {
	if !block.IsCompressed || block.PlainSize > maxCachedPlainSize {
		return block.Decompress()
	}
	key := plainKey{log, block.Start, block.End}
	if plain, isFound := r.plainBlocks.Get(key); isFound {
		return plain, nil
	}
	plain, err := block.Decompress()
	if err == nil {
		r.plainBlocks.Add(key, plain)
	}
	return plain, err
}

// cursorFinder returns the cursor of seq, which lies in block.
type cursorFinder func(log eventlog.LogID, block eventlog.Block, seq uint64) (eventlog.Cursor, error)

func (r *Reader) findCursorInCache(log eventlog.LogID, block eventlog.Block, seq uint64) (_ eventlog.Cursor, err error) {
	if block, err = r.Decompress(log, block); err == nil {
		block, err = block.SliceAfter(seq)
	}
	return block.Start, err
}

var plainBuffers = sync.Pool{New: func() any { return new([maxCachedPlainSize]byte) }}

// findCursorInBuffer allocates nothing. A block for each device of a storm would start a garbage collection.
func findCursorInBuffer(_ eventlog.LogID, block eventlog.Block, seq uint64) (_ eventlog.Cursor, err error) {
	buffer := plainBuffers.Get().(*[maxCachedPlainSize]byte)
	defer plainBuffers.Put(buffer)
	if block, err = block.DecompressInto(buffer[:]); err == nil {
		block, err = block.SliceAfter(seq)
	}
	return block.Start, err
}
