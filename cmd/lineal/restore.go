package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/internal/base/textfile"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/archive"
	"github.com/wistera/lineal/internal/server/backup"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/server/objectstore"
)

const (
	maxUnmatchedExampleCount = 5
	byteOrderMark            = "\uFEFF"
	// sourceRetryTimeout is for the commands that read a bucket and have no --retry-timeout.
	sourceRetryTimeout = 30 * time.Second

	lostDeletionsWarning = "A lost index or manifest may have held deletions. A partial restore opens such a store again, possibly with its events. " +
		"List the deleted stores in --deleted-stores, or delete them again afterwards."
)

type restoreCommand struct {
	Source  string       `arg:"" type:"source" help:"Directory that lineal backup wrote, or the URL of an archive."`
	DryRun  bool         `env:"-" help:"Only verify the source. This needs no cluster."`
	Store   storeFlags   `embed:"" group:"One store"`
	Restore restoreFlags `embed:""`
	Client  clientFlags  `embed:""`
}

type verifyCommand struct {
	Source   string        `arg:"" type:"source" help:"Directory that lineal backup wrote, or the URL of an archive."`
	Transfer transferFlags `embed:""`
}

// restoreFlags is embedded by restore, init and dev.
type restoreFlags struct {
	DeletedStores string        `env:"-" type:"path" placeholder:"FILE" help:"File with the IDs of the stores that were deleted after the backup, one on each line. They stay deleted."`
	AllowPartial  bool          `env:"-" help:"Restore what is readable, although objects are missing or damaged. Stores may then end early, or be absent."`
	Transfer      transferFlags `embed:""`
}

// restoreJob loads one backup or archive into a cluster.
type restoreJob struct {
	transferFlags
	location                 string
	source                   *backup.Source
	allowsPartial, takesOver bool
	// restoresSummaries leaves the events in source. Then inventory is the result of the restore.
	restoresSummaries bool
	inventory         backup.Inventory
	deletedStoreIDs   []string
	// unmatchedStoreIDs holds those of deletedStoreIDs that the backup lacks.
	unmatchedStoreIDs []string
	startTime         time.Time
}

type restoreResult struct {
	transferResult
	Inventory backup.Inventory `json:"verification"`
	*backup.Report
	UnmatchedStoreIDs []string `json:"unmatched_store_ids,omitempty"`
}

// Help extends the output of --help.
func (*restoreCommand) Help() string {
	return "Nothing that the cluster already has is replaced, and it keeps serving clients. The source is only read. To start a new cluster from it, use lineal init --from."
}

func (c *verifyCommand) Run(ctx context.Context) error {
	return (&restoreCommand{Source: c.Source, DryRun: true, Restore: restoreFlags{Transfer: c.Transfer}, Client: clientFlags{RetryTimeout: sourceRetryTimeout}}).Run(ctx)
}

func (c *restoreCommand) Run(ctx context.Context) error {
	request, err := c.Store.buildRequest(c.Restore)
	if err != nil {
		return err
	}
	job, err := c.Restore.newJob(ctx, c.Source, c.Client.RetryTimeout)
	if err != nil {
		return err
	}
	var client *apiclient.Client
	if !c.DryRun {
		if client, err = c.Client.newClient(); err == nil {
			// A wrong address or token should not cost a pass over the source.
			err = client.CallJSON(ctx, http.MethodGet, backupwire.SourcePath, nil, nil)
		}
		if err != nil {
			return fmt.Errorf("%w (nothing was restored)", err)
		}
	}
	if request != nil {
		return job.restoreStore(ctx, client, *request, c.Client.RetryTimeout)
	}
	if err := job.verifySource(ctx); err != nil {
		return err
	} else if c.DryRun {
		return cmp.Or(job.printReport(nil), job.inventory.Check())
	} else if err := job.checkInventory(); err != nil {
		return err
	}
	return job.restoreSource(ctx, client)
}

func openBucket(location string, retryTimeout time.Duration) (objectstore.Bucket, error) {
	if urlPattern.MatchString(location) {
		return objectstore.OpenWithRetries(location, retryTimeout)
	} else if location == "" {
		return nil, errors.New("an empty path is not a complete backup or an archive")
	}
	return objectstore.OpenDirectory(location), nil
}

