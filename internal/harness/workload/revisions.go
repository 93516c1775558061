package workload

import "slices"

// Revisions gives the revision of any job at any position in the preloaded log.
// It takes 4 bytes for each conditional event and job, and all devices of a store
// share it. It is safe for concurrent use.
type Revisions struct {
	store *Store
	// The conditional events of job j are eventIndexes[offsets[j]:offsets[j+1]].
	offsets, eventIndexes []int32
}

// IndexRevisions scans the preloaded events, without formatting their payloads.
func (s *Store) IndexRevisions() *Revisions {
	type entry struct{ job, eventIndex int32 }
	var entries []entry
	offsets := make([]int32, s.Group.JobCount+1)
	for index := range s.PreloadCount {
		if event := s.GetPreloadEvent(index); event.Type.IsConditional() {
			entries = append(entries, entry{int32(event.Job), int32(index)})
			offsets[event.Job]++
		}
	}
	for job := range s.Group.JobCount {
		offsets[job+1] += offsets[job]
	}
	// A counting sort: each offset moves from the end of its job to the start.
	eventIndexes := make([]int32, len(entries))
	for _, entry := range slices.Backward(entries) {
		offsets[entry.job]--
		eventIndexes[offsets[entry.job]] = entry.eventIndex
	}
	return &Revisions{store: s, offsets: offsets, eventIndexes: eventIndexes}
}

// AppendRevision appends the revision of job after the first seq preloaded events.
// It appends nothing if the revision is null.
func (r *Revisions) AppendRevision(text []byte, job, seq int) []byte {
	eventIndexes := r.eventIndexes[r.offsets[job]:r.offsets[job+1]]
	position, _ := slices.BinarySearch(eventIndexes, int32(seq))
	if position == 0 {
		return text
	}
	event := r.store.GetPreloadEvent(int(eventIndexes[position-1]))
	return event.AppendID(text)
}

// AppendPreloadPayload appends the payload of preloaded event index, and returns
// that event too.
func (r *Revisions) AppendPreloadPayload(payload []byte, index int) ([]byte, Event) {
	var buffer [UUIDSize]byte
	event, revision := r.store.GetPreloadEvent(index), buffer[:0]
	if event.Type.IsConditional() {
		revision = r.AppendRevision(revision, event.Job, index)
	}
	return event.AppendPayload(payload, revision), event
}
