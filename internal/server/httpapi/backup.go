package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/core/backend"
	"github.com/wistera/lineal/internal/core/sequencer"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
)

const (
	maxPageRequestSize = 4 << 10
	// maxConcurrentStoreCount bounds the stores of one request that are restored at a time.
	maxConcurrentStoreCount = 1024
	// maxTombstoneCount bounds one append, whose index lookups run on the leader's loop.
	maxTombstoneCount   = 128
	releasePollInterval = 10 * time.Millisecond
)

// NewBackupHandler serves backupwire.PagePath. The caller must require the admin right.
func (s *Server) NewBackupHandler(readPage func(context.Context, *backupwire.PageRequest) ([]byte, error)) http.Handler {
	return s.newMessageHandler("backup", maxPageRequestSize, func(ctx context.Context, body []byte) ([]byte, error) {
		request := &backupwire.PageRequest{}
		if err := decodeMessage(body, request); err != nil {
			return nil, err
		}
		return readPage(ctx, request)
	})
}

// RestoreTarget is what a restore needs from its node besides the Backend.
type RestoreTarget struct {
	// ReadHistory also passes a store whose revival has not ended.
	ReadHistory func(ctx context.Context, storeID string) (backend.History, error)
	// DeleteStore returns backend.ErrGenerationChanged unless the store ends at headSeq when the deletion commits.
	DeleteStore func(ctx context.Context, log eventlog.LogID, headSeq uint64) error
	// CutStore makes a store refuse the sequence numbers beyond seq.
	CutStore func(ctx context.Context, storeID string, seq uint64) error
	// CheckSummary refuses an element of Fragment.Summaries, or returns its last event.
	CheckSummary func(encoded []byte) (endSeq uint64, _ error)
	// IsReleaseBehind reports that the recently written stores hold too much memory.
	IsReleaseBehind func() bool
}

// NewRestoreHandler serves backupwire.RestorePath. The caller must require the admin
// right. A request is idempotent, and never replaces what a store already has.
func (s *Server) NewRestoreHandler(target RestoreTarget) http.Handler {
	return s.newMessageHandler("restore", backupwire.MaxPageSize, func(ctx context.Context, body []byte) ([]byte, error) {
		page := &backupwire.Page{}
		if err := decodeMessage(body, page); err != nil {
			return nil, err
		}
		if err := s.waitForRelease(ctx, target); err != nil {
			return nil, err
		}
		job := &pageRestore{Server: s, target: target}
		stores, ctx := errgroup.WithContext(ctx)
		stores.SetLimit(maxConcurrentStoreCount)
		for _, fragment := range page.GetFragments() {
			stores.Go(func() error {
				isChanged, err := job.restoreFragment(ctx, fragment)
				return job.recordOutcome(fragment.GetStoreId(), isChanged, err)
			})
		}
		if err := stores.Wait(); err != nil {
			return nil, err
		}
		return proto.Marshal(&job.result)
	})
}

// waitForRelease paces a restore of small stores, which activates them faster than a node
// releases them. Stores spread evenly, so this node stands for the others.
func (s *Server) waitForRelease(ctx context.Context, target RestoreTarget) error {
	for deadline := time.Now().Add(s.config.BackendTimeout); target.IsReleaseBehind(); {
		if time.Now().After(deadline) {
			return fmt.Errorf("recently written stores have exceeded their share of the memory budget for %v: %w", s.config.BackendTimeout, backend.ErrUnavailable)
		}
		select {
		case <-time.After(releasePollInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func decodeMessage(body []byte, message proto.Message) error {
	if err := proto.Unmarshal(body, message); err != nil {
		return fmt.Errorf("decode the request body (%w): %w", err, eventlog.ErrInvalid)
	}
	return nil
}

// newMessageHandler counts both bodies against the memory budget.
func (s *Server) newMessageHandler(endpointName string, maxBodySize int, handle func(ctx context.Context, body []byte) ([]byte, error)) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		s.serveExchange(&exchange{response: response, request: request}, endpointName, func(current *exchange) error {
			body, err := readBody(request, maxBodySize, &current.requestMemory)
			if err == nil {
				body, err = handle(request.Context(), body)
			}
			if err == nil {
				err = reserveBuffer(&current.responseMemory, cap(body))
			}
			if err != nil {
				return err
			}
			setContentHeaders(response, backupwire.ContentType)
			// An empty message is valid, so a client must be able to detect a truncated one.
			response.Header().Set("Content-Length", strconv.Itoa(len(body)))
			return current.writeBody(body)
		})
	})
}

type pageRestore struct {
	*Server
	target RestoreTarget

	mutex  sync.Mutex
	result backupwire.RestoreResult
}

// recordOutcome returns the errors that concern the whole request.
func (r *pageRestore) recordOutcome(storeID string, isChanged bool, err error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		if isChanged {
			r.result.RestoredStoreIds = append(r.result.RestoredStoreIds, storeID)
		}
		return nil
	}
	switch failure := classifyError(err); failure.Status {
	case http.StatusGone:
		r.result.DeletedStoreIds = append(r.result.DeletedStoreIds, storeID)
	case http.StatusConflict:
		r.result.Conflicts = append(r.result.Conflicts, &backupwire.Conflict{StoreId: storeID, Message: failure.Message})
	default:
		return fmt.Errorf("restore store %.256q: %w", storeID, err)
	}
	return nil
}

