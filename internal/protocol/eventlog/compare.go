package eventlog

import (
	"fmt"
	"slices"
	"time"
)

// MetadataComparer compares blocks with a log in what their cursors do not cover: topics and commit times.
// Blocks in ascending order read each block of the log once.
type MetadataComparer struct {
	// ReadBlock returns the block of the log with event afterSeq+1.
	ReadBlock func(afterSeq uint64) (Block, error)
	// AcceptsTime, if not nil, reports whether the log may have loggedMs for an event with another time, timeMs.
	// mayBeRaised reports that the log's previous event has loggedMs too, or has not been read.
	AcceptsTime func(timeMs, loggedMs int64, mayBeRaised bool) bool

	// times and topics are positioned after event seq, which has lastTimeMs, in a block that ends at endSeq.
	seq, endSeq uint64
	times       TimeReader
	topics      TopicReader
	lastTimeMs  int64
}

const unreadTimeMs = -1

// Compare returns an ErrHistoryMismatch unless the log has the metadata of the events of block from afterSeq+1 to untilSeq.
func (c *MetadataComparer) Compare(block Block, afterSeq, untilSeq uint64) error {
	if err := block.Metadata.Verify(block.EventCount()); err != nil {
		return err
	}
	times, topics := block.Metadata.ReadTimes(), block.Metadata.ReadTopics()
	for seq := block.Start.Seq + 1; seq <= min(untilSeq, block.End.Seq); seq++ {
		timeMs, eventTopics := times.Next(), topics.Next()
		if seq <= afterSeq {
			continue
		}
		if err := c.seekEvent(seq); err != nil {
			return err
		}
		loggedMs, loggedTopics := c.times.Next(), c.topics.Next()
		mayBeRaised := c.lastTimeMs == loggedMs || c.lastTimeMs == unreadTimeMs
		if c.seq, c.lastTimeMs = seq, loggedMs; !slices.Equal(eventTopics, loggedTopics) {
			return fmt.Errorf("event seq %d has the topics %q, expected %q: %w", seq, loggedTopics, eventTopics, ErrHistoryMismatch)
		}
		if timeMs != loggedMs && (c.AcceptsTime == nil || !c.AcceptsTime(timeMs, loggedMs, mayBeRaised)) {
			return fmt.Errorf("event seq %d has the commit time %s, expected %s: %w", seq, formatTime(loggedMs), formatTime(timeMs), ErrHistoryMismatch)
		}
	}
	return nil
}

// seekEvent positions the readers before event seq.
func (c *MetadataComparer) seekEvent(seq uint64) error {
	if seq <= c.seq || seq > c.endSeq {
		logged, err := c.ReadBlock(seq - 1)
		if err == nil {
			err = logged.Metadata.Verify(logged.EventCount())
		}
		if err != nil {
			return err
		}
		if logged.Start.Seq != c.seq {
			c.lastTimeMs = unreadTimeMs
		}
		c.seq, c.endSeq, c.times, c.topics = logged.Start.Seq, logged.End.Seq, logged.Metadata.ReadTimes(), logged.Metadata.ReadTopics()
	}
	for ; c.seq+1 < seq; c.seq++ {
		c.lastTimeMs = c.times.Next()
		c.topics.Next()
	}
	return nil
}

func formatTime(timeMs int64) string { return time.UnixMilli(timeMs).UTC().Format(time.RFC3339Nano) }
