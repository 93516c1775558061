package history

import (
	"bytes"
	"fmt"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// DigestEntry returns the term that one key contributes to the digest of a view.
func DigestEntry(key string, value []byte) Digest {
	return Digest(xxh3.HashString(key)).Chain(Digest(xxh3.Hash(value)))
}

// RecordSnapshot records that a device installed a view as the state at seq.
func (a *ActorRecorder) RecordSnapshot(now time.Duration, seq uint64, viewDigest Digest) {
	a.addStep(Step{Time: now, Kind: StepSnapshot, LastSeq: seq, Digest: viewDigest})
}

// viewReplay is the view of a full replay of the log. It shares no code with the client's.
type viewReplay struct {
	values map[string][]byte
	// seqs lists the positions that still need a digest, in ascending order.
	seqs []uint64
}

func (r *viewReplay) Get(key string) ([]byte, bool) {
	value, isFound := r.values[key]
	return value, isFound
}

func (r *viewReplay) Set(key string, value []byte) { r.values[strings.Clone(key)] = bytes.Clone(value) }

func (l *LogRecorder) replayEvent(event *eventlog.Event) {
	replay, log := &l.replay, &l.log
	if len(replay.seqs) == 0 {
		return
	}
	if replay.values == nil {
		replay.values, log.ViewDigests = map[string][]byte{}, map[uint64]Digest{}
	}
	if err := l.store.Reduce(replay, event); err != nil && log.Error == "" {
		log.Error = fmt.Sprintf("returned seq %d, on which the reducer fails: %v", event.Seq, err)
	}
	if replay.seqs[0] == log.HeadSeq {
		var digest Digest
		for key, value := range replay.values {
			digest += DigestEntry(key, value)
		}
		log.ViewDigests[log.HeadSeq], replay.seqs = digest, replay.seqs[1:]
	}
}
