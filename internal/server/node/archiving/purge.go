package archiving

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/wistera/lineal/internal/server/node/nodeenv"
)

// maxCheckedStoreCount bounds the argument of one call.
const maxCheckedStoreCount = 256

// confirmDeletions protects a replica that has missed a deletion. It has evicted the store's
// events, and the partition continues from it if the other disks are lost.
func (u *Uploader) confirmDeletions(ctx context.Context, partition uint64, storeIDs []string) error {
	return cmp.Or(nodeenv.MapConcurrently(u.env.Placement.Load().Replicas(partition), func(nodeID uint64) error {
		for chunk := range slices.Chunk(storeIDs, maxCheckedStoreCount) {
			// A wait for a silent node would delay the upload.
			if isSilent := u.calls.IsSuspect(nodeID); !isSilent {
				if _, err := u.checkDeletions(ctx, nodeID, chunk); err == nil {
					continue
				}
			}
			return fmt.Errorf("node %d has not confirmed a deletion in partition %d, and may need the evicted events; start or remove that node", nodeID, partition)
		}
		return nil
	})...)
}

func (u *Uploader) checkLocalDeletions(_ context.Context, storeIDs []string) (none struct{}, _ error) {
	for _, storeID := range storeIDs {
		state, err := u.disk.DB.ReadStore(u.env.Placement.Load().FindPartition(storeID), storeID)
		if err != nil {
			return none, err
		} else if !state.IsDeleted && state.Seq > 0 {
			return none, fmt.Errorf("store %q is not deleted on node %d", storeID, u.env.NodeID)
		}
	}
	return none, nil
}
