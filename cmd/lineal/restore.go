package main

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/wistera/lineal/internal/base/textfile"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
)

const maxUnmatchedExampleCount = 5

type restoreCommand struct {
	Directory string       `arg:"" type:"path" help:"Directory that lineal backup wrote."`
	DryRun    bool         `env:"-" help:"Only verify the backup. This needs no cluster."`
	Restore   restoreFlags `embed:""`
	Client    clientFlags  `embed:""`
}

// restoreFlags is embedded by restore, init and dev.
type restoreFlags struct {
	DeletedStores string        `env:"-" type:"path" placeholder:"FILE" help:"File with the IDs of the stores that were deleted after the backup, one on each line. They stay deleted."`
	Transfer      transferFlags `embed:""`
}

// restoreJob loads one backup into a cluster.
type restoreJob struct {
	transferFlags
	directory       string
	manifest        *backup.Manifest
	deletedStoreIDs []string
	// unmatchedStoreIDs holds those of deletedStoreIDs that the backup lacks.
	unmatchedStoreIDs []string
	startTime         time.Time
}

type restoreResult struct {
	transferResult
	*backup.Report
	UnmatchedStoreIDs []string `json:"unmatched_store_ids,omitempty"`
}

// Help extends the output of --help.
func (*restoreCommand) Help() string {
	return "Nothing that the cluster already has is replaced, and it keeps serving clients. To start a new cluster from a backup, use lineal init --from."
}

func (c *restoreCommand) Run(ctx context.Context) error {
	job, err := c.Restore.newJob(c.Directory)
	if err != nil {
		return err
	}
	client, err := c.Client.newClient()
	if err == nil && !c.DryRun {
		// A wrong address or token should not cost a pass over the files.
		err = client.CallJSON(ctx, http.MethodGet, backupwire.SourcePath, nil, nil)
	}
	if err == nil {
		err = job.verifyBackup(ctx)
	}
	if err != nil {
		return fmt.Errorf("%w (nothing was restored)", err)
	}
	if c.DryRun {
		return job.printReport(nil)
	}
	return job.restoreBackup(ctx, client)
}

func (f *restoreFlags) newJob(directory string) (job *restoreJob, err error) {
	job = &restoreJob{transferFlags: f.Transfer, directory: directory, startTime: time.Now()}
	if job.manifest, err = backup.ReadManifest(directory); err == nil {
		job.deletedStoreIDs, err = readStoreIDs(f.DeletedStores)
	}
	return job, err
}

func (j *restoreJob) verifyBackup(ctx context.Context) error {
	return j.runPhase("Verifying", j.manifest.EventCount, func(options backup.Options) error {
		isMatched := make([]atomic.Bool, len(j.deletedStoreIDs))
		options.ObserveStore = func(storeID string) {
			if index, isListed := slices.BinarySearch(j.deletedStoreIDs, storeID); isListed {
				isMatched[index].Store(true)
			}
		}
		err := backup.Verify(ctx, j.directory, j.manifest, options)
		for index, storeID := range j.deletedStoreIDs {
			if !isMatched[index].Load() {
				j.unmatchedStoreIDs = append(j.unmatchedStoreIDs, storeID)
			}
		}
		return err
	})
}

func (j *restoreJob) restoreBackup(ctx context.Context, client *apiclient.Client) error {
	if err := backup.MarkDeleted(ctx, client, j.deletedStoreIDs); err != nil {
		return err
	}
	var report backup.Report
	err := j.runPhase("Restoring", j.manifest.EventCount, func(options backup.Options) (err error) {
		report, err = backup.Restore(ctx, client, j.directory, j.manifest, options)
		return err
	})
	if err != nil {
		return fmt.Errorf("%w; run the command again to resume", err)
	}
	if err := j.printReport(&report); err != nil || report.ConflictCount == 0 {
		return err
	}
	return fmt.Errorf("%d stores are not restored, because the cluster has other content for them; start a new cluster with lineal init --from", report.ConflictCount)
}

// printReport takes nil for a dry run.
func (j *restoreJob) printReport(report *backup.Report) error {
	text := fmt.Sprintf("The backup of %s is intact: %s.\n", j.manifest.StartTime.Format(time.RFC3339), formatTotals(j.manifest.Totals))
	if count := len(j.unmatchedStoreIDs); count > 0 {
		text += fmt.Sprintf("The backup lacks %d of the %d stores in --deleted-stores, such as %q. Unless they were created after it, those lines are wrong and exclude no store.\n",
			count, len(j.deletedStoreIDs), j.unmatchedStoreIDs[:min(count, maxUnmatchedExampleCount)])
	}
	if report != nil {
		text += formatReport(*report, j.manifest.Totals, time.Since(j.startTime))
	}
	return j.printResult(restoreResult{transferResult{j.directory, report == nil, j.manifest.Summary}, report, j.unmatchedStoreIDs}, text)
}

// readStoreIDs returns the sorted lines of the file at path, which may be empty.
func readStoreIDs(path string) (storeIDs []string, _ error) {
	if path == "" {
		return nil, nil
	}
	text, err := textfile.Read(path)
	for index, line := range strings.Split(text, "\n") {
		switch storeID := strings.TrimSuffix(line, "\r"); {
		case err != nil:
		case strings.TrimSpace(storeID) == "":
		case strings.TrimSpace(storeID) != storeID || strings.HasPrefix(storeID, `"`) || strings.HasPrefix(storeID, "{"):
			// Taken as it is, it would match no store, and the intended one would be restored.
			err = fmt.Errorf("%s: line %d is %q, expected a store ID without surrounding spaces or JSON", path, index+1, storeID)
		default:
			storeIDs, err = append(storeIDs, storeID), eventlog.ValidateName(fmt.Sprintf("%s: line %d: store ID", path, index+1), storeID)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(storeIDs))), err
}

func formatReport(report backup.Report, totals backup.Totals, duration time.Duration) string {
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
