package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"
)

const (
	// revivedStoreID lacks the prefix of the other stores, because a fleet-wide export ends at removed events.
	revivedStoreID = "revived"
	// Each push has most of a block, so that the nodes cache and evict the events.
	revivedBatchSize, revivedPayloadSize, revivedBatchCount = 100, 2000, 4
)

// revivalPeriod lasts from one step of the operator to the next. A request within one must get its status.
type revivalPeriod struct {
	// status is 0 while a command runs.
	status   int
	headSeq  uint64
	eventIDs map[uint64]string
}

// revivalAudit deletes one store and revives its first batch from the archive, again and again, while clients read it on any node.
type revivalAudit struct {
	*run
	mutex  sync.Mutex
	period *revivalPeriod
}

func (r *run) startRevivals(ctx context.Context) {
	v := &revivalAudit{run: r, period: &revivalPeriod{}}
	newActor := func(name string) *actor {
		a := r.newActor(r.histories[0], &observer{Name: name})
		a.storeID = revivedStoreID
		return a
	}
	operator := newActor("reviver")
	r.writers.Go(func() error {
		v.reviveRepeatedly(ctx, operator)
		return nil
	})
	for index := range 2 {
		reader := newActor(fmt.Sprint("revival-reader-", index))
		r.readers.Go(func() {
			for ; reader.isActive(r.followContext); sleep(r.followContext, drawDuration(reader.random, 100*time.Millisecond)) {
				v.readPage(r.followContext, reader, reader.random.IntN(revivedBatchSize*(revivedBatchCount+1)))
			}
		})
	}
}

func (v *revivalAudit) startPeriod(status int) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.period = &revivalPeriod{status: status, eventIDs: map[uint64]string{}}
}

func (v *revivalAudit) getPeriod() (_ *revivalPeriod, headSeq uint64) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.period, v.period.headSeq
}

// reviveRepeatedly leaves the store open when the load ends.
func (v *revivalAudit) reviveRepeatedly(ctx context.Context, a *actor) {
	v.pushBatch(ctx, a, "kept")
	var kept page
	for len(kept.Events) == 0 && a.isActive(ctx) {
		kept = v.readPage(ctx, a, revivedBatchSize-1)
	}
	for cycle := 0; a.isActive(v.loadContext); cycle++ {
		v.startPeriod(http.StatusOK)
		for index := range revivedBatchCount {
			sleep(ctx, 10*time.Millisecond+drawDuration(a.random, time.Second))
			v.pushBatch(ctx, a, fmt.Sprintf("cycle-%d-%d", cycle, index))
		}
		v.runUntilSuccess(ctx, a, "admin", "delete-store", revivedStoreID, "--yes")
		v.startPeriod(http.StatusGone)
		sleep(ctx, drawDuration(a.random, time.Second))
		v.runUntilSuccess(ctx, a, "restore", archiveURL, "--store", revivedStoreID, "--until", kept.Events[0].CommittedAt)
		a.addRecord(record{Kind: kindDeletion, Result: "revived"})
	}
	v.startPeriod(http.StatusOK)
}

func (v *revivalAudit) runUntilSuccess(ctx context.Context, a *actor, arguments ...string) {
	v.startPeriod(0)
	for a.isActive(ctx) {
		err := v.cluster.runLineal(ctx, v.binary, a.urls, append(arguments, "--retry-timeout=5s")...)
		if err == nil {
			return
		} else if sleep(ctx, 200*time.Millisecond); ctx.Err() != nil {
			a.addFailure("%v", err)
		}
	}
}

func (v *revivalAudit) pushBatch(ctx context.Context, a *actor, idPrefix string) {
	events := make([]string, revivedBatchSize)
	for index := range events {
		events[index] = fmt.Sprintf(`{"id": "%s.%d", "type": "t", "data": "%0*d", "conflict_keys": []}`, idPrefix, index+1, revivedPayloadSize, index)
	}
	push := `{"client_id": "reviver", "base_seq": 0, "events": [` + strings.Join(events, ",") + "]}"
	for ; a.isActive(ctx); sleep(ctx, 100*time.Millisecond) {
		var answer struct{ Results []jsonEvent }
		period, _ := v.getPeriod()
		if v.sendCheckedRequest(ctx, a, period, http.MethodPost, "events", push, &answer, func() { period.observeEvents(a, answer.Results) }) {
			return
		}
	}
}

func (v *revivalAudit) readPage(ctx context.Context, a *actor, afterSeq int) (result page) {
	period, headSeq := v.getPeriod()
	minHeadSeq := max(headSeq, revivedBatchSize)
	query := fmt.Sprintf("events?limit=20&trust_seq=true&after_seq=%d", min(uint64(afterSeq), minHeadSeq-1))
	v.sendCheckedRequest(ctx, a, period, http.MethodGet, query, "", &result, func() {
		if period.observeEvents(a, result.Events); result.HeadSeq < minHeadSeq {
			a.addFailure("GET %s: head_seq=%d, but seq %d was acknowledged before", query, result.HeadSeq, minHeadSeq)
		}
	})
	return result
}

// sendCheckedRequest reports whether it has decoded answer. It calls check if period is that of an open store, and has lasted throughout.
func (v *revivalAudit) sendCheckedRequest(ctx context.Context, a *actor, period *revivalPeriod, method, resource, body string, answer any, check func()) bool {
	status, response, _ := sendRequest(ctx, method, a.buildURL(resource), strings.NewReader(body))
	isDecoded := status == http.StatusOK && json.Unmarshal(response, answer) == nil
	v.mutex.Lock()
	defer v.mutex.Unlock()
	switch {
	case period != v.period || period.status == 0 || isRetryableStatus(status):
	case status != period.status:
		a.addFailure("%s %s: expected status=%d, got %d: %.200s", method, resource, period.status, status, response)
	case isDecoded:
		check()
	}
	return isDecoded
}

// observeEvents requires all clients to agree on the event at each position.
func (p *revivalPeriod) observeEvents(a *actor, events []jsonEvent) {
	for _, event := range events {
		if earlier, isSeen := p.eventIDs[event.Seq]; isSeen && earlier != event.ID {
			a.addFailure("store %q has event %s at seq %d, where a client has seen %s since its revival", revivedStoreID, event.ID, event.Seq, earlier)
			return
		}
		p.eventIDs[event.Seq], p.headSeq = event.ID, max(p.headSeq, event.Seq)
	}
}
