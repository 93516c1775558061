package requests

import (
	"context"
	"errors"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/peerwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// ReadDeletionTarget returns the generation that a deletion of the store must name, which is 0 if its head is damaged.
func (c *Client) ReadDeletionTarget(ctx context.Context, storeID string) (eventlog.StoreGeneration, error) {
	request := peerwire.NewReadHeadRequest(storeID)
	request.IsRestore, request.PassesDamage = true, true
	response, err := c.StartRequest(ctx, request)()
	return eventlog.StoreGeneration(response.GetStoreGeneration()), err
}

// RunDeletionStep returns backend.ErrStoreDeleted once the store is deleted, and backend.ErrGenerationChanged if a condition fails.
func (c *Client) RunDeletionStep(ctx context.Context, log eventlog.LogID, deletion *peerwire.Deletion) (*peerwire.DeletionTicket, error) {
	deletion.StoreGeneration = uint64(log.Generation)
	response, err := c.StartRequest(ctx, &peerwire.Request{StoreId: log.StoreID, Body: &peerwire.Request_DeleteStore{DeleteStore: deletion}})()
	if response.GetIsStoreDeleted() {
		err = backend.ErrStoreDeleted
	}
	return response.GetDeletionTicket(), err
}

// DeleteUnchangedStore returns backend.ErrGenerationChanged unless the store is deleted, or has the generation of log, if that is set, and ends at headSeq.
func (c *Client) DeleteUnchangedStore(ctx context.Context, log eventlog.LogID, headSeq uint64) error {
	if _, err := c.RunDeletionStep(ctx, log, &peerwire.Deletion{HeadSeq: &headSeq}); !errors.Is(err, backend.ErrStoreDeleted) {
		return err
	}
	return nil
}
