package backup

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"net/http"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/base/parallel"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
)

const (
	// A request is sent once it has targetRequestSize bytes or maxRequestStoreCount stores.
	// It must be answered within the client's silence timeout, also on a slow cluster.
	targetRequestSize    = 2 << 20
	maxRequestStoreCount = 1024
	// maxListedStoreCount bounds each list of a Report.
	maxListedStoreCount = 100
)

// Report describes the result of a restore. Its lists hold examples.
type Report struct {
	// RestoredCount counts the stores and deletion markers that the restore has added or extended.
	RestoredCount int `json:"restored_count"`
	// SkippedStoreCount counts the stores that are deleted in the cluster but not in the backup.
	SkippedStoreCount int      `json:"skipped_store_count"`
	SkippedStoreIDs   []string `json:"skipped_store_ids"`
	// ConflictCount counts the stores whose content in the cluster contradicts the backup.
	ConflictCount int        `json:"conflict_count"`
	Conflicts     []Conflict `json:"conflicts"`
}

// Conflict says why a store is not restored in full.
type Conflict struct {
	StoreID string `json:"store_id"`
	Message string `json:"message"`
}

type restoration struct {
	Options
	client *apiclient.Client
	window *requestWindow

	mutex  sync.Mutex
	report Report
}

func newRestoration(client *apiclient.Client, options Options) *restoration {
	window := newRequestWindow(options.Parallelism, client.GetResponseDelay)
	return &restoration{Options: options, client: client, window: window, report: Report{SkippedStoreIDs: []string{}, Conflicts: []Conflict{}}}
}

// Restore loads source, which should have passed Verify, into a cluster. It never replaces what a store has, and
// skips what is present, so it can be repeated. With allowsPartial, a store ends before its first unreadable part.
func Restore(ctx context.Context, client *apiclient.Client, source *Source, allowsPartial bool, options Options) (Report, error) {
	return restoreParts(ctx, client, source, readMode{skipsDamage: allowsPartial}, options)
}

// RestoreSummaries is Restore that leaves the events in source, which a new cluster has taken over.
// It reads and verifies only the indexes, the summaries and the recent runs.
func RestoreSummaries(ctx context.Context, client *apiclient.Client, source *Source, options Options) (Inventory, Report, error) {
	inventory := Inventory{Problems: []string{}, mutex: new(sync.Mutex)}
	report, err := restoreParts(ctx, client, source, readMode{inventory: &inventory, readsSummaries: true}, options)
	return inventory, report, err
}

func restoreParts(ctx context.Context, client *apiclient.Client, source *Source, mode readMode, options Options) (Report, error) {
	job, parts := newRestoration(client, options), source.listParts()
	if err := client.CallJSON(ctx, http.MethodPost, backupwire.RestoreStartPath, source.Source, nil); err != nil {
		return job.report, fmt.Errorf("start the restore: %w", err)
	}
	err := options.runTasks(ctx, len(parts), func(ctx context.Context, index int) error {
		if err := job.restorePages(ctx, source.readPart(ctx, parts[index], mode)); err != nil {
			return fmt.Errorf("restore %s: %w", source.describePart(parts[index]), err)
		}
		return nil
	})
	return job.report, err
}

// MarkDeleted restores the deletion markers of stores that were deleted after the backup, so that
// Restore skips them. It fails for a store that has events in the cluster.
func MarkDeleted(ctx context.Context, client *apiclient.Client, storeIDs []string) error {
	for chunk := range slices.Chunk(storeIDs, maxRequestStoreCount) {
		page, result := &backupwire.Page{}, &backupwire.RestoreResult{}
		for _, storeID := range chunk {
			page.Fragments = append(page.Fragments, &backupwire.Fragment{StoreId: storeID, IsDeleted: true})
		}
		if err := client.CallMessage(ctx, backupwire.RestorePath, backupwire.ContentType, page, result); err != nil {
			return err
		}
		if conflicts := result.GetConflicts(); len(conflicts) > 0 {
			return fmt.Errorf("store %q is listed as deleted, but has events in the cluster; delete it with lineal admin delete-store", conflicts[0].GetStoreId())
		}
	}
	return nil
}

// partitionRestoration collects the fragments of one partition into requests.
type partitionRestoration struct {
	*restoration
	batch                 []*backupwire.Fragment
	batchSize, eventCount int
	// previous is the latest fragment. abandonedStoreID is the latest store that the cluster refused,
	// and restoredStoreID the latest one in Report.RestoredCount.
	previous                          *backupwire.Fragment
	abandonedStoreID, restoredStoreID string
}

