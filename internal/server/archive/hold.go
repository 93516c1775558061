package archive

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"time"

	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/server/objectstore"
)

// After a takeover, the archive still has the only copy of the events that the former owner has evicted. While that
// cluster runs, it renews a hold, which postpones the purge of every store from before the takeover.

const (
	holdKey = "hold.json"
	// holdRenewalCount is the number of renewals within the duration of a hold.
	holdRenewalCount = 16
)

type holdObject struct {
	ClusterID  string `json:"cluster_id"`
	DurationMs int64  `json:"duration_ms"`
	// Nonce gives each renewal a new version.
	Nonce string `json:"nonce"`
}

// Holder protects the evicted events of a node from a later owner of the archive. It is not safe for concurrent use.
type Holder struct {
	// Only Bucket, Cluster, LegacyClusterID, DB, Interval and GracePeriod of Config are used.
	Config      Config
	renewalTime time.Time
}

// RenewHold must be called in each Config.Interval. It writes only if another cluster owns the archive that has evicted events of DB.
func (h *Holder) RenewHold(ctx context.Context) error {
	config, startTime := &h.Config, time.Now()
	duration := max(cmp.Or(config.GracePeriod, DefaultGracePeriod), holdRenewalCount*cmp.Or(config.Interval, DefaultInterval))
	if startTime.Sub(h.renewalTime) < duration/holdRenewalCount {
		return nil
	}
	var archiveID string
	for partition := 0; partition < config.Cluster.PartitionCount && archiveID == ""; partition++ {
		_, archiveID, _ = config.DB.FindEvictedStore(uint64(partition), "") // Damage is left to the repair of the replica.
	}
	if archiveID == "" {
		return nil
	}
	description, err := ReadDescription(ctx, config.Bucket)
	if err != nil || description.ID != archiveID || config.isOwnID(description.ClusterID) {
		return err
	}
	data, err := json.Marshal(holdObject{config.Cluster.ClusterID, duration.Milliseconds(), rand.Text()})
	if err != nil {
		return err
	}
	err = repeatAfterConflicts(ctx, func() error {
		_, version, err := config.Bucket.Get(ctx, holdKey)
		if err == nil || errors.Is(err, objectstore.ErrNotFound) {
			_, err = config.Bucket.Replace(ctx, holdKey, data, version)
		}
		return err
	})
	if err == nil {
		h.renewalTime = startTime
	}
	return err
}

// observeHold compares versions and not times, so it trusts no clock of the other cluster.
func (u *upload) observeHold() error {
	data, version, err := u.bucket.Get(u.ctx, holdKey)
	if errors.Is(err, objectstore.ErrNotFound) {
		u.hold = nil
		return nil
	} else if err != nil || version == u.hold.GetVersion() {
		return err
	}
	var object holdObject
	if err := json.Unmarshal(data, &object); err != nil {
		return newDamageError(u.bucket, holdKey, err)
	}
	ageMs := u.age.Milliseconds()
	u.hold = &backupwire.ObservedHold{Version: version, ClusterId: object.ClusterID, StartAgeMs: ageMs, EndAgeMs: ageMs + object.DurationMs}
	return nil
}
