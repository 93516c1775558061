package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/wistera/lineal/client"
)

// oldBatchDrawCount makes repeatPush send one old batch for each new one, on average.
const oldBatchDrawCount = 5

type pushResponse struct {
	Results []struct {
		ID          string `json:"id"`
		Seq         uint64 `json:"seq"`
		IsDuplicate bool   `json:"duplicate"`
	} `json:"results"`
	Error struct {
		Code    string `json:"code"`
		Seq     uint64 `json:"seq"`
		HeadSeq uint64 `json:"head_seq"`
		Turn    string `json:"turn"`
	} `json:"error"`
}

// httpWriter pushes stamped events over HTTP, and rebases them by hand.
type httpWriter struct {
	*pageReader
	eventCount, maxBatchSize int
	generateEvent            func(random *rand.Rand, eventType string) client.Event
	// usesUUIDs selects event IDs without a counter, which nodes index separately.
	usesUUIDs bool
	// With usesUUIDs or repeatsOldBatches, the writer also repeats acceptedBatches of any age.
	repeatsOldBatches bool
	acceptedBatches   [][]client.Event
	onRefusal         func()
}

// writeEvents starts batches until loadContext ends. The last may use ctx.
func (w *httpWriter) writeEvents(loadContext, ctx context.Context) {
	for w.isActive(loadContext) {
		events := w.generateBatch()
		if !w.commitBatch(ctx, events) {
			w.addFailure("event %s has no outcome although the faults have ended", events[0].ID)
		}
		sleep(loadContext, drawDuration(w.random, 30*time.Millisecond))
	}
}

func (w *httpWriter) generateBatch() []client.Event {
	events := make([]client.Event, 1+w.random.IntN(w.maxBatchSize))
	for index := range events {
		w.eventCount++
		events[index] = w.generateEvent(w.random, typeStamped)
		events[index].ClientID, events[index].ID = w.Name, fmt.Sprint("e.", w.eventCount)
		if w.usesUUIDs {
			events[index].ID = fmt.Sprintf("%08x-%04x-4%03x-a%03x-%012x", w.random.Uint32(), w.random.IntN(1<<16), w.random.IntN(1<<12), w.random.IntN(1<<12), w.random.Int64N(1<<48))
		}
	}
	return events
}

func (w *httpWriter) commitBatch(ctx context.Context, events []client.Event) bool {
	for turn := ""; w.isActive(ctx); {
		stamped := w.digests.stampEvents(events)
		result, response := w.push(ctx, stamped, turn)
		for result == resultUnknown && w.random.IntN(4) > 0 && w.isActive(ctx) {
			result, response = w.push(ctx, stamped, turn)
		}
		switch result {
		case resultAccepted:
			w.repeatPush(ctx, stamped)
			if w.usesUUIDs || w.repeatsOldBatches {
				w.acceptedBatches = append(w.acceptedBatches, stamped)
				for range oldBatchDrawCount {
					w.repeatPush(ctx, pickOne(w.random, w.acceptedBatches))
				}
			}
			return true
		case "event_id_conflict": // an earlier attempt with another stamp has committed
			return true
		}
		turn = response.Error.Turn
		w.readToHead(ctx, "")
	}
	return false
}

// repeatPush sometimes sends committed events again, unchanged or changed.
func (w *httpWriter) repeatPush(ctx context.Context, events []client.Event) {
	expected := resultAccepted
	switch w.random.IntN(10) {
	case 0:
	case 1:
		expected, events = "event_id_conflict", []client.Event{replaceStamp(events[0], emptyStamp)}
	default:
		return
	}
	result, response := w.push(ctx, events, "")
	if result != resultUnknown && (result != expected || result == resultAccepted && !response.Results[0].IsDuplicate) {
		w.addFailure("repeated push of %s: expected %s, got %+v", events[0].ID, expected, response)
	}
}

func (w *httpWriter) push(ctx context.Context, events []client.Event, turn string) (result string, response pushResponse) {
	requestContext, endpoint := ctx, "events"
	if w.random.IntN(8) == 0 { // abandon the request while it may be in flight
		var cancel context.CancelFunc
		requestContext, cancel = context.WithTimeout(ctx, drawDuration(w.random, 5*time.Millisecond))
		defer cancel()
	}
	if w.random.IntN(4) > 0 {
		endpoint += "?wait_for_turn=true"
	}
	attempt := record{Kind: kindPush, Start: time.Now()}
	for _, event := range events {
		attempt.Events = append(attempt.Events, summarizeEvent(new(event.ToLogEvent())))
	}
	pushURL := w.buildURL(endpoint)
	status, body, _ := sendRequest(requestContext, http.MethodPost, pushURL, w.encodePush(events, turn))
	isDecoded := json.Unmarshal(body, &response) == nil
	attempt.Text = fmt.Sprintf("%s turn=%q: status=%d turn=%q", pushURL, turn, status, response.Error.Turn)
	switch code := response.Error.Code; {
	case status == http.StatusOK && isDecoded && len(response.Results) == len(events):
		attempt.Result, attempt.IsDuplicate = resultAccepted, response.Results[0].IsDuplicate
		for index, result := range response.Results {
			attempt.Events[index].ID, attempt.Events[index].Seq = result.ID, result.Seq
		}
	case status == http.StatusConflict && (code == resultServerAhead || code == "event_id_conflict"):
		attempt.Result, attempt.Seq = code, max(response.Error.Seq, response.Error.HeadSeq)
	default:
		if !isRetryableStatus(status) || status != 0 && code == "" {
			w.addFailure("push %s: status=%d: %.300s", events[0].ID, status, body)
		} else if code == "overloaded" || code == "rate_limited" {
			w.addRecord(record{Kind: kindRefusal, Result: code})
			w.onRefusal()
		}
		attempt.Result = resultUnknown
		defer sleep(ctx, drawDuration(w.random, 30*time.Millisecond))
	}
	w.addRecord(attempt)
	return attempt.Result, response
}

// encodePush writes the JSON itself, because encoding/json would compact the payloads.
func (w *httpWriter) encodePush(events []client.Event, turn string) *bytes.Buffer {
	body := &bytes.Buffer{}
	fmt.Fprintf(body, `{"client_id": %q, `, w.Name)
	if w.cursor != "" && w.random.IntN(2) == 0 {
		fmt.Fprintf(body, `"base_cursor": %q, `, w.cursor)
	} else {
		fmt.Fprintf(body, `"base_seq": %d, `, len(w.log))
	}
	if turn != "" {
		fmt.Fprintf(body, `"turn": %q, `, turn)
	}
	separator := `"events": [`
	for _, event := range events {
		keys, _ := json.Marshal(event.ConflictKeys) // strings always encode
		fmt.Fprintf(body, `%s{"id": %q, "type": %q, "data": %s, "conflict_keys": %s`, separator, event.ID, event.Type, event.Data, keys)
		if topics, _ := json.Marshal(event.Topics); event.Topics != nil {
			fmt.Fprintf(body, `, "topics": %s`, topics)
		}
		body.WriteString("}")
		separator = ", "
	}
	body.WriteString("]}")
	return body
}
