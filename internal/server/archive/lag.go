package archive

import (
	"maps"
	"time"
)

// startupQuietPeriod lets a node make its first uploads before the time for which it was down counts as a problem.
const startupQuietPeriod = 30 * time.Second

// Lag is what a node knows of a partition's uploads, whichever node has made them. Nodes exchange
// and store it, because a new leader cannot read it from a bucket that is down.
type Lag struct {
	// Age is the time since the archive was last complete. Unless WasComplete, it is the time since the first attempt.
	Age         time.Duration
	WasComplete bool
}

// lagStart is the time from which a Lag counts.
type lagStart struct {
	time        time.Time
	wasComplete bool
}

// recordLag requires a.mutex. It keeps the latest completion, or without one the earliest attempt.
func (a *Archiver) recordLag(partition uint64, start lagStart) {
	known, isKnown := a.lagStarts[partition]
	if !isKnown || start.wasComplete && !known.wasComplete || start.wasComplete == known.wasComplete && start.time.After(known.time) == start.wasComplete {
		a.lagStarts[partition] = start
	}
}

// ListLags returns the lag of those of partitions that the node knows.
func (a *Archiver) ListLags(partitions []uint64) map[uint64]Lag {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	lags := map[uint64]Lag{}
	for _, partition := range partitions {
		if start, isKnown := a.lagStarts[partition]; isKnown {
			lags[partition] = Lag{time.Since(start.time), start.wasComplete}
		}
	}
	return lags
}

// MergeLags adds a result of ListLags, which any node has computed at listTime or later.
func (a *Archiver) MergeLags(lags map[uint64]Lag, listTime time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for partition, lag := range lags {
		a.recordLag(partition, lagStart{listTime.Add(-lag.Age), lag.WasComplete})
	}
}

// LoadLags is MergeLags for what the node has stored at listTime, before its restart.
func (a *Archiver) LoadLags(lags map[uint64]Lag, listTime time.Time) {
	// The result has a monotonic reading, and is not in the future after a step of the clock.
	a.MergeLags(lags, time.Now().Add(-max(time.Since(listTime), 0)))
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, lag := range lags {
		if lag.Age > a.config.getMaxLag() {
			a.quietEndTime = time.Time{}
		}
	}
}

func (c *Config) getMaxLag() time.Duration { return 2 * max(c.Interval, DefaultInterval) }

// checkpoint holds the heads of the stores that the archive lacked at time. It dates the archive under a load that never lets the backlog end.
type checkpoint struct {
	time     time.Time
	headSeqs map[string]uint64
}

// advanceCheckpoint returns the time up to which the recorded heads are complete, or zero if that has not changed.
func (u *upload) advanceCheckpoint() (completeTime time.Time) {
	const maxCheckpointCount = 4
	if len(u.backlog) == 0 {
		u.checkpoints = nil
		return u.startTime
	}
	for _, earlier := range u.checkpoints {
		maps.DeleteFunc(earlier.headSeqs, func(storeID string, headSeq uint64) bool {
			_, isInBacklog := u.backlog[storeID]
			return !isInBacklog || u.storeErrs[storeID] == nil && u.heads[storeID].GetSeq() >= headSeq && u.heads[storeID].GetRestorePoint() == nil
		})
	}
	for len(u.checkpoints) > 0 && len(u.checkpoints[0].headSeqs) == 0 {
		completeTime, u.checkpoints = u.checkpoints[0].time, u.checkpoints[1:]
	}
	if len(u.checkpoints) < maxCheckpointCount {
		added := checkpoint{u.startTime, map[string]uint64{}}
		for storeID, change := range u.backlog {
			added.headSeqs[storeID] = change.Head.Seq
		}
		u.checkpoints = append(u.checkpoints, added)
	}
	return completeTime
}
