package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/internal/device/keyvalue"
	"github.com/wistera/lineal/internal/device/snapshotsync"
	"github.com/wistera/lineal/internal/protocol/viewsnapshot"
)

const (
	// snapshotSearchInterval is how often a Store with a long backlog asks for a snapshot.
	snapshotSearchInterval = time.Minute
	// maxSnapshotFailureCount is the number of attempts without progress after which a Store returns to the log.
	maxSnapshotFailureCount = 3
	// After maxUnusableCount snapshots in a row, as on a link too slow to get the parts before
	// they are deleted, a Store reads the log for unusableSearchInterval.
	maxUnusableCount       = 2
	unusableSearchInterval = time.Hour
)

// snapshotState replaces a long backlog with a published snapshot. The search runs beside the
// catch-up, so it delays nothing if there is none. The download has the link to itself: it
// runs on the sync goroutine, between two sessions. The Store's mutex guards the state.
type snapshotState struct {
	// downloadView holds the first header.PartCount parts of header.manifest. It may be nil.
	downloadView *keyvalue.Table
	// selectedManifest and localParts are nil unless the next session starts with a download.
	selectedManifest               *viewsnapshot.Manifest
	localParts                     snapshotsync.LocalParts
	isSearching, isLoadingSnapshot bool
	nextSearchTime                 time.Time
	snapshotFailureCount           int
	// unusableSeq is the position of the latest of unusableCount snapshots that failed
	// for good. Only the sync goroutine changes both.
	unusableSeq   uint64
	unusableCount int
	// skippedEventsErr is the latest failure of deliverSkippedEvents, until it is overcome.
	skippedEventsErr error
}

// getViewSeq returns the position of the current reducer's view.
func (s *Store) getViewSeq() uint64 {
	if s.rebuildView != nil {
		return s.header.RebuildCursor.Seq
	}
	return s.machineStatus.Cursor.Seq
}

func (s *Store) hasLongBacklog() bool {
	minBacklog := s.options.MinSnapshotBacklog
	return minBacklog > 0 && s.machineStatus.HeadSeq >= s.getViewSeq()+uint64(minBacklog) && s.options.Reduce != nil && s.machine.CanSkipEvents()
}

// considerSnapshot follows each envelope. The caller holds the mutex.
func (s *Store) considerSnapshot(now time.Time) {
	switch {
	case s.isSearching || s.localParts != nil || s.reducerErr != nil || s.ctx.Err() != nil:
	case s.hasLongBacklog() && !now.Before(s.nextSearchTime):
		s.isSearching = true
		session := s.session
		s.syncer.Go(func() { s.searchSnapshot(session) })
	case s.machineStatus.IsLive && s.header.manifest != nil:
		s.resetDownload(nil)
	}
}

// searchSnapshot ends the session if a download is cheaper than the backlog.
func (s *Store) searchSnapshot(ctx context.Context) {
	latest, err := s.endpoint.findManifest(ctx, s.options.ReducerVersion)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer func() { s.isSearching = false }()
	if err != nil && !s.endpoint.isSnapshotUnusable(err) {
		s.snapshotFailureCount++
		s.nextSearchTime = time.Now().Add(getBackoff(s.snapshotFailureCount))
		return
	}
	s.nextSearchTime = time.Now().Add(snapshotSearchInterval)
	candidates := slices.DeleteFunc([]*viewsnapshot.Manifest{s.header.manifest, latest}, func(manifest *viewsnapshot.Manifest) bool {
		return manifest == nil || manifest.Cursor.Seq <= max(s.unusableSeq, s.getViewSeq())
	})
	if len(candidates) == 0 {
		return
	}
	views := [][]keyvalue.Entry{s.machine.CopyConfirmedEntries()}
	if s.downloadView != nil {
		views = append(views, slices.Clone(s.downloadView.Entries()))
	}
	s.mutex.Unlock()
	local := snapshotsync.IndexParts(views...)
	s.mutex.Lock()
	if s.selectedManifest = snapshotsync.SelectManifest(candidates, s.getViewSeq(), local); s.selectedManifest != nil {
		if s.localParts, s.snapshotFailureCount = local, 0; s.rebuildView == nil {
			s.disconnect()
		}
	}
}

// resetDownload starts the download of manifest. If that is nil, it only discards the previous one.
func (s *Store) resetDownload(manifest *viewsnapshot.Manifest) {
	s.header.manifest, s.header.PartCount, s.downloadView = manifest, 0, nil
	if s.openCheckpoint().download = (tableChange{isCleared: true}); manifest != nil {
		s.downloadView = new(keyvalue.Table)
	}
}

// loadSnapshot precedes a session. It returns nil if that may go on, with or without a snapshot.
func (s *Store) loadSnapshot(ctx context.Context) error {
	for {
		if err := s.searchForRebuild(ctx); err != nil {
			return err
		}
		// A rebuild has no connection that would start the search for a later snapshot.
		previousSeq := s.unusableSeq
		if err := s.loadSelectedSnapshot(ctx); err != nil || s.unusableSeq == previousSeq || s.unusableCount >= maxUnusableCount {
			return err
		}
	}
}

func (s *Store) searchForRebuild(ctx context.Context) error {
	s.mutex.Lock()
	isNeeded, cursor := s.rebuildView != nil && s.localParts == nil && s.hasLongBacklog(), s.machineStatus.Cursor
	s.mutex.Unlock()
	if !isNeeded {
		return nil
	}
	// A failed search leads to the whole log, so the network must be known to work.
	if err := s.endpoint.verifyCursor(ctx, cursor); err != nil {
		return s.endRebuild(exposeServerError(err))
	}
	s.searchSnapshot(ctx)
	return nil
}