func (r *restoration) restorePages(ctx context.Context, pages iter.Seq2[*backupwire.Page, error]) error {
	current := &partitionRestoration{restoration: r}
	// The next page is read while a request is outstanding.
	for page, err := range parallel.Map(ctx, pages, 1, func(page *backupwire.Page) (*backupwire.Page, error) { return page, nil }) {
		if err != nil {
			return err
		}
		for _, fragment := range page.GetFragments() {
			if r.ObserveStore != nil {
				r.ObserveStore(fragment.GetStoreId())
			}
			if err := current.addFragment(ctx, fragment); err != nil {
				return err
			}
		}
	}
	return current.sendBatch(ctx)
}

func measureFragment(fragment *backupwire.Fragment) int {
	return max(proto.Size(fragment), fragment.GetBlockCost()+len(fragment.GetTombstones())*backupwire.TombstoneCost)
}

func (r *partitionRestoration) addFragment(ctx context.Context, fragment *backupwire.Fragment) error {
	size := measureFragment(fragment)
	if r.batchSize >= targetRequestSize || r.batchSize+size > eventlog.MaxPlainSize || len(r.batch) >= maxRequestStoreCount {
		if err := r.sendBatch(ctx); err != nil {
			return err
		}
	}
	isContinuation, eventCount := r.previous.GetHasMore(), fragment.GetEndSeq()
	if isContinuation {
		eventCount -= r.previous.GetEndSeq()
	}
	r.previous, r.eventCount = fragment, r.eventCount+int(eventCount)
	if fragment.GetStoreId() == r.abandonedStoreID {
		return nil
	}
	if r.batchSize += size; !isContinuation || len(r.batch) == 0 {
		r.batch = append(r.batch, fragment)
		return nil
	}
	last := r.batch[len(r.batch)-1]
	last.Blocks, last.Tombstones = append(last.Blocks, fragment.GetBlocks()...), append(last.Tombstones, fragment.GetTombstones()...)
	last.Summaries = append(last.Summaries, fragment.GetSummaries()...)
	last.EndSeq, last.EndHash, last.CutSeq = fragment.GetEndSeq(), fragment.GetEndHash(), cmp.Or(fragment.CutSeq, last.CutSeq)
	return nil
}

func (r *partitionRestoration) sendBatch(ctx context.Context) error {
	if len(r.batch) > 0 {
		for _, fragment := range r.batch {
			fragment.Tombstones = sortKeys(fragment.GetTombstones())
		}
		result := &backupwire.RestoreResult{}
		if err := r.window.runRequest(func() error {
			return r.client.CallMessage(ctx, backupwire.RestorePath, backupwire.ContentType, &backupwire.Page{Fragments: r.batch}, result)
		}); err != nil {
			return err
		}
		r.recordResult(result)
	}
	r.EventCounter.Add(uint64(r.eventCount))
	r.batch, r.batchSize, r.eventCount = nil, 0, 0
	return nil
}

// sortKeys also removes the repetitions, which an archive may have and an append must not.
func sortKeys(keys []*backupwire.EventKey) []*backupwire.EventKey {
	slices.SortFunc(keys, func(a, b *backupwire.EventKey) int {
		return cmp.Or(cmp.Compare(a.GetClientId(), b.GetClientId()), cmp.Compare(a.GetId(), b.GetId()))
	})
	return slices.CompactFunc(keys, func(a, b *backupwire.EventKey) bool { return a.Decode() == b.Decode() })
}

// recordResult relies on the ascending order of stores: only the greatest can have more fragments.
func (r *partitionRestoration) recordResult(result *backupwire.RestoreResult) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	report := &r.report
	previousStoreID := r.restoredStoreID
	for _, storeID := range result.GetRestoredStoreIds() {
		if storeID != previousStoreID {
			report.RestoredCount, r.restoredStoreID = report.RestoredCount+1, max(r.restoredStoreID, storeID)
		}
	}
	abandonStore := func(storeID string) {
		if r.abandonedStoreID = max(r.abandonedStoreID, storeID); storeID == previousStoreID {
			report.RestoredCount--
		}
	}
	for _, storeID := range result.GetDeletedStoreIds() {
		abandonStore(storeID)
		if report.SkippedStoreCount++; report.SkippedStoreCount <= maxListedStoreCount {
			report.SkippedStoreIDs = append(report.SkippedStoreIDs, storeID)
		}
	}
	for _, conflict := range result.GetConflicts() {
		abandonStore(conflict.GetStoreId())
		if report.ConflictCount++; report.ConflictCount <= maxListedStoreCount {
			report.Conflicts = append(report.Conflicts, Conflict{conflict.GetStoreId(), conflict.GetMessage()})
		}
	}
}
