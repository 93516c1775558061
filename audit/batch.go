package main

import (
	"bytes"
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"time"
)

// maxRereadEventCount bounds the cost of reading a store again from its start.
const maxRereadEventCount = 2000

// storeRange is an element of a request to /v1/store-events.
type storeRange struct {
	StoreID  string  `json:"store_id"`
	Cursor   string  `json:"cursor,omitempty"`
	UntilSeq *uint64 `json:"until_seq,omitempty"`
}

type storeEvents struct {
	page
	StoreID string          `json:"store_id"`
	Error   json.RawMessage `json:"error"`
}

// batchPosition is the progress of a batchReader in one store.
type batchPosition struct {
	*observer
	history *history
	cursor  string
	seq     uint64
}

// batchReader follows all stores through /v1/store-events. Cluster.Export would hide a wrong response by repeating its request.
type batchReader struct {
	*actor
	positions map[string]*batchPosition
}

func (r *run) newBatchReader() *batchReader {
	b := &batchReader{actor: r.newActor(r.histories[0], &observer{Name: "batch"}), positions: map[string]*batchPosition{}}
	for _, h := range r.histories {
		b.restartStore(h)
	}
	return b
}

func (b *batchReader) restartStore(h *history) {
	b.positions[h.StoreID] = &batchPosition{observer: h.addObserver(&observer{Name: b.Name, ReadsJSON: true}), history: h}
}

// readBatches sometimes starts a store again, so that requests mix evicted and recent events.
func (b *batchReader) readBatches(ctx context.Context, histories []*history) {
	for ; b.isActive(ctx); sleep(ctx, drawDuration(b.random, 400*time.Millisecond)) {
		if h := pickOne(b.random, histories); b.positions[h.StoreID].seq <= maxRereadEventCount {
			b.restartStore(h)
		}
		var ranges []storeRange
		for _, index := range b.random.Perm(len(histories)) {
			ranges = append(ranges, b.positions[histories[index].StoreID].drawRange(b.random))
		}
		b.readBatch(ctx, ranges)
	}
}

// drawRange returns the rest of the store, or an empty range, which only checks the cursor.
func (p *batchPosition) drawRange(random *rand.Rand) storeRange {
	result := storeRange{StoreID: p.history.StoreID, Cursor: p.cursor}
	if random.IntN(4) == 0 {
		result.UntilSeq = new(p.seq)
	}
	return result
}

func (b *batchReader) readBatch(ctx context.Context, ranges []storeRange) {
	request, _ := json.Marshal(map[string]any{"stores": ranges}) // strings and numbers always encode
	start := time.Now()
	status, body, _ := sendRequest(ctx, http.MethodPost, pickOne(b.random, b.urls)+"/v1/store-events", bytes.NewReader(request))
	var response struct{ Stores []storeEvents }
	if isRetryableStatus(status) {
		return
	} else if status != http.StatusOK || json.Unmarshal(body, &response) != nil {
		b.addFailure("POST /v1/store-events: status=%d: %.200s", status, body)
		return
	}
	unanswered := map[string]storeRange{}
	for _, requested := range ranges {
		unanswered[requested.StoreID] = requested
	}
	for _, answer := range response.Stores {
		requested, isExpected := unanswered[answer.StoreID]
		if delete(unanswered, answer.StoreID); !isExpected || answer.Error != nil || requested.UntilSeq != nil && len(answer.Events) > 0 {
			b.addFailure("POST /v1/store-events: unexpected element for %q with %d events and error=%s", answer.StoreID, len(answer.Events), answer.Error)
			return
		}
		position := b.positions[answer.StoreID]
		for _, event := range answer.Events {
			position.addRecord(record{Kind: kindDelivery, Event: event.summarize(), Text: event.CommittedAt})
		}
		position.cursor, position.seq = answer.Cursor, position.seq+uint64(len(answer.Events))
		if requested.UntilSeq == nil && !answer.HasMore {
			position.addRecord(record{Kind: kindRead, Start: start, Seq: position.seq, Result: "batch"})
		}
	}
}
