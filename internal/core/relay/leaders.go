package relay

// ListLeaders returns the last known leader of each partition that has had one.
func (r *Relay) ListLeaders() map[uint64]uint64 {
	leaderIDs := make(map[uint64]uint64, len(r.routes))
	for partition, known := range r.routes {
		if known.leaderID != 0 {
			leaderIDs[partition] = known.leaderID
		}
	}
	return leaderIDs
}