func (r *pageRestore) restoreFragment(ctx context.Context, fragment *backupwire.Fragment) (isChanged bool, _ error) {
	storeID, end := fragment.GetStoreId(), fragment.End()
	if err := eventlog.ValidateName("store ID", storeID); err != nil {
		return false, err
	}
	history, err := r.readHistory(ctx, fragment)
	switch head := history.Head; {
	case fragment.GetIsDeleted() && errors.Is(err, backend.ErrStoreDeleted):
		return false, nil
	case err != nil:
		return false, err
	case fragment.GetIsDeleted() && head.Seq > 0:
		return false, fmt.Errorf("store %q is deleted in the backup, but has %d events in the cluster: %w", storeID, head.Seq, eventlog.ErrHistoryMismatch)
	case fragment.GetIsDeleted():
		// The restore of another store may change the generation meanwhile.
		if err = r.target.DeleteStore(ctx, eventlog.LogID{StoreID: storeID}, 0); errors.Is(err, backend.ErrGenerationChanged) {
			err = fmt.Errorf("store %q is deleted in the backup, but a client is writing it in the cluster: %w", storeID, eventlog.ErrHistoryMismatch)
		}
		return err == nil, err
	}
	pipeline := r.newImport(fragment, history)
	if err = r.restoreEvents(ctx, fragment, pipeline); err != nil {
		if history.CutSeq != nil && classifyError(err).Status == http.StatusConflict {
			// The store's numbers name other events than they do for the backup's clients.
			err = cmp.Or(r.target.CutStore(ctx, storeID, 0), err)
		}
		return false, err
	}
	isChanged = history.Head.Seq < end.Seq
	for encoded := range slices.Chunk(fragment.GetTombstones(), maxTombstoneCount) {
		isAppended, err := r.restoreTombstones(ctx, pipeline, encoded, end.Seq)
		if err != nil {
			return false, err
		}
		isChanged = isChanged || isAppended
	}
	return isChanged, nil
}

// readHistory lets only the fragments of its current revival reach a store that is being revived.
func (r *pageRestore) readHistory(ctx context.Context, fragment *backupwire.Fragment) (backend.History, error) {
	if fragment.GetStoreGeneration() == 0 {
		return r.config.Backend.ReadHistory(ctx, fragment.GetStoreId())
	}
	history, err := r.target.ReadHistory(ctx, fragment.GetStoreId())
	if err == nil && uint64(history.Generation) != fragment.GetStoreGeneration() {
		err = fmt.Errorf("another revival or restore, or an accepted loss, has interrupted this revival: %w", eventlog.ErrInvalid)
	}
	return history, err
}

func (r *pageRestore) newImport(fragment *backupwire.Fragment, history backend.History) *blockImport {
	log := eventlog.LogID{StoreID: fragment.GetStoreId(), Generation: history.Generation}
	pipeline := &blockImport{Server: r.Server, LogID: log, head: history.Head, maxBlockSize: eventlog.MaxPlainSize, isRestore: !fragment.GetIsCopy()}
	// Outside a revival, the first write of a restore starts an epoch in a partition without cuts.
	pipeline.followsGeneration = fragment.GetStoreGeneration() == 0
	return pipeline
}

