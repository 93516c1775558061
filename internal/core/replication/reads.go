package replication

import (
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/wistera/lineal/internal/core/replication/replicationpb"
)

// pendingRead waits for a majority to confirm the leadership, and then for index to be applied.
type pendingRead struct {
	requestID uint64
	// probe is set if the read serves a learner's recovery instead of a caller.
	probe *replicationpb.Probe
	// batch and index are 0 until the read is started and confirmed.
	batch uint64
	index uint64
}

// ReadIndex starts a linearizable read. Unless it fails, exactly one ReadResult
// with requestID follows. The reads of one Flush share a round of heartbeats.
func (h *Host) ReadIndex(group, requestID uint64) error {
	r, err := h.findReadyLeader("read", group)
	if err == nil {
		r.leader.queueRead(pendingRead{requestID: requestID})
	}
	return err
}

func (l *leaderState) queueRead(read pendingRead) {
	l.reads = append(l.reads, read)
	l.expectResponses()
	l.replica.markDirty()
}

func (l *leaderState) startReads() {
	r := l.replica
	if len(l.reads) == 0 || l.reads[len(l.reads)-1].batch != 0 || r.raft.BasicStatus().RaftState != raft.StateLeader {
		return
	}
	l.readBatchCount++
	for index := len(l.reads) - 1; index >= 0 && l.reads[index].batch == 0; index-- {
		l.reads[index].batch = l.readBatchCount
	}
	r.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, l.readBatchCount))
}

func (l *leaderState) confirmReads(states []raft.ReadState) {
	for _, state := range states {
		batch := binary.BigEndian.Uint64(state.RequestCtx)
		for index := 0; index < len(l.reads) && l.reads[index].batch <= batch; index++ {
			if l.reads[index].batch == batch {
				l.reads[index].index = state.Index
			}
		}
	}
}

func (l *leaderState) finishReads() {
	r := l.replica
	l.reads = slices.DeleteFunc(l.reads, func(read pendingRead) bool {
		if read.index == 0 || read.index > r.applied.Index {
			return false
		}
		if read.probe != nil {
			r.recovery.confirmLearner(read.probe)
		} else {
			r.host.output.Reads = append(r.host.output.Reads, ReadResult{Group: r.group, RequestID: read.requestID})
		}
		return true
	})
}

func (l *leaderState) failReads() {
	r := l.replica
	for _, read := range l.reads {
		if read.probe == nil {
			err := fmt.Errorf("read in group %d on node %d: term %d has ended: %w", r.group, r.host.nodeID, l.term, ErrNotLeader)
			r.host.output.Reads = append(r.host.output.Reads, ReadResult{Group: r.group, RequestID: read.requestID, Err: err})
		}
	}
}
