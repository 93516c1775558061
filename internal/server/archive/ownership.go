package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/server/objectstore"
)

const (
	takeoverParallelism = 32
	// maxConflictCount bounds the repetitions of a write that a running cluster can interfere with.
	maxConflictCount = 24
	maxConflictDelay = time.Second
)

// claimArchive returns the description of the archive of cluster, which it creates in an empty bucket.
// If this process has used the archive with knownID before, a missing one is an error, because a volume may be unmounted.
func claimArchive(ctx context.Context, config *Config, knownID string) (description *Description, err error) {
	bucket, cluster := config.Bucket, config.Cluster
	err = repeatAfterConflicts(ctx, func() error {
		if description, err = ReadDescription(ctx, bucket); err == nil {
			return replaceLegacyOwner(ctx, config, description)
		} else if !errors.Is(err, objectstore.ErrNotFound) || knownID != "" {
			return err
		}
		if err := checkNoObjects(ctx, bucket, partitionsPrefix, err); err != nil {
			return err
		} else if err := config.CheckID(ctx, ""); err != nil {
			return err
		}
		description = &Description{Summary: Summary{Source: cluster}}
		return WriteDescription(ctx, bucket, description)
	})
	switch {
	case err != nil:
		return nil, err
	case description.IsBackup():
		return nil, fmt.Errorf("%s holds a backup, so %w; choose an empty location", bucket.Locate(""), ErrNotOwner)
	case description.Source != cluster:
		return nil, newOwnerError(bucket, description.ClusterID)
	case description.ID == knownID:
		return description, nil
	}
	if err := config.CheckID(ctx, description.ID); err != nil {
		return nil, err
	}
	return description, checkConditionalWrites(ctx, bucket)
}

// replaceLegacyOwner resolves an owner's ID that several clusters may have. Only one that has used the archive may be its owner.
func replaceLegacyOwner(ctx context.Context, config *Config, description *Description) error {
	legacyOwner := backupwire.Source{ClusterID: config.LegacyClusterID, PartitionCount: config.Cluster.PartitionCount}
	if config.LegacyClusterID == "" || description.Source != legacyOwner || description.IsBackup() || !config.HasUsedArchive(ctx, description.ID) {
		return nil
	}
	description.Source = config.Cluster
	return WriteDescription(ctx, config.Bucket, description)
}

// isOwnID also accepts LegacyClusterID, so it proves ownership only after claimArchive.
func (c *Config) isOwnID(clusterID string) bool {
	return clusterID == c.Cluster.ClusterID || clusterID != "" && clusterID == c.LegacyClusterID
}

func newOwnerError(bucket objectstore.Bucket, ownerID string) error {
	return fmt.Errorf("%s belongs to cluster %s, so %w; choose an empty location, or run: lineal admin take-over-archive", bucket.Locate(""), ownerID, ErrNotOwner)
}

// checkNoObjects returns missingErr, which names an object that any other below prefix would have followed.
func checkNoObjects(ctx context.Context, bucket objectstore.Bucket, prefix string, missingErr error) error {
	for key, err := range bucket.List(ctx, prefix, "") {
		if err != nil {
			return err
		}
		return fmt.Errorf("%w, but %s exists", missingErr, key)
	}
	return nil
}

// checkConditionalWrites refuses a provider that ignores the conditions on which rule 1 depends.
func checkConditionalWrites(ctx context.Context, bucket objectstore.Bucket) error {
	// A conflict may come from a concurrent write that fails too, so only a read shows that the object exists.
	err := repeatAfterConflicts(ctx, func() (err error) {
		if _, _, err = bucket.Get(ctx, probeKey); errors.Is(err, objectstore.ErrNotFound) {
			_, err = bucket.Replace(ctx, probeKey, []byte(rand.Text()), "")
		}
		return err
	})
	if err != nil {
		return err
	}
	for _, wrongVersion := range []string{"", "00000000000000000000000000000000"} {
		if _, err := bucket.Replace(ctx, probeKey, []byte(rand.Text()), wrongVersion); err == nil {
			return fmt.Errorf("the service of %s ignores If-Match or If-None-Match in a PUT, which an archive needs", bucket.Locate(""))
		} else if !errors.Is(err, objectstore.ErrConflict) {
			return err
		}
	}
	return nil
}

// repeatAfterConflicts waits for a random time, because concurrent writers of a directory can all fail.
func repeatAfterConflicts(ctx context.Context, write func() error) error {
	for conflictCount := 0; ; conflictCount++ {
		if err := write(); !errors.Is(err, objectstore.ErrConflict) || conflictCount == maxConflictCount {
			return err
		}
		select {
		case <-time.After(mathrand.N(min(time.Millisecond<<conflictCount, maxConflictDelay))):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// CheckTakeover returns nil if a cluster with partitionCount partitions can take over the archive of description.
func CheckTakeover(bucket objectstore.Bucket, description *Description, partitionCount int) error {
	if description.IsBackup() {
		return fmt.Errorf("%s is a backup, and only an archive can be taken over", bucket.Locate(""))
	} else if description.PartitionCount != partitionCount {
		return fmt.Errorf("the cluster has %d partitions, but a takeover of %s needs --partition-count %d", partitionCount, bucket.Locate(""), description.PartitionCount)
	}
	return nil
}

// TakeOver makes cluster the only writer of an archive. It removes nothing, and can be repeated.
// The next Writer of each partition compares every store, as in a new epoch. Of the cluster's earlier deletions, it applies only deletedStoreIDs.
func TakeOver(ctx context.Context, bucket objectstore.Bucket, cluster backupwire.Source, deletedStoreIDs ...string) error {
	err := repeatAfterConflicts(ctx, func() error {
		description, err := ReadDescription(ctx, bucket)
		if err == nil {
			err = CheckTakeover(bucket, description, cluster.PartitionCount)
		}
		if err != nil {
			return err
		}
		description.ClusterID = cluster.ClusterID
		return WriteDescription(ctx, bucket, description)
	})
	if err != nil {
		return err
	}
	deletions := map[uint64][]string{}
	for _, storeID := range deletedStoreIDs {
		partition := placement.FindPartition(storeID, cluster.PartitionCount)
		deletions[partition] = append(deletions[partition], storeID)
	}
	takeovers, ctx := errgroup.WithContext(ctx)
	takeovers.SetLimit(takeoverParallelism)
	for number := range uint64(cluster.PartitionCount) {
		takeovers.Go(func() error {
			objects := partitionObjects{bucket, number}
			return repeatAfterConflicts(ctx, func() error {
				manifest, version, err := objects.readOrStartManifest(ctx, cluster.ClusterID)
				if err == nil {
					if manifest.GetClusterId() != cluster.ClusterID {
						manifest.TakeoverEpoch = manifest.GetEpoch()
					}
					manifest.ClusterId, manifest.EpochIds, manifest.ConfirmedDeletions = cluster.ClusterID, nil, deletions[number]
					_, err = objects.replaceManifest(ctx, manifest, version)
				}
				return err
			})
		})
	}
	return takeovers.Wait()
}
