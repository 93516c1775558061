package delivery

import (
	"fmt"
	"iter"
	"slices"

	"github.com/wistera/lineal/internal/base/planted"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// maxRoutedSize bounds the copies of events that one flush makes for all filtered sessions together.
const maxRoutedSize = 8 << 20

type routeKind uint8

const (
	routeWholeStore routeKind = iota
	routeName
	routePrefix
	routeAuthor
)

type route struct {
	kind  routeKind
	value string
}

// router finds the filtered sessions that select an event, in time that does not depend on the others. The zero value is empty.
type router struct {
	sessions map[route][]*session
	// prefixSizes has the size of each subscribed prefix, in ascending order and with repetitions.
	prefixSizes []int
	// routedSize counts the bytes that were added to builders since the last complete flush.
	routedSize int
}

func listRoutes(subscription *eventlog.Subscription) iter.Seq[route] {
	return func(yield func(route) bool) {
		lists := [...][]string{routeWholeStore: {""}, routeName: subscription.Names(), routePrefix: subscription.Prefixes(), routeAuthor: subscription.Authors()}
		for kind, values := range lists {
			for _, value := range values {
				if !yield(route{routeKind(kind), value}) {
					return
				}
			}
		}
	}
}

func (r *router) addSession(added *session) {
	if r.sessions == nil {
		r.sessions = map[route][]*session{}
	}
	for key := range listRoutes(added.filter.subscription) {
		if r.sessions[key] = append(r.sessions[key], added); key.kind == routePrefix {
			index, _ := slices.BinarySearch(r.prefixSizes, len(key.value))
			r.prefixSizes = slices.Insert(r.prefixSizes, index, len(key.value))
		}
	}
}

func (r *router) removeSession(removed *session) {
	for key := range listRoutes(removed.filter.subscription) {
		if r.sessions[key] = slices.DeleteFunc(r.sessions[key], func(s *session) bool { return s == removed }); len(r.sessions[key]) == 0 {
			delete(r.sessions, key)
		}
		if key.kind == routePrefix {
			index, _ := slices.BinarySearch(r.prefixSizes, len(key.value))
			r.prefixSizes = slices.Delete(r.prefixSizes, index, index+1)
		}
	}
	if len(r.sessions) == 0 {
		*r = router{} // A map never shrinks.
	}
}

// routeRecords adds each of the confirmed records after afterSeq to the live sessions that select it.
func (r *router) routeRecords(afterSeq uint64, records []eventlog.Record, metadata eventlog.Metadata) error {
	if len(r.sessions) == 0 {
		return nil
	}
	// No later check could show that an event was omitted for lack of its topics.
	if len(metadata) == 0 || metadata.Verify(len(records)) != nil {
		return fmt.Errorf("metadata of %d bytes does not describe the %d confirmed events: %w", len(metadata), len(records), eventlog.ErrCorrupt)
	}
	topics := metadata.ReadTopics()
	for index, record := range records {
		record.Seq, record.Topics = afterSeq+uint64(index)+1, topics.Next()
		if record.ConflictKeys.IsWholeStore() {
			r.offerRecord(route{kind: routeWholeStore}, &record)
			continue
		}
		r.offerRecord(route{routeAuthor, record.ClientID}, &record)
		for _, name := range record.ConflictKeys {
			r.routeName(name, &record)
		}
		for _, name := range record.Topics {
			if !planted.IsActive(planted.RouteWithoutTopics) {
				r.routeName(name, &record)
			}
		}
	}
	return nil
}

func (r *router) routeName(name string, record *eventlog.Record) {
	r.offerRecord(route{routeName, name}, record)
	for sizes := r.prefixSizes; len(sizes) > 0 && sizes[0] <= len(name); {
		r.offerRecord(route{routePrefix, name[:sizes[0]]}, record)
		nextIndex, _ := slices.BinarySearch(sizes, sizes[0]+1)
		sizes = sizes[nextIndex:]
	}
}

func (r *router) offerRecord(key route, record *eventlog.Record) {
	for _, s := range r.sessions[key] {
		f := s.filter
		if !s.isLive || f.routedSeq == record.Seq || f.hasGap {
			continue
		}
		if f.routedSeq, f.hasGap = record.Seq, f.builder.GetSize() > maxUnsentSize || r.routedSize > maxRoutedSize; !f.hasGap {
			f.builder.AddRecord(record)
			r.routedSize += record.GetSize()
		}
	}
}
