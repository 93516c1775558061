package main

import (
	"fmt"
	"iter"

	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
)

const (
	requestStoreCount      = 250
	concurrentRequestCount = 16
)

func (i *input) getStoreID(storeIndex int) string {
	if i.storeCount == 1 {
		return storeID
	}
	return fmt.Sprintf("%s-%d", storeID, storeIndex)
}

// storeContent is one store of an input. Only an input of many stores has records.
type storeContent struct {
	id      string
	head    eventlog.Cursor
	records []byte
}

// generateStores divides the events of the input between its stores.
func (s *session) generateStores() iter.Seq[storeContent] {
	return func(yield func(storeContent) bool) {
		in, storeIndex := s.input, 0
		var store storeContent
		var record []byte
		for event := range in.generateEvents(s.Seed) {
			if store.id == "" {
				store.id = in.getStoreID(storeIndex)
				store.head = eventlog.StartCursor(store.id)
			}
			record = eventlog.AppendRecord(record[:0], event)
			if store.head = store.head.Advance(record, 1); in.storeCount > 1 {
				store.records = append(store.records, record...)
			}
			if int(event.Seq) == (storeIndex+1)*in.eventCount/in.storeCount {
				if !yield(store) {
					return
				}
				store, storeIndex = storeContent{}, storeIndex+1
			}
		}
	}
}

// loadStores uses the restore endpoint, which takes many stores at once.
func loadStores(s *session) error {
	requests, ctx := errgroup.WithContext(s.ctx)
	requests.SetLimit(concurrentRequestCount)
	var fragments []*backupwire.Fragment
	sendFragments := func() {
		page := &backupwire.Page{Fragments: fragments}
		fragments = nil
		requests.Go(func() error {
			return s.api.CallMessage(ctx, backupwire.RestorePath, backupwire.ContentType, page, &backupwire.RestoreResult{})
		})
	}
	for store := range s.generateStores() {
		block := eventlog.NewBlock(eventlog.StartCursor(store.id), store.records, int(store.head.Seq))
		fragment := &backupwire.Fragment{StoreId: store.id, Blocks: apiwire.AppendBlock(nil, block.Compress()), EndSeq: store.head.Seq, EndHash: store.head.Hash}
		if fragments = append(fragments, fragment); len(fragments) == requestStoreCount {
			sendFragments()
		}
	}
	sendFragments()
	return requests.Wait()
}

// checkStores compares the head of every store, and so the hash of its log, with the input.
func (s *session) checkStores() error {
	requests, ctx := errgroup.WithContext(s.ctx)
	requests.SetLimit(4 * concurrentRequestCount)
	for store := range s.generateStores() {
		requests.Go(func() error {
			head, err := s.api.ReadHead(ctx, store.id)
			if err == nil && head != store.head {
				err = fmt.Errorf("store %q has head %+v, expected %+v", store.id, head, store.head)
			}
			return err
		})
	}
	return requests.Wait()
}
