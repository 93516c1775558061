package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/wistera/lineal/client"
)

// actor is one client of one store. It chooses a node for each request.
type actor struct {
	*observer
	storeID string
	urls    []string
	random  *rand.Rand
	// isReplicaMoved, if set, excuses a no_replica answer by returning true. That ends the actor.
	isReplicaMoved func() bool
}

func (a *actor) buildURL(endpoint string) string {
	return pickOne(a.random, a.urls) + "/v1/stores/" + url.PathEscape(a.storeID) + "/" + endpoint
}

type page struct {
	Events  []jsonEvent `json:"events"`
	Cursor  string      `json:"cursor"`
	HeadSeq uint64      `json:"head_seq"`
	HasMore bool        `json:"has_more"`
}

// readPage reports false if the read failed. Only a 503 or no response is allowed.
func (a *actor) readPage(ctx context.Context, query string) (result page, isRead bool) {
	start, pageURL := time.Now(), a.buildURL("events?"+query)
	status, body, _ := sendRequest(ctx, http.MethodGet, pageURL, nil)
	if status == http.StatusOK && json.Unmarshal(body, &result) == nil {
		a.addRecord(record{Kind: kindRead, Start: start, Seq: result.HeadSeq})
		return result, true
	}
	if status == http.StatusNotFound && strings.Contains(string(body), `"no_replica"`) && a.isReplicaMoved != nil && a.isReplicaMoved() {
		a.hasEnded, a.IsComplete = true, false
	} else if status != 0 && status != http.StatusServiceUnavailable {
		a.addFailure("GET %s: status=%d: %.200s", pageURL, status, body)
	}
	sleep(ctx, 30*time.Millisecond)
	return result, false
}

// pageReader follows the log by pages.
type pageReader struct {
	*actor
	// usesFullPages omits the random limit, with which a delayed link reads more slowly than a busy store grows.
	usesFullPages bool
	log           []eventSummary
	cursor        string
	digests       scopeDigests
}

func newPageReader(actor *actor) *pageReader {
	actor.ReadsJSON = true
	return &pageReader{actor: actor, digests: scopeDigests{}}
}

// readToHead reports false if ctx ends or the reader fails first.
func (r *pageReader) readToHead(ctx context.Context, query string) bool {
	for r.isActive(ctx) {
		position := fmt.Sprint("after_seq=", len(r.log))
		if r.cursor != "" && r.random.IntN(4) > 0 {
			position = "cursor=" + url.QueryEscape(r.cursor)
		}
		if !r.usesFullPages {
			position += fmt.Sprint("&limit=", 1+r.random.IntN(500))
		}
		start := time.Now()
		result, isRead := r.readPage(ctx, position+query)
		if !isRead {
			continue
		}
		for _, event := range result.Events {
			summary := event.summarize()
			r.addRecord(record{Kind: kindDelivery, Event: summary, Text: event.CommittedAt})
			r.log = append(r.log, summary)
			r.digests.applyEvent(summary)
		}
		if r.cursor = result.Cursor; !result.HasMore {
			r.addRecord(record{Kind: kindRead, Start: start, Seq: uint64(len(r.log))})
			return true
		}
	}
	return false
}

// readLog reads a whole log once.
func (a *actor) readLog(ctx context.Context, urls []string, query string) []eventSummary {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	a.urls = urls
	reader := newPageReader(a)
	if !reader.readToHead(ctx, query) && !a.hasEnded {
		a.addFailure("read from %v: %v", urls, ctx.Err())
	}
	return reader.log
}

// probeNewestEvent reads the newest event from one node, so that a read is
// waiting at that node whenever it resumes or restarts.
func (a *actor) probeNewestEvent(ctx context.Context) {
	for ctx.Err() == nil {
		start := time.Now()
		if result, isRead := a.readPage(ctx, "direction=backward&limit=1"); isRead && len(result.Events) > 0 {
			a.addRecord(record{Kind: kindRead, Start: start, Seq: result.Events[0].Seq})
		}
		sleep(ctx, drawDuration(a.random, 40*time.Millisecond))
	}
}

