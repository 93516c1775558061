package client

import (
	"context"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/device/keyvalue"
	"github.com/wistera/lineal/internal/device/snapshotsync"
	"github.com/wistera/lineal/internal/protocol/eventlog"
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
// catch-up, so it delays nothing if there is none. The download pauses the catch-up and ends with
// its connection, which still pushes and detects a dead link. The sync goroutine installs the
// result between two sessions. The Store's mutex guards the state.
type snapshotState struct {
	// downloadView holds the first header.PartCount parts of header.manifest. It may be nil.
	downloadView *keyvalue.Table
	// downloadTail holds the latest events that header.manifest includes, for offline reads.
	downloadTail retainedLog
	// selection is nil unless the device is taking header.manifest.
	selection                      *snapshotSelection
	isSearching, isLoadingSnapshot bool
	nextSearchTime                 time.Time
	snapshotFailureCount           int
	// unusableSeq is the position of the latest of unusableCount snapshots that failed for good.
	unusableSeq   uint64
	unusableCount int
	// skippedEventsErr is the latest failure of deliverSkippedEvents, until it is overcome.
	skippedEventsErr error
}

type snapshotSelection struct {
	localParts snapshotsync.LocalParts
	// loggedEvents holds the pending events that the snapshot includes, and ownEvents counts all of this client's, once isDownloaded.
	loggedEvents []LogEvent
	ownEvents    eventlog.EventRange
	isDownloaded bool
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
	return minBacklog > 0 && s.machineStatus.HeadSeq >= s.getViewSeq()+uint64(minBacklog) && s.options.reduce != nil && s.machine.CanSkipEvents()
}

// considerSnapshot follows each envelope. The caller holds the mutex.
func (s *Store) considerSnapshot(now time.Time) {
	switch {
	case s.isSearching || s.connection == nil || s.reducerErr != nil || s.ctx.Err() != nil:
	case s.selection != nil && s.getViewSeq() >= s.header.manifest.Cursor.Seq:
		// The blocks that were in flight have passed the snapshot.
		if s.selection = nil; s.isLoadingSnapshot {
			s.disconnect()
		}
	case s.isLoadingSnapshot:
	case s.selection != nil:
		s.startDownload(s.connection)
	case s.hasLongBacklog() && !s.needsEventSample() && !now.Before(s.nextSearchTime):
		s.isSearching = true
		ctx := s.connection.ctx
		s.endpoint.getAPI().PreferURL(s.connection.attempt.URL)
		s.syncer.Go(func() { s.searchSnapshot(ctx) })
	case s.machineStatus.IsLive && s.header.manifest != nil:
		s.resetDownload(nil)
	}
}

// searchSnapshot selects a snapshot if its download is cheaper than the backlog.
func (s *Store) searchSnapshot(ctx context.Context) {
	latest, err := s.endpoint.findManifest(ctx, s.options.ReducerVersion)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer func() {
		s.isSearching = false
		s.considerSnapshot(time.Now())
	}()
	if err != nil && !s.endpoint.isSnapshotUnusable(err) {
		s.snapshotFailureCount++
		s.nextSearchTime = time.Now().Add(getBackoff(s.snapshotFailureCount))
		return
	}
	s.nextSearchTime = time.Now().Add(snapshotSearchInterval)
	candidates := slices.DeleteFunc([]*viewsnapshot.Manifest{s.header.manifest, latest}, func(manifest *viewsnapshot.Manifest) bool {
		return manifest == nil || manifest.Cursor.Seq <= max(s.unusableSeq, s.getViewSeq()) || s.retainsBacklog(manifest)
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
	if manifest := snapshotsync.SelectManifest(candidates, s.getViewSeq(), local); manifest != nil {
		if s.selection, s.snapshotFailureCount = (&snapshotSelection{localParts: local}), 0; manifest != s.header.manifest {
			s.resetDownload(manifest)
		}
	}
}

// loadSnapshotForRebuild precedes a session, since a rebuild has no connection. It returns nil
// if the session may go on, with or without a snapshot.
func (s *Store) loadSnapshotForRebuild(ctx context.Context) error {
	for s.rebuildView != nil {
		if err := s.searchForRebuild(ctx); err != nil {
			return err
		}
		previousSeq := s.unusableSeq
		if err := s.loadSelectedSnapshot(ctx); err != nil || s.unusableSeq == previousSeq || s.unusableCount >= maxUnusableCount {
			return err
		}
	}
	return nil
}

func (s *Store) searchForRebuild(ctx context.Context) error {
	s.mutex.Lock()
	isNeeded, cursor := s.selection == nil && s.hasLongBacklog(), s.machineStatus.Cursor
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
	if s.selection == nil {
		return nil
	}
	err := s.runDownload(ctx, s.selection)
	if s.installDownload(); s.selection == nil {
		return nil
	}
	return err
}

// installDownload does nothing unless a download is complete. The caller is the sync
// goroutine, holds the mutex and has no connection.
func (s *Store) installDownload() {
	if s.selection == nil || !s.selection.isDownloaded {
		return
	}
	cursor, selection := s.header.manifest.Cursor, s.selection
	s.selection, s.isLoadingSnapshot = nil, false
	s.notifyChange()
	if err := s.installSnapshot(cursor, selection); err != nil {
		s.rejectSnapshot(cursor.Seq, err)
		return
	}
	// A link that is slower than the log needs time between two downloads to answer conflicts.
	s.unusableCount, s.nextSearchTime = 0, time.Now().Add(snapshotSearchInterval)
}

// rejectSnapshot leaves a cause that affects the log too, such as another history, to the session.
func (s *Store) rejectSnapshot(seq uint64, err error) {
	s.selection, s.unusableSeq, s.nextSearchTime = nil, seq, time.Time{}
	if s.unusableCount++; s.unusableCount >= maxUnusableCount {
		s.nextSearchTime = time.Now().Add(unusableSearchInterval)
	}
	s.reportError(err)
}

// installSnapshot adds the view, its cursor and the outcomes to one checkpoint. A snapshot
// that precedes the device's cursor only shortens a rebuild. The caller holds the mutex.
func (s *Store) installSnapshot(cursor Cursor, selection *snapshotSelection) error {
	view, tail, previous := s.downloadView, s.downloadTail, s.machineStatus.Cursor
	if s.rebuildView != nil && cursor.Seq <= previous.Seq {
		s.finishDownload()
		s.rebuildView, s.header.RebuildCursor, s.header.StartSeq = view, cursor, cursor.Seq
		return nil
	}
	checkpoint, err := s.machine.InstallSnapshot(view, cursor, selection.loggedEvents)
	if err != nil {
		return err
	}
	s.finishDownload()
	s.completeRebuild()
	s.retained, s.machineStatus = tail, s.machine.Status()
	// The tail may overlap the stored events, so the checkpoint stores all of it.
	s.savedSeq, s.header.SnapshotSeq = 0, cursor.Seq
	for _, backlog := range s.streamBacklogs {
		*backlog = retainedLog{}
	}
	if s.options.observeSnapshot != nil {
		s.options.observeSnapshot(cursor, view.Entries())
	} else if s.options.OnConfirmed != nil && !s.isCallbackBehind() {
		s.header.CallbackCursor = previous
		s.startSkippedEvents()
	}
	s.own.Add(checkpoint.OwnEvents, s.options.RecoverySize)
	s.own.RecordCount(selection.ownEvents)
	s.addCheckpoint(checkpoint)
	s.flush()
	s.deliverEffects()
	return nil
}
