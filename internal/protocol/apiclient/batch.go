package apiclient

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// ReadBatch returns the answers to at least one of ranges. It sends only as many as a request may have.
func (c *Client) ReadBatch(ctx context.Context, ranges []apiwire.StoreRange) ([]apiwire.StoreEvents, error) {
	const maxRangeOverhead = 96
	size, count := 0, 0
	for ; count < min(len(ranges), apiwire.MaxBatchStoreCount) && size < apiwire.MaxBatchReadSize-4*eventlog.MaxNameSize; count++ {
		size += maxRangeOverhead + 2*len(ranges[count].StoreID)
	}
	ranges = ranges[:count]
	var page apiwire.BatchPage
	err := c.fetchJSON(ctx, call{
		method: http.MethodPost, path: apiwire.BatchReadPath, contentType: "application/json", body: apiwire.AppendBatchRead(nil, ranges),
		checkResult: func() error { return checkBatch(ranges, page.Stores) },
	}, &page)
	return page.Stores, err
}

// checkBatch fails unless each answer continues its range without a gap.
func checkBatch(ranges []apiwire.StoreRange, answers []apiwire.StoreEvents) error {
	if len(answers) == 0 {
		return errors.New("it has no store")
	}
	startSeqs := make(map[string]uint64, len(ranges))
	for _, requested := range ranges {
		if startSeqs[requested.StoreID] = 0; requested.Cursor != nil {
			startSeqs[requested.StoreID] = requested.Cursor.Seq
		}
	}
	for _, answer := range answers {
		seq, isRequested := startSeqs[answer.StoreID]
		delete(startSeqs, answer.StoreID)
		isContinuous := answer.Cursor.Seq == seq+uint64(len(answer.Events))
		for index := range answer.Events {
			isContinuous = isContinuous && answer.Events[index].Seq == seq+uint64(index)+1
		}
		if !isRequested || answer.Error == nil && !isContinuous {
			return fmt.Errorf("its events of store %q do not continue a requested position", answer.StoreID)
		}
	}
	return nil
}