func (f *restoreFlags) newJob(ctx context.Context, location string, retryTimeout time.Duration) (*restoreJob, error) {
	job := &restoreJob{transferFlags: f.Transfer, location: location, allowsPartial: f.AllowPartial, startTime: time.Now()}
	bucket, err := openBucket(location, retryTimeout)
	if err == nil {
		job.source, err = backup.OpenSource(ctx, bucket)
	}
	if err == nil {
		job.deletedStoreIDs, err = readStoreIDs(f.DeletedStores)
	}
	return job, err
}

func (j *restoreJob) verifySource(ctx context.Context) error {
	return j.runPhase("Verifying", j.source.EventCount, j.matchDeletedStores(func(options backup.Options) (err error) {
		j.inventory, err = backup.Verify(ctx, j.source, options)
		return err
	}))
}

// matchDeletedStores makes a pass over all stores set unmatchedStoreIDs.
func (j *restoreJob) matchDeletedStores(visitStores func(backup.Options) error) func(backup.Options) error {
	return func(options backup.Options) error {
		isMatched := make([]atomic.Bool, len(j.deletedStoreIDs))
		options.ObserveStore = func(storeID string) {
			if index, isListed := slices.BinarySearch(j.deletedStoreIDs, storeID); isListed {
				isMatched[index].Store(true)
			}
		}
		err := visitStores(options)
		j.unmatchedStoreIDs = nil
		for index, storeID := range j.deletedStoreIDs {
			if !isMatched[index].Load() {
				j.unmatchedStoreIDs = append(j.unmatchedStoreIDs, storeID)
			}
		}
		return err
	}
}

func (j *restoreJob) checkInventory() error {
	if err := j.inventory.Check(); err != nil && !j.allowsPartial {
		if j.inventory.MayLackDeletions {
			err = fmt.Errorf("%w\n%s", err, lostDeletionsWarning)
		}
		return fmt.Errorf("nothing was restored, and --allow-partial would restore what is readable; %w", err)
	}
	return nil
}

func (j *restoreJob) restoreSource(ctx context.Context, client *apiclient.Client) error {
	if err := backup.MarkDeleted(ctx, client, j.deletedStoreIDs); err != nil {
		return err
	}
	var report backup.Report
	restore := func(options backup.Options) (err error) {
		if !j.restoresSummaries {
			report, err = backup.Restore(ctx, client, j.source, j.allowsPartial, options)
		} else if j.inventory, report, err = backup.RestoreSummaries(ctx, client, j.source, options); err == nil && j.inventory.ProblemCount > 0 {
			err = fmt.Errorf("%w: %w", eventlog.ErrCorrupt, j.inventory.Check())
		}
		return err
	}
	if j.restoresSummaries {
		// No verification has preceded this pass.
		restore = j.matchDeletedStores(restore)
	}
	err := j.runPhase("Restoring", j.inventory.EventCount, restore)
	if j.restoresSummaries && archive.IsDamage(err) {
		return fmt.Errorf("%w; restore the object and run the command again, or add --allow-partial to copy what is readable", err)
	} else if err != nil {
		return fmt.Errorf("%w; run the command again to resume", err)
	}
	if err := j.printReport(&report); err != nil || report.ConflictCount == 0 {
		return err
	}
	if j.restoresSummaries {
		return fmt.Errorf("%d stores are not restored; run the command again with --allow-partial, which copies their events", report.ConflictCount)
	}
	return fmt.Errorf("%d stores are not restored, because the cluster has other content for them; start a new cluster with lineal init --from", report.ConflictCount)
}

// printReport takes nil for a dry run.
func (j *restoreJob) printReport(report *backup.Report) error {
	text := j.describeSource()
	if j.inventory.MayLackDeletions {
		text += lostDeletionsWarning + "\n"
	}
	if count := len(j.unmatchedStoreIDs); count > 0 {
		text += fmt.Sprintf("The backup lacks %d of the %d stores in --deleted-stores, such as %q. Unless they were created after it, those lines are wrong and exclude no store.\n",
			count, len(j.deletedStoreIDs), j.unmatchedStoreIDs[:min(count, maxUnmatchedExampleCount)])
	}
	if report != nil {
		for _, problem := range j.inventory.Problems {
			text += fmt.Sprintf("Left out: %s.\n", problem)
		}
		text += formatReport(*report, j.inventory.Totals, time.Since(j.startTime))
	}
	summary := j.source.Summary
	summary.Totals = j.inventory.Totals
	return j.printResult(restoreResult{transferResult{j.location, report == nil, summary}, j.inventory, report, j.unmatchedStoreIDs}, text)
}

