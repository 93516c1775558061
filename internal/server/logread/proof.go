package logread

import (
	"context"
	"errors"
	"fmt"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// CheckProof returns err, a result of Verify. If that is a history mismatch, it first reports a
// loss to cluster if proof is signed in the current epoch and not in the log. If it cannot tell or
// cannot report, it returns that failure instead, so that the client presents its proof again.
func (r *Reader) CheckProof(ctx context.Context, cluster backend.Backend, storeID string, proof eventlog.SignedCursor, err error) error {
	if !errors.Is(err, eventlog.ErrHistoryMismatch) || !proof.IsSigned() {
		return err
	}
	// The caller's head may be from before a reset of the partition, and so from another history than the key.
	history, failure := cluster.ReadHistory(ctx, storeID)
	if failure == nil && eventlog.NewSigner(history.Key, storeID).HasSigned(proof) {
		if failure = r.Verify(ctx, eventlog.LogID{StoreID: storeID, Generation: history.Generation}, proof.Cursor, history.Head); errors.Is(failure, eventlog.ErrHistoryMismatch) {
			failure = cluster.ReportLoss(ctx, storeID, proof.Seq, history.Key)
		}
	}
	if failure != nil {
		return fmt.Errorf("check the signed position at seq %d of store %q: %w", proof.Seq, storeID, failure)
	}
	return err
}
