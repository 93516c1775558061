package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"
)

type violation struct {
	promise, storeID, observerName, description string
}

func (v violation) String() string {
	return fmt.Sprintf("%s: store %q, %s: %s", v.promise, v.storeID, v.observerName, v.description)
}

// checker judges one store. It reports the first violation of each rule by
// each observer, because the later ones usually follow from it.
type checker struct {
	*history
	seqByIdentity map[string]uint64
	// states[seq] is the app's state after the event seq.
	states []scopeDigests
	// filteredDigests holds the wholeStore digest after each event, by subscription.
	filteredDigests map[string][]string
	dropPositions   map[string][]uint64
	// isDropReason holds the reasons that replays gave, by the event's identity.
	isDropReason map[string]map[string]bool
	// atomicCommits holds the events of each atomic commit, by the DataDigest of any of them.
	atomicCommits map[string][]eventSummary
	firstOutcomes map[string]record  // by the event's identity
	isReported    map[[2]string]bool // by rule and observer
	violations    []violation
}

func checkHistories(histories []*history) (violations []violation) {
	for _, history := range histories {
		c := &checker{history: history, isReported: map[[2]string]bool{}, seqByIdentity: map[string]uint64{}, dropPositions: map[string][]uint64{}, isDropReason: map[string]map[string]bool{}}
		c.filteredDigests = map[string][]string{}
		c.checkLog()
		c.findDropPositions()
		c.findFirstOutcomes()
		c.checkFreshness()
		c.checkAtomicCommits()
		c.checkAuthors()
		c.checkCommitTimes()
		for _, observer := range history.Observers {
			c.checkDeliveries(observer)
			c.checkPushes(observer)
			c.checkFeed(observer)
			if observer.IsDevice {
				c.checkDevice(observer)
			}
			for _, record := range observer.Records {
				if record.Kind == kindFailure {
					c.report("interface", observer, record, "%s", record.Text)
				}
				if duration := record.Time.Sub(record.Start); record.Kind == kindStale && duration > maxStalenessDelay {
					c.report("P5", observer, record, "a stream of an isolated node was live after %v", duration)
				}
				if record.Kind == kindProbe && record.Result != resultAccepted {
					c.report("availability", observer, record, "a write had no outcome after %v, although a majority was in contact: %s", record.Time.Sub(record.Start), record.Text)
				}
			}
		}
		violations = append(violations, c.violations...)
	}
	return violations
}

func (c *checker) report(promise string, observer *observer, at record, format string, arguments ...any) {
	if key := [2]string{format, observer.Name}; !c.isReported[key] {
		c.isReported[key] = true
		c.violations = append(c.violations, violation{promise, c.StoreID, observer.Name, at.Time.Format("15:04:05.000 ") + fmt.Sprintf(format, arguments...)})
	}
}

func (c *checker) getEvent(seq uint64) eventSummary {
	if seq == 0 || seq > uint64(len(c.Log)) {
		return eventSummary{}
	}
	return c.Log[seq-1]
}

func (c *checker) checkLog() {
	source, digests := &observer{Name: "log"}, scopeDigests{}
	c.states = []scopeDigests{{}}
	for _, event := range c.Log {
		if seq, isRepeated := c.seqByIdentity[event.identity()]; isRepeated {
			c.report("P3", source, record{}, "%+v is also at seq=%d", event, seq)
		}
		c.seqByIdentity[event.identity()] = event.Seq
		expected := digests.computeStamp(event.Scope)
		if event.Type == typeForbidden {
			c.report("rights", source, record{}, "%+v is committed, but no token permits its type", event)
		} else if event.Type == typeFailing || event.Type == typeConditional && isRejectedStamp(expected) {
			c.report("P6", source, record{}, "%+v is committed, but a replay withdraws it", event)
		} else if event.Type != typePlain && event.Stamp != expected {
			c.report("P6", source, record{}, "%+v was not replayed on the earlier events of its scope: expected stamp %s", event, expected)
		}
		digests.applyEvent(event)
		c.states = append(c.states, maps.Clone(digests))
	}
}

