package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"net/http"

	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/auth"
)

// refuseForbiddenEvents returns nil only if every event whose type or topics grant forbids is already
// committed. Otherwise it commits refusals for the forbidden ones, and the push commits no event.
func (s *Server) refuseForbiddenEvents(ctx context.Context, push *pendingPush, events []eventlog.Event, grant *auth.Grant) error {
	// A token that is limited to topics always lists its types.
	types, topics := grant.FindWritableTypes(push.storeID), grant.FindTopicLimit(auth.Write, push.storeID)
	for types != nil {
		var request sequencer.AppendRequest
		var offsets []int // in push.newIndexes
		for offset, index := range push.newIndexes {
			err := types.CheckType(events[index].Type)
			if err == nil && topics != nil {
				err = topics.CheckEvent(&events[index])
			}
			if err != nil {
				request.Records, request.Refusal = eventlog.AppendTombstone(request.Records, events[index].Key()), cmp.Or(request.Refusal, err.Error())
				offsets = append(offsets, offset)
			}
		}
		if len(offsets) == 0 {
			break
		}
		if push.rateErr != nil {
			return push.rateErr
		}
		result, err := s.submitAppend(ctx, push, request, len(offsets))
		switch {
		case err != nil:
			return fmt.Errorf("push to store %q: %w", push.storeID, err)
		case result.Status == sequencer.AppendCommitted:
			return newRefusalError(events[push.newIndexes[offsets[0]]].ID, request.Refusal)
		}
		if err := s.resolveRefusedDuplicates(ctx, push, result, offsets); err != nil {
			return err
		}
	}
	return nil
}

// resolveRefusedDuplicates takes the result of a request with the events at offsets in push.newIndexes.
func (s *Server) resolveRefusedDuplicates(ctx context.Context, push *pendingPush, result sequencer.AppendResult, offsets []int) error {
	if result.Status != sequencer.AppendDuplicate {
		return s.describeRejection(ctx, push.storeID, 0, result)
	}
	for index, duplicate := range result.Duplicates {
		result.Duplicates[index].Index = offsets[duplicate.Index]
	}
	return s.resolveDuplicates(ctx, push, result)
}

func newRefusalError(eventID, reason string) error {
	return &apiwire.Error{
		Status: http.StatusForbidden, Code: wire.CodeEventRefused, ID: eventID,
		Message: fmt.Sprintf("event %q is refused, and its ID cannot be used again: %s", eventID, reason),
	}
}