func (s *Store) loadSelectedSnapshot(ctx context.Context) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	manifest, local := s.selectedManifest, s.localParts
	if local == nil || ctx.Err() != nil {
		return nil
	}
	if manifest != s.header.manifest {
		s.resetDownload(manifest)
	}
	s.isLoadingSnapshot = true
	s.notifyChange()
	s.mutex.Unlock()
	logged, err := s.downloadSnapshot(ctx, manifest, local)
	s.endpoint.close()
	s.mutex.Lock()
	s.isLoadingSnapshot, s.nextSearchTime = false, time.Time{}
	s.notifyChange()
	if err == nil {
		err = s.installSnapshot(manifest.Cursor, logged)
	}
	switch {
	case err == nil:
		// A link that is slower than the log needs time between two downloads to push.
		s.unusableCount, s.nextSearchTime = 0, time.Now().Add(snapshotSearchInterval)
	case ctx.Err() != nil:
		return err
	case s.endpoint.isSnapshotUnusable(err):
		// The session reports a cause that affects the log too, such as another history.
		s.unusableSeq = manifest.Cursor.Seq
		if s.unusableCount++; s.unusableCount >= maxUnusableCount {
			s.nextSearchTime = time.Now().Add(unusableSearchInterval)
		}
		s.reportError(fmt.Errorf("load the snapshot at seq %d: %w", manifest.Cursor.Seq, err))
	default:
		if s.snapshotFailureCount++; s.snapshotFailureCount < maxSnapshotFailureCount {
			return fmt.Errorf("load the snapshot at seq %d: %w", manifest.Cursor.Seq, exposeServerError(err))
		}
		s.nextSearchTime = time.Now().Add(maxSnapshotFailureCount * readRetryTimeout)
	}
	s.selectedManifest, s.localParts = nil, nil
	return nil
}

// downloadSnapshot completes downloadView, and returns the pending events that it includes.
func (s *Store) downloadSnapshot(ctx context.Context, manifest *viewsnapshot.Manifest, local snapshotsync.LocalParts) (logged []Event, err error) {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() (err error) {
		logged, err = s.findIncludedEvents(ctx, manifest.Cursor)
		return err
	})
	tasks.Go(func() error {
		for entries, err := range s.endpoint.readParts(ctx, manifest.Parts[s.header.PartCount:], local) {
			if err != nil {
				return err
			}
			s.addPart(entries)
		}
		return nil
	})
	err = tasks.Wait()
	return logged, err
}

func (s *Store) findIncludedEvents(ctx context.Context, snapshotCursor Cursor) ([]Event, error) {
	// The cluster may have been restored since the device's or the snapshot's last event.
	for _, cursor := range []Cursor{s.Status().Cursor, snapshotCursor} {
		if err := s.endpoint.verifyCursor(ctx, cursor); err != nil {
			return nil, err
		}
	}
	s.mutex.Lock()
	ids := s.machine.ListUnresolvedIDs()
	s.mutex.Unlock()
	clientIDs := slices.DeleteFunc([]string{s.options.ClientID, s.formerClientID}, func(id string) bool { return id == "" })
	return s.endpoint.readLoggedEvents(ctx, snapshotCursor, clientIDs, ids)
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

// installSnapshot adds the view, its cursor and the outcomes to one checkpoint. A snapshot
// that precedes the device's cursor only shortens a rebuild. The caller holds the mutex.
func (s *Store) installSnapshot(cursor Cursor, logged []Event) error {
	view, previous := s.downloadView, s.machineStatus.Cursor
	if s.rebuildView != nil && cursor.Seq <= previous.Seq {
		s.finishDownload()
		s.rebuildView, s.header.RebuildCursor, s.header.StartSeq = view, cursor, cursor.Seq
		return nil
	}
	checkpoint, err := s.machine.InstallSnapshot(view, cursor, logged)
	if err != nil {
		return err
	}
	s.finishDownload()
	s.completeRebuild()
	s.retained, s.machineStatus = retainedLog{}, s.machine.Status()
	for _, backlog := range s.streamBacklogs {
		*backlog = retainedLog{}
	}
	if s.options.observeSnapshot != nil {
		s.options.observeSnapshot(cursor, view.Entries())
	} else if s.options.OnConfirmed != nil && !s.isCallbackBehind() {
		s.header.CallbackCursor = previous
		s.syncer.Go(s.deliverSkippedEvents)
	}
	s.own.add(checkpoint.OwnEvents, s.options.RecoverySize)
	s.addCheckpoint(checkpoint)
	s.flush()
	s.deliverEffects()
	return nil
}

// finishDownload makes the stored download the view of a rebuild.
func (s *Store) finishDownload() {
	checkpoint := s.openCheckpoint()
	checkpoint.rebuild, checkpoint.download = rebuildChange{download: new(checkpoint.download)}, tableChange{}
	s.header.manifest, s.header.PartCount, s.downloadView = nil, 0, nil
}

// computeDownloadShare requires a download.
func (s *Store) computeDownloadShare() float64 {
	var none snapshotsync.LocalParts
	parts := s.header.manifest.Parts
	return float64(none.MeasureMissing(parts[:s.header.PartCount])) / float64(max(1, none.MeasureMissing(parts)))
}