// followServerSentEvents reconnects like an EventSource until ctx ends, and then
// reads up to the head that finalSeq yields.
func (a *actor) followServerSentEvents(ctx, finalContext context.Context, finalSeq func() uint64) {
	query, lastEventID := "stream?after_seq=0", ""
	if a.ScopeKey != "" {
		query += "&conflict_key=" + url.QueryEscape(a.ScopeKey)
	}
	if a.Topics != nil {
		query += "&" + encodeTopics(a.Topics)
	}
	for ctx.Err() == nil {
		connectionContext, cancel := context.WithTimeout(ctx, drawDuration(a.random, 6*time.Second))
		a.readServerSentEvents(connectionContext, query, &lastEventID)
		cancel()
		sleep(ctx, drawDuration(a.random, 300*time.Millisecond))
	}
	query += fmt.Sprint("&until_seq=", finalSeq())
	for a.isActive(finalContext) && a.readServerSentEvents(finalContext, query, &lastEventID) != http.StatusNoContent {
		sleep(finalContext, 100*time.Millisecond)
	}
}

func (a *actor) readServerSentEvents(ctx context.Context, query string, lastEventID *string) (status int) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, a.buildURL(query), nil)
	if err != nil {
		a.addFailure("build request: %v", err)
		return 0
	}
	if *lastEventID != "" {
		request.Header.Set("Last-Event-ID", *lastEventID)
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	if status = response.StatusCode; status != http.StatusOK {
		if status != http.StatusServiceUnavailable && status != http.StatusNoContent {
			a.addFailure("GET %s, Last-Event-ID=%s: status=%d", request.URL, *lastEventID, status)
		}
		return status
	}
	var dataLines []string
	for reader, id := bufio.NewReader(response.Body), *lastEventID; ; {
		line, err := reader.ReadString('\n')
		if err != nil {
			return status
		}
		field, value, _ := strings.Cut(strings.TrimSuffix(line, "\n"), ":")
		switch value = strings.TrimPrefix(value, " "); {
		case field == "id":
			id = value
		case field == "data":
			dataLines = append(dataLines, value)
		case line == "\n":
			if dataLines != nil {
				a.addJSONDelivery(strings.Join(dataLines, "\n"))
			}
			*lastEventID, dataLines = id, nil
		}
	}
}

func (o *observer) addJSONDelivery(text string) {
	o.ReadsJSON = true
	var event jsonEvent
	if err := json.Unmarshal([]byte(text), &event); err != nil {
		o.addFailure("decode event %.200q: %v", text, err)
		return
	}
	o.addRecord(record{Kind: kindDelivery, Event: event.summarize(), Text: event.CommittedAt})
}

// followWithSDK alternates between live and bounded streams of a client.Reader
// until ctx ends, and then reads one more bounded stream.
func (a *actor) followWithSDK(ctx, finalContext context.Context) {
	reader, err := client.NewReader(a.storeID, buildServer(a.urls))
	if err != nil {
		a.addFailure("create reader: %v", err)
		return
	}
	defer reader.Close()
	cursor, lastSeq := "", uint64(0)
	readStream := func(ctx context.Context, isLive bool) {
		start := time.Now()
		for message, err := range reader.Stream(ctx, client.StreamOptions{After: cursor, IsLive: isLive}) {
			if err != nil {
				if ctx.Err() == nil {
					a.addFailure("stream after %s: %v", cursor, err)
				}
				return
			}
			switch cursor = message.Cursor; message.Kind {
			case client.MessageConfirmed:
				lastSeq = message.Event.Seq
				a.addRecord(record{Kind: kindDelivery, Event: summarizeEvent(&message.Event)})
			case client.MessageCaughtUp:
				a.addRecord(record{Kind: kindRead, Start: start, Seq: lastSeq})
			}
		}
	}
	for ctx.Err() == nil {
		streamContext, cancel := context.WithTimeout(ctx, drawDuration(a.random, 6*time.Second))
		readStream(streamContext, a.random.IntN(2) == 0)
		cancel()
		sleep(ctx, 20*time.Millisecond)
	}
	readStream(finalContext, false)
}

// recordSync records WaitUntilSynced as a read.
func (a *actor) recordSync(ctx context.Context, store *client.Store) error {
	start := time.Now()
	err := store.WaitUntilSynced(ctx)
	if err == nil {
		a.addRecord(record{Kind: kindRead, Result: "synced", Start: start, Seq: store.Status().Cursor.Seq})
	}
	return err
}

// recordSyncs keeps one device connected through all faults.
func (a *actor) recordSyncs(ctx context.Context) {
	store, err := client.Open(client.Options{StoreID: a.storeID, Storage: client.InMemory(), Server: buildServer(a.urls)})
	if err != nil {
		a.addFailure("open: %v", err)
		return
	}
	defer store.Close()
	for ; a.isActive(ctx); sleep(ctx, drawDuration(a.random, 100*time.Millisecond)) {
		if err := a.recordSync(ctx, store); err != nil && ctx.Err() == nil {
			a.addFailure("WaitUntilSynced: %v", err)
		}
	}
}
