package relay

import (
	"math"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/base/deadline"
	"github.com/wistera/lineal/internal/base/ordered"
	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/core/replication"
)

const (
	// statusDelay hides an ordinary failover from listeners.
	statusDelay = time.Second
	// requestDelay is how long a partition may be without a leader before requests fail.
	requestDelay = 3 * time.Second

	// The interval between two searches is a tenth of the time since the leader was
	// lost or elected, within these bounds, so searching prolongs a failover by 10% at most.
	minSearchInterval = 5 * time.Millisecond
	maxSearchInterval = 250 * time.Millisecond

	// allRequests stands for the count of executed requests when the leader did not report one.
	allRequests = math.MaxUint64
)

// route is the path to the leader of one partition.
type route struct {
	partition uint64
	// leaderID is the last known leader, or 0, and term the highest term with a known leader.
	leaderID, term uint64
	subscriptions  map[string]*subscription
	requests       map[uint64]*request

	// link carries the requested or completed attachment. It is nil without one.
	link         *link
	attachmentID uint64
	isAttached   bool
	requestCount uint64

	// lossTime is the last contact with a leader, or the first use after an idle period.
	lossTime              time.Time
	isReportedUnavailable bool
	// failureTime is when a request last failed for lack of a leader.
	failureTime time.Time

	isSearching                 bool
	searchStartTime, searchTime time.Time
}

func (r *route) isUsed() bool { return len(r.subscriptions) > 0 || len(r.requests) > 0 }

func (r *Relay) getRoute(partition uint64) *route {
	if r.routes[partition] == nil {
		r.routes[partition] = &route{partition: partition, subscriptions: map[string]*subscription{}, requests: map[uint64]*request{}}
	}
	return r.routes[partition]
}

// useRoute returns the route of a store, which is attached or searching.
func (r *Relay) useRoute(now time.Time, partition uint64) *route {
	used := r.getRoute(partition)
	if !used.isAttached && !used.isSearching {
		used.lossTime, used.isReportedUnavailable = now, false
		r.startSearch(now, used)
		if used.link == nil && used.leaderID != 0 {
			r.requestAttachment(now, used)
		}
	}
	if used.link != nil {
		used.link.useTime = now
	}
	return used
}

// UpdateLocation reports the leader of a partition, as some node knows it.
func (r *Relay) UpdateLocation(now time.Time, location *peerwire.Location) {
	r.updateLocation(r.clock.AdvanceTime(now), location)
}

func (r *Relay) updateLocation(now time.Time, location *peerwire.Location) {
	if location.GetNodeId() == 0 {
		return
	}
	updated := r.getRoute(location.GetPartition())
	if location.GetTerm() < updated.term {
		return
	}
	if location.GetTerm() > updated.term {
		updated.searchStartTime = now
		r.scheduleSearch(updated, now.Add(minSearchInterval))
	}
	r.setLeader(updated, location.GetNodeId(), location.GetTerm())
	if previous := updated.link; previous != nil && previous.nodeID != updated.leaderID {
		r.send(previous, &peerwire.RelayMessage{Id: updated.attachmentID, Body: &peerwire.RelayMessage_Detach{Detach: &peerwire.Empty{}}})
		if updated.isAttached && len(updated.requests) > 0 && previous.getWaitDuration(now) < abandonDelay {
			// The answer says which requests can be repeated.
			return
		}
		r.endAttachment(now, now, updated, allRequests)
	}
	// During an outage the request that caused the search has already failed.
	if updated.link == nil && updated.isSearching {
		r.requestAttachment(now, updated)
	}
}

// SetEpochStart makes the Relay leave and ignore the leaders of partition from before term.
func (r *Relay) SetEpochStart(now time.Time, partition, term uint64) {
	if term == 0 || term <= r.getRoute(partition).term {
		return
	}
	now = r.clock.AdvanceTime(now)
	target := r.getRoute(partition)
	if r.setLeader(target, 0, term); target.link != nil {
		r.send(target.link, &peerwire.RelayMessage{Id: target.attachmentID, Body: &peerwire.RelayMessage_Detach{Detach: &peerwire.Empty{}}})
		r.endAttachment(now, now, target, allRequests)
	}
}

// FindHighestTerm returns the highest term that the Relay has seen of any partition.
func (r *Relay) FindHighestTerm() (term uint64) {
	for _, known := range r.routes {
		term = max(term, known.term)
	}
	return term
}

