package archiving

import (
	"context"
	"errors"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
)

// RequestUpload starts the upload of a store's partition if request names the cluster's archive. It does not wait for the bucket.
func (u *Uploader) RequestUpload(ctx context.Context, request backupwire.Upload) (result backupwire.UploadResult, err error) {
	if u.config.Archive.Bucket == nil {
		return result, nil
	}
	// A node that has led no partition has not read the archive.
	knownID, err := u.identity.readID(u.config.Archive.Bucket.Locate(""))
	if result.IsOwnArchive = knownID == request.ArchiveID || knownID == "" && u.identity.hasUsedArchive(ctx, request.ArchiveID); err != nil || !result.IsOwnArchive {
		return result, err
	}
	if result.Head, err = u.leaders.ReadHead(ctx, request.StoreID); errors.Is(err, backend.ErrStoreDeleted) {
		return backupwire.UploadResult{IsOwnArchive: true, IsDeleted: true}, nil
	}
	current := u.env.Placement.Load()
	partition := current.FindPartition(request.StoreID)
	for _, nodeID := range current.Replicas(partition) {
		go func() { _, _ = u.startUpload(u.env.Context, nodeID, partition) }() // The caller watches the archive, and repeats its request.
	}
	return result, err
}

func (u *Uploader) startLocalUpload(_ context.Context, partition uint64) (none struct{}, _ error) {
	if archiver := u.archiver.Load(); archiver != nil {
		archiver.RequestUpload(partition)
	}
	return none, nil
}
