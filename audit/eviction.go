package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"time"

	"github.com/wistera/lineal/client"
)

const (
	// A conflict key is used for eventsPerRetiredKey events, so that only evicted events conflict with an old base.
	eventsPerRetiredKey = 100
	oldEventPayloadSize = 2 << 10
	oldEventBatchSize   = 12
	maxOldPageSize      = 400
)

// evictionFlags make the nodes evict every sealed block within seconds.
var evictionFlags = []string{"--archive-interval=1s", "--local-history-size=1KiB"}

var evictedBytesPattern = regexp.MustCompile(`\nlineal_evicted_bytes_total [1-9]`)

// startEvictedStore adds a store whose clients keep returning to its old events.
func (r *run) startEvictedStore(ctx context.Context) {
	h := r.addHistory("evicted")
	for _, name := range []string{"counter-writer", uuidWriterName} {
		writer := r.newWriter(h, name)
		writer.usesUUIDs, writer.repeatsOldBatches, writer.maxBatchSize = name == uuidWriterName, true, oldEventBatchSize
		writer.generateEvent = func(random *rand.Rand, eventType string) client.Event {
			key := fmt.Sprint(name, "/", writer.eventCount/eventsPerRetiredKey)
			return client.Event{Type: eventType, ConflictKeys: []string{key}, Data: generatePayload(random, "1", oldEventPayloadSize)}
		}
		r.startWriter(ctx, writer)
	}
	reader := r.newWriter(h, "old-reader")
	r.readers.Go(func() { reader.revisitOldEvents(r.followContext) })
	r.writers.Go(func() error { return waitUntil(ctx, func() error { return r.cluster.checkEvicted(ctx) }) })
}

// checkEvicted keeps a run from passing without an eviction.
func (c *cluster) checkEvicted(ctx context.Context) error {
	for _, nodeURL := range c.urls {
		if _, metrics, _ := sendRequest(ctx, http.MethodGet, nodeURL+"/metrics", nil); evictedBytesPattern.Match(metrics) {
			return nil
		}
	}
	return errors.New("no node has evicted a block")
}

// revisitOldEvents compares requests for old positions with what it has read while those were new.
func (w *httpWriter) revisitOldEvents(ctx context.Context) {
	var positions []page
	for ; w.readToHead(ctx, ""); sleep(ctx, drawDuration(w.random, 100*time.Millisecond)) {
		positions = append(positions, page{Cursor: w.cursor, HeadSeq: uint64(len(w.log))})
		if old := pickOne(w.random, positions); old.HeadSeq < uint64(len(w.log)) {
			w.readOldPage(ctx, old.Cursor, int(old.HeadSeq))
			w.pushOnOldBase(ctx, old.Cursor, int(old.HeadSeq))
		}
	}
}

func (w *httpWriter) readOldPage(ctx context.Context, cursor string, seq int) {
	query := url.Values{"cursor": {cursor}, "limit": {fmt.Sprint(1 + w.random.IntN(maxOldPageSize))}}
	expected := slices.Clone(w.log[seq:])
	if w.random.IntN(3) == 0 {
		query.Set("direction", "backward")
		expected = slices.Clone(w.log[:seq])
		slices.Reverse(expected)
	} else {
		query.Set("until_seq", fmt.Sprint(len(w.log)))
	}
	if key := w.log[seq].Scope; w.random.IntN(2) == 0 {
		query.Set("conflict_key", key)
		expected = slices.DeleteFunc(expected, func(event eventSummary) bool { return event.Scope != key })
	}
	result, isRead := w.readPage(ctx, query.Encode())
	if !isRead {
		return
	}
	if result.HasMore {
		expected = expected[:min(len(result.Events), len(expected))]
	}
	if !slices.EqualFunc(result.Events, expected, func(actual jsonEvent, expected eventSummary) bool { return actual.summarize() == expected }) {
		w.addFailure("the page %s has %d events, which are not the %d of the first read", query.Encode(), len(result.Events), len(expected))
	}
	w.addRecord(record{Kind: kindRevisit, Result: "page"})
}

// pushOnOldBase sends an event that conflicts with the one after seq.
func (w *httpWriter) pushOnOldBase(ctx context.Context, cursor string, seq int) {
	stale := httpWriter{pageReader: &pageReader{actor: w.actor, log: w.log[:seq], cursor: cursor}}
	event := client.Event{ID: fmt.Sprint("e.", len(w.Records)), Type: typePlain, Data: []byte("1"), ConflictKeys: []string{w.log[seq].Scope}}
	status, body, _ := sendRequest(ctx, http.MethodPost, w.buildURL("events"), stale.encodePush([]client.Event{event}, ""))
	var response pushResponse
	if json.Unmarshal(body, &response) == nil && response.Error.Code == resultServerAhead {
		w.addRecord(record{Kind: kindRevisit, Result: "conflict"})
	} else if !isRetryableStatus(status) {
		w.addFailure("push with key %s on base %d: expected %s, got status=%d: %.200s", w.log[seq].Scope, seq, resultServerAhead, status, body)
	}
}