// checkAuthors requires that each payload was committed by a client, and is in the log once, under any ID.
func (c *checker) checkAuthors() {
	source, authors, seqByDigest := &observer{Name: "log"}, map[string]string{}, map[string]uint64{}
	for _, kind := range []recordKind{kindPush, kindAtomic, kindAttempt} {
		for author, attempt := range c.selectRecords(kind) {
			for _, event := range attempt.Events {
				authors[event.DataDigest] = cmp.Or(author.ClientID, author.Name)
			}
		}
	}
	for _, event := range c.Log {
		// A build of 0.3.0 records a commit only afterwards.
		if authors[event.DataDigest] != event.ClientID && !strings.HasPrefix(event.ClientID, oldSDKPrefix) {
			c.report("authorship", source, record{}, "%+v was not committed by its client", event)
		}
		if seq := seqByDigest[event.DataDigest]; seq != 0 {
			c.report("P3", source, record{}, "the payload of %+v is also at seq=%d", event, seq)
		}
		seqByDigest[event.DataDigest] = event.Seq
	}
}

// checkCommitTimes requires one committed_at for each event from all replicas and restores, which never decreases.
// A read from a time must start at the first event that is not earlier.
func (c *checker) checkCommitTimes() {
	commitTimes := map[uint64]string{}
	for reader, delivery := range c.selectRecords(kindDelivery) {
		seq := delivery.Event.Seq
		if expected, isKnown := commitTimes[seq]; reader.ReadsJSON && isKnown && delivery.Text != expected {
			c.report("commit time", reader, delivery, "seq=%d has committed_at=%q, but another reader got %q", seq, delivery.Text, expected)
		} else if reader.ReadsJSON {
			commitTimes[seq] = delivery.Text
		}
	}
	var previous time.Time
	for _, seq := range slices.Sorted(maps.Keys(commitTimes)) {
		current, _ := time.Parse(time.RFC3339, commitTimes[seq]) // events from before an upgrade have none
		if current.Before(previous) {
			c.report("commit time", &observer{Name: "log"}, record{}, "seq=%d has committed_at=%q, before %v", seq, commitTimes[seq], previous)
		}
		previous = current
	}
	for reader, read := range c.selectRecords(kindSince) {
		since, _ := time.Parse(time.RFC3339, read.Text)
		skipped, _ := time.Parse(time.RFC3339, commitTimes[read.Seq])
		first, _ := time.Parse(time.RFC3339, commitTimes[read.Seq+1])
		if !skipped.Before(since) || read.Result != "0" && first.Before(since) {
			c.report("commit time", reader, read, "since=%s starts after seq=%d, between %v and %v", read.Text, read.Seq, skipped, first)
		}
	}
}

func (c *checker) checkFeed(feed *observer) {
	var headSeq uint64
	for _, change := range feed.Records {
		if change.Kind != kindFeed {
			continue
		}
		if change.Seq < headSeq {
			c.report("feed", feed, change, "head_seq=%d follows %d", change.Seq, headSeq)
		}
		headSeq = change.Seq
	}
	if feed.IsFeed && headSeq < uint64(len(c.Log)) {
		c.report("feed", feed, record{}, "ended at head_seq=%d of %d", headSeq, len(c.Log))
	}
}

// checkFreshness requires each read and each rejection to include every event that
// any client had seen as confirmed before it began.
func (c *checker) checkFreshness() {
	type sighting struct {
		time time.Time
		seq  uint64
	}
	var sightings []sighting
	for _, observer := range c.Observers {
		for _, record := range observer.Records {
			seq := max(record.Seq, record.Event.Seq)
			for _, event := range record.Events {
				seq = max(seq, event.Seq)
			}
			if seq > uint64(len(c.Log)) {
				c.report("P1", observer, record, "%s has seq=%d, but the log ends at %d", record.Kind, seq, len(c.Log))
			}
			sightings = append(sightings, sighting{record.Time, seq})
		}
	}
	slices.SortFunc(sightings, func(a, b sighting) int { return a.time.Compare(b.time) })
	for index := 1; index < len(sightings); index++ {
		sightings[index].seq = max(sightings[index].seq, sightings[index-1].seq)
	}
	findConfirmedSeq := func(before time.Time) uint64 {
		count := sort.Search(len(sightings), func(index int) bool { return !sightings[index].time.Before(before) })
		if count == 0 {
			return 0
		}
		return sightings[count-1].seq
	}
	for _, observer := range c.Observers {
		for _, record := range observer.Records {
			switch {
			case record.Kind == kindRead || record.Result == resultServerAhead:
				if confirmedSeq := findConfirmedSeq(record.Start); record.Seq < confirmedSeq {
					c.report("P5", observer, record, "a %s ended at seq=%d, but seq=%d was confirmed before it began", record.Kind, record.Seq, confirmedSeq)
				}
			case record.Kind == kindList && record.Result != "1":
				if record.Result != "0" || findConfirmedSeq(record.Start.Add(-maxListDelay)) > 0 {
					c.report("list", observer, record, "the list has the store %s times", record.Result)
				}
			}
		}
	}
}