func (r *pageRestore) restoreEvents(ctx context.Context, fragment *backupwire.Fragment, pipeline *blockImport) error {
	storeID, end := fragment.GetStoreId(), fragment.End()
	if pipeline.head.Seq < end.Seq {
		// The cut comes first, because a repeated request skips a store that has its events.
		if fragment.CutSeq != nil {
			if err := r.target.CutStore(ctx, storeID, fragment.GetCutSeq()); err != nil {
				return err
			}
		}
		if len(fragment.GetSummaries()) > 0 {
			return r.restoreSummaries(ctx, fragment, pipeline)
		} else if err := pipeline.importBlocks(ctx, fragment.NewBlockReader()); err != nil {
			return err
		}
	}
	return pipeline.verifyCursor(ctx, end)
}

func (r *pageRestore) restoreSummaries(ctx context.Context, fragment *backupwire.Fragment, pipeline *blockImport) error {
	storeID, headSeq := fragment.GetStoreId(), pipeline.head.Seq
	for _, summary := range fragment.GetSummaries() {
		endSeq, err := r.target.CheckSummary(summary)
		if err != nil {
			return err
		} else if endSeq <= headSeq {
			continue
		}
		result, err := r.config.Backend.StartAppend(ctx, storeID, sequencer.AppendRequest{Summary: summary, IsRestore: true})()
		if err != nil {
			return err
		} else if result.Status != sequencer.AppendCommitted {
			return r.describeRejection(ctx, storeID, 0, result)
		} else if headSeq = result.HeadSeq; headSeq < endSeq {
			return fmt.Errorf("store %q has %d events from another restore, which the archive's summaries do not continue; repeat the command with --allow-partial: %w", storeID, headSeq, eventlog.ErrHistoryMismatch)
		}
	}
	return pipeline.verifyCursor(ctx, fragment.End())
}

// decodeTombstones returns the keys to restore in a store whose backup ends at headSeq. Version 0.2.0
// backed up some of the keys that were written after it had fixed the head. So a refusal or failure gets its
// tombstone, and the mark of a later event is left out, because another event will take that seq.
func decodeTombstones(encoded []*backupwire.EventKey, headSeq uint64) (keys []eventlog.EventKey, _ error) {
	for _, message := range encoded {
		key := message.Decode()
		if err := eventlog.ValidateTombstoneKey(key); err != nil {
			return nil, err
		}
		if key.ClientID == eventlog.MarkClientID {
			if seq, _ := eventlog.ParseMarkID(key.ID); seq > headSeq {
				continue
			}
		}
		if dropped, isDropReason := eventlog.ParseDropReasonKey(key); isDropReason && !slices.Contains(keys, dropped) {
			keys = append(keys, dropped)
		}
		keys = append(keys, key)
	}
	return keys, nil
}

// restoreTombstones appends those of the result of decodeTombstones that the store lacks.
func (r *pageRestore) restoreTombstones(ctx context.Context, pipeline *blockImport, encoded []*backupwire.EventKey, headSeq uint64) (isAppended bool, _ error) {
	storeID := pipeline.StoreID
	keys, err := decodeTombstones(encoded, headSeq)
	if err != nil {
		return false, err
	}
	for len(keys) > 0 {
		var records []byte
		for _, key := range keys {
			records = eventlog.AppendTombstone(records, key)
		}
		result, err := r.config.Backend.StartAppend(ctx, storeID, sequencer.AppendRequest{Records: records, IsRestore: true, StoreGeneration: pipeline.getRequiredGeneration()})()
		if err != nil || result.Status == sequencer.AppendCommitted {
			return true, err
		}
		if result.Status != sequencer.AppendDuplicate {
			return false, r.describeRejection(ctx, storeID, 0, result)
		}
		for _, duplicate := range result.Duplicates {
			// An annotation without a tombstone has not kept its event from committing.
			key := keys[duplicate.Index]
			_, isAlias := eventlog.ParseAliasKey(key)
			if !duplicate.Outcome.IsDropped() && !isAlias && slices.ContainsFunc(encoded, func(listed *backupwire.EventKey) bool { return listed.Decode() == key }) {
				return false, fmt.Errorf("event %q of client %q is dropped in the backup, but committed at seq %d: %w",
					key.ID, key.ClientID, duplicate.Outcome.Seq, eventlog.ErrHistoryMismatch)
			}
			keys[duplicate.Index] = eventlog.EventKey{}
		}
		keys = slices.DeleteFunc(keys, func(key eventlog.EventKey) bool { return key == eventlog.EventKey{} })
	}
	return false, nil
}
