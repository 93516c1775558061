package client

import "time"

// syncedAtSaveInterval limits the checkpoints of a connected device that store only SyncedAt.
const syncedAtSaveInterval = 5 * time.Minute

// progress is what a device knows of the events that it lacks. It is stored, so
// that a partial view says so after a restart.
type progress struct {
	// HeadSeq is the last confirmed event that the device has heard of.
	HeadSeq uint64 `json:"head_seq"`
	// StartSeq is where the current catch-up began.
	StartSeq  uint64 `json:"start_seq"`
	HasSynced bool   `json:"has_synced"`
	// SyncedAt is Status.SyncedAt in Unix milliseconds, or 0.
	SyncedAt int64 `json:"synced_at,omitempty"`
}

// computeShare returns the share of the catch-up that a view at seq has.
func (p progress) computeShare(seq uint64) float64 {
	switch {
	case p.HeadSeq > p.StartSeq:
		return float64(max(seq, p.StartSeq)-p.StartSeq) / float64(p.HeadSeq-p.StartSeq)
	case p.HasSynced && seq >= p.HeadSeq:
		return 1
	}
	return 0
}

// getProgress includes the effects that wait for the callbacks. The caller holds the mutex.
func (s *Store) getProgress() progress {
	core, current := &s.machineStatus, s.header.progress
	current.HeadSeq = max(core.HeadSeq, core.Cursor.Seq)
	if core.IsLive {
		current.StartSeq, current.HasSynced = core.Cursor.Seq, true
	}
	return current
}

// recordProgress adds the progress to the next checkpoint. All effects must have been delivered.
func (s *Store) recordProgress() {
	previous, current := s.header.progress, s.getProgress()
	syncedAt := s.readFreshness(time.Now()).syncedAt
	if s.connection == nil || s.checkpoint != nil || syncedAt < previous.SyncedAt || syncedAt >= previous.SyncedAt+syncedAtSaveInterval.Milliseconds() {
		current.SyncedAt = syncedAt
	}
	if s.header.progress = current; current != previous && s.database != nil {
		s.openCheckpoint()
		s.saveCheckpointIfDisconnected()
	}
}
