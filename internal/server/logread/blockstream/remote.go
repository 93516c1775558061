package blockstream

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// GetNumber returns the position of r among the aligned ranges of a log, whose starts are the same on all nodes.
func (r Range) GetNumber() (number uint64, isAligned bool) {
	return r.StartSeq / alignment, r.StartSeq%alignment == 0 && r.StartSeq < r.EndSeq && r.EndSeq <= r.StartSeq+alignment
}

// Export finds the aligned stream target for another node. It returns its envelope, or a reader that must encode it, call
// FinishEncoding and Close, or neither while it is being encoded. It declines unless the log of key has readers here.
func (c *Cache) Export(key any, target Range) (envelope []byte, encoder *Reader, isAccepted bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	log := c.logs[key]
	if _, isAligned := target.GetNumber(); !isAligned || log == nil || c.maxSize < minCacheSize {
		return nil, nil, false
	}
	// The nodes' heads differ, so a stream may end a little earlier or later.
	index := slices.IndexFunc(log.entries, func(e *entry) bool {
		return e.StartSeq == target.StartSeq && e.targetEndSeq >= (target.StartSeq+target.EndSeq)/2
	})
	if index < 0 {
		log.readerCount++
		encoder = &Reader{cache: c, log: log}
		encoder.startEncoding(target)
		return nil, encoder, true
	}
	if found := log.entries[index].stream; found != nil {
		return found.envelope, nil, true
	}
	// Two nodes that disagree on the owner would wait for each other.
	return nil, nil, !log.entries[index].isRemote
}

// SetRemote records whether r is waiting for another node to encode Step.Target.
func (r *Reader) SetRemote(isRemote bool) {
	r.cache.mutex.Lock()
	defer r.cache.mutex.Unlock()
	r.encoding.isRemote = isRemote
}

// ParseStream is the inverse of Export, for a stream that starts after firstSeq.
// The caller must verify that end is in its own history, whose hash covers all events.
func ParseStream(envelope []byte, firstSeq uint64) (_ *Stream, end eventlog.Cursor, _ error) {
	s := &Stream{envelope: envelope}
	for offset, startSeq := 0, firstSeq; offset < len(envelope) || len(s.messages) == 0; startSeq = end.Seq {
		var decoded wire.ServerEnvelope
		_, _, size := protowire.ConsumeField(envelope[offset:])
		if size < 0 || decoded.UnmarshalVT(envelope[offset:offset+size]) != nil || len(decoded.GetMessages()) != 1 {
			return nil, end, fmt.Errorf("stream of %d bytes has no message at offset %d: %w", len(envelope), offset, eventlog.ErrCorrupt)
		}
		block := decoded.GetMessages()[0].GetBlock()
		if end = block.Decode().End; block.GetStartSeq() != startSeq || end.Seq <= startSeq {
			return nil, end, fmt.Errorf("stream has a block from seq %d to %d, expected one from %d: %w", block.GetStartSeq(), end.Seq, startSeq, eventlog.ErrCorrupt)
		}
		offset += size
		s.messages = append(s.messages, message{end, offset, block.GetIsPartial()})
	}
	return s, end, nil
}
