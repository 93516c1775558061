package eventlog

// EventRange counts a client's events from FirstSeq to LastSeq.
type EventRange struct {
	FirstSeq   uint64 `json:"first_seq"`
	LastSeq    uint64 `json:"last_seq"`
	EventCount int    `json:"event_count"`
}

// Merge returns a range with the events of both.
func (r EventRange) Merge(other EventRange) EventRange {
	switch {
	case r.EventCount == 0:
		return other
	case other.EventCount == 0:
		return r
	}
	return EventRange{min(r.FirstSeq, other.FirstSeq), max(r.LastSeq, other.LastSeq), r.EventCount + other.EventCount}
}
