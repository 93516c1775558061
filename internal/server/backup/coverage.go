package backup

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/archive"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/server/objectstore"
)

const (
	minCoveragePollDelay, maxCoveragePollDelay = 50 * time.Millisecond, 2 * time.Second
	// maxCommitDelay covers the difference of two nodes' clocks, and the time from an event's date to its acknowledgement.
	maxCommitDelay = 10 * time.Second
)

// Coverage says how much of a store a source is known to have.
type Coverage struct {
	store archive.StoreInfo
	// CompleteTime and isBehind are as in archive.Reader.GetCompleteTime.
	CompleteTime time.Time
	isBehind     bool
	// isWhole means that the source has all that was acknowledged. Otherwise clusterSeq, unless it is 0, is an event that it lacks.
	isWhole    bool
	clusterSeq uint64
}

// AwaitCoverage lets the cluster of client, which may be nil, upload a store if it writes source. It waits until
// the source has all that was acknowledged before the call, or has made no progress for stallTimeout, unless that is negative.
func AwaitCoverage(ctx context.Context, client *apiclient.Client, source *Source, request StoreRequest, stallTimeout time.Duration) (coverage Coverage, _ error) {
	if source.IsBackup() {
		return Coverage{CompleteTime: source.StartTime}, nil
	}
	var upload backupwire.UploadResult
	requestUpload := func(result any) error {
		return client.CallJSON(ctx, http.MethodPost, backupwire.UploadPath, backupwire.Upload{StoreID: request.StoreID, ArchiveID: source.ID}, result)
	}
	if client != nil {
		if err := requestUpload(&upload); err != nil {
			return coverage, err
		}
	}
	// A restore into the store itself leaves that with all its events anyway.
	if !request.isCopy() {
		upload.Head = eventlog.Cursor{}
	}
	for delay, progressTime := minCoveragePollDelay, time.Now(); ; delay = min(2*delay, maxCoveragePollDelay) {
		next, err := source.readCoverage(ctx, request.StoreID, upload)
		if next.store.Head != coverage.store.Head {
			progressTime = time.Now()
		}
		isStalled := stallTimeout >= 0 && time.Since(progressTime) >= stallTimeout
		if coverage = next; err != nil || coverage.clusterSeq == 0 || coverage.coversTime(request.Until) || isStalled {
			return coverage, err
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return coverage, context.Cause(ctx)
		}
		// The partition may have a new leader.
		if err := requestUpload(nil); err != nil {
			return coverage, err
		}
	}
}

func (s *Source) readCoverage(ctx context.Context, storeID string, upload backupwire.UploadResult) (coverage Coverage, _ error) {
	partition := placement.FindPartition(storeID, s.PartitionCount)
	reader, err := archive.OpenReader(ctx, s.Bucket, partition, func(string) bool { return false })
	if errors.Is(err, objectstore.ErrNotFound) && upload.Head.Seq > 0 {
		// The partition's first writer may not have begun. VerifyStore names an object that stays missing.
		return Coverage{clusterSeq: upload.Head.Seq}, nil
	} else if err != nil {
		return coverage, err
	}
	coverage.store, _ = reader.FindStore(storeID)
	if upload.IsDeleted || !coverage.store.DeletionTime.IsZero() && upload.Head.Seq == 0 {
		// A deletion follows the upload of its store, except with --without-copy. No later upload adds an event.
		coverage.isWhole, coverage.CompleteTime = coverage.store.OpenTime.IsZero(), coverage.store.OpenTime
		return coverage, nil
	}
	if coverage.CompleteTime, coverage.isBehind = reader.GetCompleteTime(); upload.IsOwnArchive {
		if coverage.isWhole, err = reader.HasCursor(ctx, storeID, upload.Head); !coverage.isWhole {
			coverage.clusterSeq = upload.Head.Seq
		}
	}
	return coverage, err
}

func (c Coverage) coversTime(until time.Time) bool {
	return !until.IsZero() && c.CompleteTime.After(until.Add(maxCommitDelay))
}

// Check judges the eventCount events that request has selected. It fails if the source is known to lack some.
// Otherwise isCertain is false if it may lack those after CompleteTime.
func (c Coverage) Check(request StoreRequest, eventCount uint64) (isCertain bool, _ error) {
	hasLaterEvent := !request.Until.IsZero() && eventCount < c.store.CurrentHead.Seq
	switch {
	case c.isWhole || hasLaterEvent || c.coversTime(request.Until):
		return true, nil
	case c.clusterSeq > 0:
		return false, fmt.Errorf("the archive is behind, and lacks event %d of store %q; lineal status says why", c.clusterSeq, request.StoreID)
	case c.CompleteTime.IsZero():
		return false, fmt.Errorf("the archive may lack events of store %q, because the first upload of its partition has not ended", request.StoreID)
	case c.isBehind && request.Until.After(c.CompleteTime):
		return false, fmt.Errorf("the archive is behind, and may lack the events of store %q since %s", request.StoreID, c.CompleteTime.Format(time.RFC3339Nano))
	}
	return false, nil
}

// CountRemovedEvents returns how many of eventCount events a revival of the store had left out.
func (c Coverage) CountRemovedEvents(eventCount uint64) uint64 {
	if !c.store.HasLeftOutEvents {
		return 0
	}
	return eventCount - min(eventCount, c.store.CurrentHead.Seq)
}

func (r StoreRequest) isCopy() bool { return r.TargetID != "" && r.TargetID != r.StoreID }
