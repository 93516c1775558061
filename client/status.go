package client

import (
	"cmp"
	"context"
	"iter"
	"time"

	"github.com/wistera/lineal/internal/protocol/wire"
)

// ConnectionState describes a Store's contact with the server.
type ConnectionState string

// The connection states. A Store accepts commits in all of them, until it is
// closed, its storage fails or the store is deleted.
const (
	// StateOffline means that the app has turned sync off, or gave no URLs.
	StateOffline ConnectionState = "offline"
	// StateConnecting means that the Store is dialing or waiting to retry.
	StateConnecting ConnectionState = "connecting"
	// StateUnauthenticated means that the token source failed or that a node
	// rejected the token. The Store keeps asking for a new one, with backoff.
	StateUnauthenticated ConnectionState = "unauthenticated"
	// StateCatchingUp means that the Store is reading events that it missed, or that are over 2 s old.
	StateCatchingUp ConnectionState = "catching_up"
	// StateLive means that events arrive as they are confirmed.
	StateLive ConnectionState = "live"
	// StateForbidden is StateLive while nodes refuse the pushes, because the token
	// lacks the write right or binds another client ID. The Store keeps asking for a new one.
	StateForbidden ConnectionState = "forbidden"
	// StateStale means that the node has no contact with a majority of the replicas, or that its next
	// message is overdue.
	StateStale ConnectionState = "stale"
	// StateStopped means that sync has ended. If LastError is ErrClosed or ErrStorage, that is final.
	// After ErrHistoryMismatch, Recover resumes sync. It resumes by itself if an operator
	// restores a deleted store, or marks the event of a *ReducerError.
	StateStopped ConnectionState = "stopped"
)

func (s ConnectionState) isAtHead() bool {
	return s == StateLive || s == StateForbidden
}

// Status describes the progress of sync.
type Status struct {
	State ConnectionState
	// URL is the address of the current connection, if there is one.
	URL string
	// Cursor is the device's position in the confirmed log.
	Cursor Cursor
	// HeadSeq is the last confirmed event that the device has heard of.
	HeadSeq uint64
	// Lag is HeadSeq minus Cursor.Seq.
	Lag uint64
	// SyncedAt is when the view was last known to be current: it has every event that was acknowledged
	// before then. It is zero if that is unknown.
	SyncedAt time.Time
	// CatchUpProgress is the share, from 0 to 1, that the device has read of the
	// events since it was last live, or of those of a rebuild.
	CatchUpProgress float64
	// HasSynced reports that this storage has been live. Until then, the view may
	// lack any number of events.
	HasSynced bool
	// IsViewOutdated reports that another ReducerVersion built the view. Nothing is
	// pushed until the rebuild has replaced it.
	IsViewOutdated bool
	// Topics is the part of the store that the view has, or nil for all of it. It must not be modified.
	Topics *Topics
	// IsChangingTopics reports that the requested topics differ from Topics.
	IsChangingTopics bool
	// IsLoadingSnapshot reports the download of a published snapshot, which CatchUpProgress then describes.
	IsLoadingSnapshot bool
	// CallbackLag is the number of events by which OnConfirmed is behind Cursor after such a snapshot,
	// or while the stored view is ahead of its running call.
	CallbackLag uint64
	// PendingCount is the number of commits without an outcome, and of recovered events that wait for their push.
	PendingCount int
	// IsDeferred reports that the server holds back the pending events, because it is overloaded or they exceed
	// a rate. They commit later. LastError has the reason.
	IsDeferred bool
	// UnresolvedCount is the length of Store.UnresolvedEvents.
	UnresolvedCount int
	// RecoveryCount is the number of recoveries of this storage. Each has returned Cursor to the start of the log.
	RecoveryCount int
	// UnrecoverableCount is the number of this client's confirmed events that the server
	// has lost and that exceeded Options.RecoverySize. It is 0 until the Store has been live after Recover.
	UnrecoverableCount int
	// StaleDecisionCount is the number of this Store's confirmed events that Rebase would have dropped or replaced
	// otherwise at their position in the log, because their ConflictKeys miss a read. Each Outcome has a Reason.
	StaleDecisionCount int
	// PassedEventCount is the length of Store.PassedEvents.
	PassedEventCount int
	// LastError is the latest obstacle to sync, or nil once that is overcome.
	LastError error
}

