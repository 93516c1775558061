package httpapi

import (
	"context"
	"fmt"
	"net/http"

	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
)

// checkSchema returns nil only if every event that violates the store's schema is already committed.
// It stores no refusal, so the author may correct the event and keep its ID.
func (s *Server) checkSchema(ctx context.Context, push *pendingPush, events []eventlog.Event) error {
	schema, mapVersion, err := s.config.Gateway.FindSchema(push.storeID)
	if push.request.MapVersion = mapVersion; schema == nil {
		return err
	}
	violations := map[int]error{}
	for _, index := range push.newIndexes {
		if err := schema.CheckEvent(&events[index], push.exchange.grant.Claims); err != nil {
			violations[index] = err
		}
	}
	for {
		request := sequencer.AppendRequest{IsLookup: true, MapVersion: mapVersion}
		var offsets []int // in push.newIndexes
		for offset, index := range push.newIndexes {
			if violations[index] != nil {
				request.Records, offsets = eventlog.AppendTombstone(request.Records, events[index].Key()), append(offsets, offset)
			}
		}
		if len(offsets) == 0 {
			return nil
		}
		result, err := s.submitAppend(ctx, push, request, len(offsets))
		if err != nil {
			return fmt.Errorf("push to store %q: %w", push.storeID, err)
		}
		if index := push.newIndexes[offsets[0]]; result.Status == sequencer.AppendRefused && result.Code == "" {
			return newViolationError(events[index].ID, violations[index])
		}
		if err := s.resolveRefusedDuplicates(ctx, push, result, offsets); err != nil {
			return err
		}
	}
}

func newViolationError(eventID string, violation error) error {
	return &apiwire.Error{Status: http.StatusBadRequest, Code: wire.CodeSchemaViolation, ID: eventID, Message: fmt.Sprintf("event %q: %v", eventID, violation)}
}

// serveSchema lets a writer check input that needs several pushes before it sends the first.
func (s *Server) serveSchema(_ context.Context, current *exchange) error {
	var result apiwire.StoreSchema
	schema, _, err := s.config.Gateway.FindSchema(current.storeID)
	if schema != nil {
		result.Schema = schema.Document
	}
	if err == nil {
		WriteJSONUntil(current.response, result, current.grant)
	}
	return err
}