func (j *restoreJob) describeSource() string {
	inventory, state := &j.inventory, "is intact"
	if inventory.ProblemCount > 0 {
		state = "is NOT intact. Readable"
	} else if j.restoresSummaries {
		state = "keeps its events, which only lineal verify reads in full"
	}
	if j.source.IsBackup() {
		return fmt.Sprintf("The backup of %s %s: %s.\n", j.source.StartTime.Format(time.RFC3339), state, formatTotals(inventory.Totals))
	}
	text := fmt.Sprintf("The archive of cluster %s %s: %s.\n", j.source.ClusterID, state, formatTotals(inventory.Totals))
	if !inventory.LastUploadTime.IsZero() {
		text += fmt.Sprintf("Its latest upload is from %s.\n", inventory.LastUploadTime.Format(time.RFC3339))
	}
	if count := inventory.BehindPartitionCount; count > 0 {
		text += fmt.Sprintf("The uploads of %d partitions are behind, and may lack changes since %s.\n", count, inventory.BehindTime.Format(time.RFC3339))
	}
	if count := inventory.RetainedStoreCount; count > 0 {
		text += fmt.Sprintf("%d deleted stores can still be restored with --store.\n", count)
	}
	if count := inventory.ForkedStoreCount; count > 0 {
		text += fmt.Sprintf("%d stores have earlier timelines, such as %q; see --timeline.\n", count, inventory.ForkedStoreIDs[:min(count, maxUnmatchedExampleCount)])
	}
	return text
}

// readStoreIDs returns the sorted lines of the file at path, which may be empty.
func readStoreIDs(path string) (storeIDs []string, _ error) {
	if path == "" {
		return nil, nil
	}
	text, err := textfile.Read(path)
	for index, line := range strings.Split(text, "\n") {
		// Each of several concatenated files may begin with a byte order mark.
		switch storeID := strings.TrimLeft(strings.TrimSuffix(line, "\r"), byteOrderMark); {
		case err != nil:
		case strings.TrimSpace(storeID) == "":
		case strings.TrimSpace(storeID) != storeID || strings.HasPrefix(storeID, `"`) || strings.HasPrefix(storeID, "{"):
			// Taken as it is, it would match no store, and the intended one would be restored.
			err = fmt.Errorf("%s: line %d is %q, expected a store ID without surrounding spaces or JSON", path, index+1, storeID)
		case strings.Contains(storeID, byteOrderMark):
			err = fmt.Errorf("%s: line %d is %q, which has a byte order mark; end each concatenated file with a line break", path, index+1, storeID)
		default:
			storeIDs, err = append(storeIDs, storeID), eventlog.ValidateName(fmt.Sprintf("%s: line %d: store ID", path, index+1), storeID)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(storeIDs))), err
}

func formatReport(report backup.Report, totals archive.Totals, duration time.Duration) string {
	var text strings.Builder
	for _, storeID := range report.SkippedStoreIDs {
		fmt.Fprintf(&text, "Store %q is deleted in the cluster, and stays deleted.\n", storeID)
	}
	for _, conflict := range report.Conflicts {
		fmt.Fprintf(&text, "Store %q has a conflict: %s.\n", conflict.StoreID, conflict.Message)
	}
	totalCount := int(totals.StoreCount + totals.DeletedStoreCount)
	fmt.Fprintf(&text, "Restored %d of %d stores and deletion markers in %v.\n", report.RestoredCount, totalCount, duration.Round(time.Millisecond))
	if unchangedCount := totalCount - report.RestoredCount - report.SkippedStoreCount - report.ConflictCount; unchangedCount > 0 {
		fmt.Fprintf(&text, "The cluster already had %d of them, and keeps their later events: a restore rolls nothing back.\n", unchangedCount)
	}
	return text.String()
}