func (c *checker) checkDeliveries(observer *observer) {
	if observer.HasChangingTopics {
		c.checkFilteredRecords(observer)
		return
	}
	var position uint64
	skipFiltered := func() {
		for position < uint64(len(c.Log)) && (!strings.Contains(c.Log[position].Scope, observer.ScopeKey) || !isSelected(observer.Topics, "", c.Log[position])) {
			position++
		}
	}
	hasOpened := false
	for _, record := range observer.Records {
		switch record.Kind {
		case kindView:
			if record.Seq < uint64(len(c.states)) && record.Text != c.states[record.Seq][wholeStore] {
				c.report("P2", observer, record, "the view at seq=%d differs from the log's", record.Seq)
			}
			if !hasOpened {
				position, hasOpened = record.Seq-record.CallbackLag, true
				if deliveredSeq := findLastDelivery(observer.Parent); position > deliveredSeq {
					c.report("P2", observer, record, "opened at seq=%d, but OnConfirmed had reached only %d", position, deliveredSeq)
				}
			}
		case kindDelivery:
			skipFiltered()
			if position++; record.Event != c.getEvent(position) {
				c.report("P2", observer, record, "expected %+v, got %+v", c.getEvent(position), record.Event)
			}
		}
	}
	if skipFiltered(); observer.IsComplete && position < uint64(len(c.Log)) {
		c.report("P4", observer, record{}, "ended at seq=%d of %d", position, len(c.Log))
	}
}

func findLastDelivery(process *observer) uint64 {
	for ; process != nil; process = process.Parent {
		for _, record := range slices.Backward(process.Records) {
			if record.Kind == kindDelivery {
				return record.Event.Seq
			}
		}
	}
	return 0
}

func (c *checker) checkPushes(writer *observer) {
	possibleVersions, isAcceptedAsNew := map[eventSummary]bool{}, map[string]bool{}
	for _, push := range writer.Records {
		if push.Kind != kindPush {
			continue
		}
		first := push.Events[0].identity()
		for index, event := range push.Events {
			if push.Result == resultAccepted && event != c.getEvent(event.Seq) {
				c.report("P1", writer, push, "acknowledged %+v, but the log has %+v", event, c.getEvent(event.Seq))
			}
			if push.Result == resultAccepted || push.Result == resultUnknown {
				possibleVersions[event.withSeq(0)] = true
			}
			if seq := c.seqByIdentity[event.identity()]; seq != c.seqByIdentity[first]+uint64(index) || seq == 0 {
				c.report("P7", writer, push, "%s is at seq=%d, but its batch starts at %d", event.ID, seq, c.seqByIdentity[first])
			}
		}
		if push.Result == resultAccepted && !push.IsDuplicate {
			if isAcceptedAsNew[first] {
				c.report("P3", writer, push, "%s was accepted as new twice", first)
			}
			isAcceptedAsNew[first] = true
		}
		if committed := c.getEvent(push.Seq); push.Result == "event_id_conflict" &&
			!slices.ContainsFunc(push.Events, func(e eventSummary) bool {
				return e.identity() == committed.identity() && e.withSeq(push.Seq) != committed
			}) {
			c.report("P3", writer, push, "event_id_conflict of %+v names %+v", push.Events, committed)
		}
	}
	for _, event := range c.Log {
		if event.ClientID == writer.Name && !possibleVersions[event.withSeq(0)] {
			c.report("P6", writer, record{}, "%+v was never sent, or only in refused pushes", event)
		}
	}
}
