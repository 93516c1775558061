package delivery

import "iter"

// ListSinks yields the sink of each session, and whether the session is live.
func (f *Feed) ListSinks() iter.Seq2[Sink, bool] {
	return func(yield func(Sink, bool) bool) {
		for _, listed := range f.sessions {
			if !yield(listed.sink, listed.isLive) {
				return
			}
		}
	}
}
