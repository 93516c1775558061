package logread

import "github.com/wistera/lineal/internal/protocol/eventlog"

const (
	// recentCacheDivisor sets the size of the cache of unsealed blocks, relative to that of the sealed ones.
	recentCacheDivisor = 8
	// minRecentSize excludes the blocks that are cheap to compress, and compress badly.
	minRecentSize = 32 << 10
)

// CompressRecent takes a block that holds event afterSeq+1 and returns one to send in
// its place, which holds that event too. The readers that lag behind a busy store need
// the same unsealed events, so they share the result of compressing a large block.
func (r *Reader) CompressRecent(log eventlog.LogID, afterSeq uint64, block eventlog.Block) eventlog.Block {
	if block.IsCompressed || block.PlainSize < minRecentSize {
		return block
	}
	// A block that is mostly behind the reader would waste its link.
	if shared, isFound := r.recent.find(log, afterSeq+1); isFound && shared.End.Seq-afterSeq >= afterSeq-shared.Start.Seq {
		return shared
	}
	block = block.Compress()
	r.recent.add(log, block, false)
	return block
}
