package leader

import (
	"time"

	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// getWallTimeMs converts a time of s.clock, which skips the pauses of the process and the steps of the system clock.
func (s *shard) getWallTimeMs(now time.Time) int64 {
	return min(max(s.clock.ConvertDeadline(now).UnixMilli(), 1), eventlog.MaxCommitTimeMs)
}

// setImportTimes gives an imported block Metadata. Only a restore may claim a time after now, which all later events would inherit.
func (s *shard) setImportTimes(now time.Time, request *sequencer.AppendRequest) {
	switch block := request.Import; {
	case block == nil:
	case len(block.Metadata) == 0 && request.IsRestore:
		block.Metadata = eventlog.NewMetadata(block.EventCount(), 0)
	case len(block.Metadata) == 0:
		block.Metadata = eventlog.NewMetadata(block.EventCount(), s.getWallTimeMs(now))
	case !request.IsRestore && block.Metadata.Verify(block.EventCount()) == nil:
		block.Metadata = block.Metadata.ClampTimes(0, s.getWallTimeMs(now))
	}
}

// setCommitTimes keeps the times of target from decreasing, whatever the clocks of its leaders show.
func (s *shard) setCommitTimes(now time.Time, target *store, commit *eventlog.Commit) {
	switch block := &commit.Block; {
	case len(block.Metadata) > 0:
		block.Metadata = block.Metadata.ClampTimes(target.proposedTimeMs, eventlog.MaxCommitTimeMs)
		target.proposedTimeMs = block.Metadata.GetLastTimeMs()
	case block.EventCount() > 0:
		target.proposedTimeMs = max(target.proposedTimeMs, s.getWallTimeMs(now))
		var metadata eventlog.MetadataBuilder
		metadata.AddRun(block.EventCount(), target.proposedTimeMs, commit.TopicLists)
		block.Metadata = metadata.Build()
	}
}
