package client

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/internal/device/keyvalue"
	"github.com/wistera/lineal/internal/device/snapshotsync"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/viewsnapshot"
)

// resetDownload starts the download of manifest. If that is nil, it only discards the previous one.
func (s *Store) resetDownload(manifest *viewsnapshot.Manifest) {
	s.header.manifest, s.header.PartCount, s.downloadView = manifest, 0, nil
	s.clearTail()
	if s.openCheckpoint().download = (tableChange{isCleared: true}); manifest != nil {
		s.downloadView = new(keyvalue.Table)
	}
}

// startDownload gives the link of primary to the selected snapshot. The caller holds the mutex.
func (s *Store) startDownload(primary *connection) {
	if primary.ctx.Err() != nil {
		return
	}
	selection := s.selection
	s.isLoadingSnapshot = true
	s.machine.PauseCatchUp()
	s.endpoint.getAPI().PreferURL(primary.attempt.URL)
	s.syncer.Go(func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		_ = s.runDownload(primary.ctx, selection) // The next connection retries, or reads the log.
		if primary.ctx.Err() == nil {
			s.disconnect()
		}
		s.considerSnapshot(time.Now())
	})
}

// runDownload releases the caller's mutex while it waits. After an error, s.selection is nil
// unless another attempt should follow.
func (s *Store) runDownload(ctx context.Context, selection *snapshotSelection) error {
	manifest := s.header.manifest
	cursor, parts := manifest.Cursor, manifest.Parts[s.header.PartCount:]
	s.isLoadingSnapshot = true
	s.notifyChange()
	s.mutex.Unlock()
	logged, own, err := s.downloadSnapshot(ctx, manifest, parts, selection.localParts)
	s.endpoint.close()
	s.mutex.Lock()
	if err == nil && ctx.Err() == nil {
		selection.loggedEvents, selection.ownEvents, selection.isDownloaded = logged, own, true
		return nil
	}
	s.isLoadingSnapshot = false
	if s.notifyChange(); ctx.Err() != nil {
		return ctx.Err()
	}
	err = fmt.Errorf("load the snapshot at seq %d: %w", cursor.Seq, exposeServerError(err))
	if s.endpoint.isSnapshotUnusable(err) {
		s.rejectSnapshot(cursor.Seq, err)
	} else if s.snapshotFailureCount++; s.snapshotFailureCount >= maxSnapshotFailureCount {
		s.selection, s.nextSearchTime = nil, time.Now().Add(maxSnapshotFailureCount*readRetryTimeout)
		s.reportError(err)
	}
	return err
}

// downloadSnapshot completes downloadView and downloadTail, and returns the pending events that the view includes and the count of all own ones.
func (s *Store) downloadSnapshot(ctx context.Context, manifest *viewsnapshot.Manifest, parts []viewsnapshot.PartInfo, local snapshotsync.LocalParts) (logged []LogEvent, own eventlog.EventRange, err error) {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() (err error) {
		own, err = s.endpoint.getAPI().CountClientEvents(ctx, s.options.StoreID, manifest.Cursor, s.listClientIDs())
		return err
	})
	tasks.Go(func() (err error) {
		if logged, err = s.findIncludedEvents(ctx, manifest.Cursor); err != nil || manifest.Cursor.Seq <= s.Status().Cursor.Seq {
			return err
		}
		return s.readTail(ctx, manifest)
	})
	tasks.Go(func() error {
		for entries, err := range s.endpoint.readParts(ctx, parts, local, s.options.decodeCache) {
			if err != nil {
				return err
			}
			s.addPart(entries)
		}
		return nil
	})
	err = tasks.Wait()
	return logged, own, err
}

func (s *Store) findIncludedEvents(ctx context.Context, snapshotCursor Cursor) ([]LogEvent, error) {
	// The cluster may have been restored since the device's or the snapshot's last event.
	for _, cursor := range []Cursor{s.Status().Cursor, snapshotCursor} {
		if err := s.endpoint.verifyCursor(ctx, cursor); err != nil {
			return nil, err
		}
	}
	s.mutex.Lock()
	ids := s.machine.ListUnsettledIDs()
	s.mutex.Unlock()
	return s.endpoint.readLoggedEvents(ctx, snapshotCursor, s.listClientIDs(), ids)
}

func (s *Store) addPart(entries []keyvalue.Entry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.downloadView.Apply(entries)
	change := &s.openCheckpoint().download
	change.addChanges(entries)
	change.size = s.downloadView.Size()
	s.header.PartCount++
	s.snapshotFailureCount, s.connectionErr = 0, nil
	s.notifyChange()
}

// finishDownload makes the stored download the view of a rebuild.
func (s *Store) finishDownload() {
	checkpoint := s.openCheckpoint()
	checkpoint.rebuild, checkpoint.download = rebuildChange{download: new(checkpoint.download)}, tableChange{}
	s.header.manifest, s.header.PartCount, s.downloadView = nil, 0, nil
	s.clearTail()
}

func (s *Store) clearTail() {
	s.downloadTail, s.openCheckpoint().tail = retainedLog{}, tailChange{isCleared: true}
}

// computeDownloadShare requires a download.
func (s *Store) computeDownloadShare() float64 {
	var none snapshotsync.LocalParts
	parts := s.header.manifest.Parts
	return float64(none.MeasureMissing(parts[:s.header.PartCount])) / float64(max(1, none.MeasureMissing(parts)))
}