// Status returns the current status.
func (s *Store) Status() Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getStatus()
}

func (s *Store) getStatus() Status {
	core, progress := &s.machineStatus, s.getProgress()
	if s.connection != nil {
		progress.HeadSeq = max(progress.HeadSeq, s.connection.readAheadHeadSeq.Load())
	}
	status := Status{
		Topics: s.activeTopics, IsChangingTopics: core.IsChangingSubscription,
		Cursor: s.getLocalCursor(), HeadSeq: progress.HeadSeq, Lag: progress.HeadSeq - core.Cursor.Seq, CatchUpProgress: 1,
		PendingCount: len(s.pending) + core.RecoveringCount, UnresolvedCount: core.UnresolvedCount, RecoveryCount: core.RecoveryCount,
		HasSynced: progress.HasSynced, IsViewOutdated: s.rebuildView != nil, UnrecoverableCount: core.UnrecoverableCount,
		PassedEventCount: len(s.passedEvents), StaleDecisionCount: core.StaleDecisionCount,
		LastError: cmp.Or(s.storageErr, context.Cause(s.ctx), s.mismatchErr, s.getDeletionError(), s.reducerErr, s.callbackErr, s.connectionErr, core.PushError, s.skippedEventsErr),
	}
	if code := getErrorCode(cmp.Or(s.connectionErr, core.PushError)); status.PendingCount > 0 {
		status.IsDeferred = code == wire.CodeOverloaded || code == wire.CodeRateLimited
	}
	fresh := s.readFreshness(time.Now())
	if fresh.syncedAt != 0 {
		status.SyncedAt = time.UnixMilli(fresh.syncedAt)
	}
	if cursor := s.getCallbackCursor(); cursor != (Cursor{}) {
		status.CallbackLag = core.Cursor.Seq - cursor.Seq
	}
	if status.IsLoadingSnapshot = s.isLoadingSnapshot; s.isLoadingSnapshot {
		status.CatchUpProgress = s.computeDownloadShare()
	} else if status.IsViewOutdated {
		status.CatchUpProgress = progress.computeShare(s.header.RebuildCursor.Seq)
	} else if !core.IsLive {
		status.CatchUpProgress = progress.computeShare(core.Cursor.Seq)
	}
	if s.connection != nil {
		status.URL = s.connection.attempt.URL
	}
	switch {
	case s.halted.Err() != nil:
		status.State = StateStopped
	case s.isOffline:
		status.State = StateOffline
	case !core.IsWelcomed && isAuthenticationError(s.connectionErr):
		status.State = StateUnauthenticated
	case !core.IsWelcomed && !s.isRebuilding && !s.isLoadingSnapshot:
		status.State = StateConnecting
	case core.IsLive && fresh.state != StateLive:
		status.State = fresh.state
	case core.IsLive && getErrorCode(core.PushError) == wire.CodeForbidden:
		status.State = StateForbidden
	case core.IsLive:
		status.State = StateLive
	case s.isNodeStale:
		status.State = StateStale
	default:
		status.State = StateCatchingUp
	}
	return status
}

// Changes yields the status at once, and again after each change of the status or
// the view. A slow consumer gets only the latest. It ends when ctx does or the
// Store is closed.
func (s *Store) Changes(ctx context.Context) iter.Seq[Status] {
	return func(yield func(Status) bool) {
		for {
			s.mutex.Lock()
			status, changed, isClosed := s.getStatus(), s.getChangeSignal(), s.isClosed
			s.mutex.Unlock()
			if !yield(status) || isClosed {
				return
			}
			select {
			case <-changed:
			case <-ctx.Done():
				return
			}
		}
	}
}

// getChangeSignal returns a channel that the next change closes. The caller holds the mutex.
func (s *Store) getChangeSignal() <-chan struct{} {
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	return s.changed
}

func (s *Store) notifyChange() {
	s.reportStatus()
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}

// waitForSignal fails if ctx ends or sync stops before signal is closed.
func (s *Store) waitForSignal(ctx context.Context, signal <-chan struct{}) error {
	s.mutex.Lock()
	halted := s.halted
	s.mutex.Unlock()
	select {
	case <-signal:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-halted.Done():
		return context.Cause(halted)
	}
}