func (r *Relay) setLeader(target *route, leaderID, term uint64) {
	if epochStart := replication.GetEpochStart(term); epochStart > target.term {
		if r.ObserveReset != nil {
			r.ObserveReset(target.partition, epochStart)
		}
		for _, affected := range ordered.ListValues(target.subscriptions) {
			// Without an earlier term, the listener has received nothing.
			if target.term != 0 {
				affected.setStatus(backend.ErrPartitionReset)
			}
		}
	}
	if r.ObserveLeader != nil && leaderID != target.leaderID {
		r.ObserveLeader(target.partition, leaderID)
	}
	target.leaderID, target.term = leaderID, term
}

func (r *Relay) requestAttachment(now time.Time, target *route) {
	target.link, target.attachmentID, target.requestCount = r.getLink(now, target.leaderID), r.newID(), 0
	target.link.routes[target.attachmentID] = target
	r.send(target.link, &peerwire.RelayMessage{Id: target.attachmentID, Body: &peerwire.RelayMessage_Attach{
		Attach: &peerwire.Attach{Partition: target.partition, MinTerm: target.term},
	}})
}

func (r *Relay) completeAttachment(target *route, term uint64) {
	target.isAttached, target.isReportedUnavailable = true, false
	if term >= target.term {
		r.setLeader(target, target.link.nodeID, term)
	}
	for _, waiting := range ordered.ListValues(target.requests) {
		r.sendRequest(waiting, nil)
	}
	for _, waiting := range ordered.ListValues(target.subscriptions) {
		if !waiting.isDeleted() {
			r.openSubscription(waiting)
		}
	}
}

// endAttachment handles the loss of a leader that was last heard at contactTime and
// has executed at most executedCount requests.
func (r *Relay) endAttachment(now, contactTime time.Time, target *route, executedCount uint64) {
	if target.isAttached {
		target.lossTime = contactTime
		for _, lost := range target.subscriptions {
			lost.forgetLeader()
		}
		for _, sent := range ordered.ListValues(target.requests) {
			if sent.message.GetAppend() != nil && sent.number <= executedCount {
				r.failRequest(sent, "the leader changed or is unreachable, and the outcome is unknown", backend.ErrUnavailable)
			}
			sent.number = 0
		}
	}
	target.link.abandonReceipts(target)
	delete(target.link.routes, target.attachmentID)
	target.link, target.isAttached = nil, false
	r.startSearch(now, target)
}

func (r *Relay) startSearch(now time.Time, target *route) {
	if !target.isSearching {
		target.isSearching, target.searchStartTime = true, now
		r.searchingRoutes = append(r.searchingRoutes, target)
		r.scheduleSearch(target, now)
	}
}

func (r *Relay) scheduleSearch(target *route, searchTime time.Time) {
	if target.isSearching {
		target.searchTime, r.searchTime = searchTime, deadline.Earliest(r.searchTime, searchTime)
	}
}

// searchLeaders advances the routes that have no leader or an unresponsive one.
func (r *Relay) searchLeaders(now time.Time) {
	r.searchTime = time.Time{}
	r.searchingRoutes = slices.DeleteFunc(r.searchingRoutes, func(target *route) bool {
		// An outage is remembered between requests, so that each one does not wait for requestDelay.
		isNeeded := target.isUsed() || (!target.isAttached && now.Sub(target.failureTime) < requestDelay)
		if target.isSearching = isNeeded && (!target.isAttached || !r.isResponsive(now, target.link)); !target.isSearching {
			return true
		}
		if !now.Before(target.searchTime) {
			r.cluster.Locate(target.partition)
			r.reportOutage(now, target)
			target.searchTime = now.Add(min(max(now.Sub(target.searchStartTime)/10, minSearchInterval), maxSearchInterval))
		}
		r.searchTime = deadline.Earliest(r.searchTime, target.searchTime)
		return false
	})
}

func (r *Relay) reportOutage(now time.Time, target *route) {
	if target.isAttached {
		return
	}
	duration := now.Sub(target.lossTime)
	if duration >= statusDelay && !target.isReportedUnavailable {
		target.isReportedUnavailable = true
		for _, affected := range ordered.ListValues(target.subscriptions) {
			if !affected.isDeleted() {
				affected.setStatus(backend.ErrUnavailable)
			}
		}
	}
	if duration >= requestDelay {
		for _, waiting := range ordered.ListValues(target.requests) {
			target.failureTime = now
			r.failRequest(waiting, r.cluster.DescribeOutage(target.partition), backend.ErrUnavailable)
		}
	}
}
