package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"time"
)

const (
	// maxListDelay is the age up to which the list may lack a store.
	maxListDelay = 10 * time.Second
	maxFeedDelay = 30 * time.Second
)

type storePage struct {
	Stores []struct {
		StoreID string `json:"store_id"`
		HeadSeq uint64 `json:"head_seq"`
	} `json:"stores"`
	Cursor  string `json:"cursor"`
	HasMore bool   `json:"has_more"`
}

// storeReader reads the list or the change feed. It has an observer in each store's history.
type storeReader struct {
	*actor
	observers map[string]*observer
	cursor    string
}

func (r *run) newStoreReader(name string) *storeReader {
	reader := &storeReader{actor: r.newActor(r.histories[0], &observer{Name: name}), observers: map[string]*observer{}}
	for _, h := range r.histories {
		reader.observers[h.StoreID] = h.addObserver(&observer{Name: name, IsFeed: name == "feed"})
	}
	return reader
}

// readPage retries until it has a page or the reader is inactive.
func (s *storeReader) readPage(ctx context.Context, query string) (result storePage) {
	if s.cursor != "" {
		query += "&cursor=" + url.QueryEscape(s.cursor)
	}
	for ; s.isActive(ctx); sleep(ctx, 50*time.Millisecond) {
		pageURL := fmt.Sprintf("%s/v1/%s&limit=%d", pickOne(s.random, s.urls), query, 1+s.random.IntN(50))
		status, body, _ := sendRequest(ctx, http.MethodGet, pageURL, nil)
		if status == http.StatusOK && json.Unmarshal(body, &result) == nil {
			s.cursor = result.Cursor
			break
		} else if !isRetryableStatus(status) {
			s.addFailure("GET %.200s: status=%d: %.200s", pageURL, status, body)
		}
	}
	return result
}

func (s *storeReader) listStores(ctx context.Context) {
	for ; s.isActive(ctx); sleep(ctx, time.Second) {
		start, counts := time.Now(), map[string]int{}
		s.cursor = ""
		for hasMore := true; hasMore; {
			result := s.readPage(ctx, "stores?prefix=audit")
			for _, store := range result.Stores {
				counts[store.StoreID]++
			}
			hasMore = result.HasMore
		}
		for storeID, observer := range s.observers {
			if s.isActive(ctx) {
				observer.addRecord(record{Kind: kindList, Start: start, Result: fmt.Sprint(counts[storeID])})
			}
		}
	}
}

// followFeed continues after ctx has ended, until it has the final head of each store.
func (s *storeReader) followFeed(ctx, finalContext context.Context, histories []*history) {
	headSeqs := map[string]uint64{}
	readChanges := func(ctx context.Context) {
		for _, store := range s.readPage(ctx, "store-changes?wait_ms=500").Stores {
			headSeqs[store.StoreID] = store.HeadSeq
			if observer := s.observers[store.StoreID]; observer != nil {
				observer.addRecord(record{Kind: kindFeed, Seq: store.HeadSeq})
			}
		}
	}
	for s.isActive(ctx) {
		readChanges(ctx)
	}
	<-ctx.Done()
	finalContext, cancel := context.WithTimeout(finalContext, maxFeedDelay)
	defer cancel()
	for _, h := range histories {
		for headSeqs[h.StoreID] < uint64(len(h.Log)) && s.isActive(finalContext) {
			readChanges(finalContext)
		}
	}
}
