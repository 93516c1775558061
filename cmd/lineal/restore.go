package main

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/wistera/lineal/internal/base/textfile"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
)

type restoreCommand struct {
	Directory     string        `arg:"" type:"path" help:"Directory that lineal backup wrote."`
	DeletedStores string        `env:"-" type:"path" placeholder:"FILE" help:"File with the IDs of the stores that were deleted after the backup, one on each line. They stay deleted."`
	DryRun        bool          `env:"-" help:"Only verify the backup. This needs no cluster."`
	Transfer      transferFlags `embed:""`
	Client        clientFlags   `embed:""`
}

type restoreResult struct {
	transferResult
	*backup.Report
}

// Help extends the output of --help.
func (*restoreCommand) Help() string {
	return "The cluster may have any number of nodes and partitions. Keep devices away from it until the command has finished: " +
		"before that, they would find their stores incomplete. Nothing that the cluster already has is replaced."
}

func (c *restoreCommand) Run(ctx context.Context) error {
	startTime := time.Now()
	manifest, err := backup.ReadManifest(c.Directory)
	if err != nil {
		return err
	}
	deletedStoreIDs, err := readStoreIDs(c.DeletedStores)
	if err != nil {
		return err
	}
	client, err := c.Client.newClient()
	if err == nil && !c.DryRun {
		// A wrong address or token should not cost a pass over the files.
		err = client.CallJSON(ctx, http.MethodGet, backupwire.SourcePath, nil, nil)
	}
	if err == nil {
		err = c.Transfer.runPhase("Verifying", manifest.EventCount, func(options backup.Options) error {
			return backup.Verify(ctx, c.Directory, manifest, options)
		})
	}
	if err != nil {
		return fmt.Errorf("%w (nothing was restored)", err)
	}
	result := restoreResult{transferResult: transferResult{c.Directory, c.DryRun, manifest.Summary}}
	description := fmt.Sprintf("The backup of %s is intact: %s.\n", manifest.StartTime.Format(time.RFC3339), formatTotals(manifest.Totals))
	if c.DryRun {
		return c.Transfer.printResult(result, description)
	}
	if err := backup.MarkDeleted(ctx, client, deletedStoreIDs); err != nil {
		return err
	}
	var report backup.Report
	err = c.Transfer.runPhase("Restoring", manifest.EventCount, func(options backup.Options) (err error) {
		report, err = backup.Restore(ctx, client, c.Directory, manifest, options)
		return err
	})
	if err != nil {
		return fmt.Errorf("%w; run the command again to resume", err)
	}
	result.Report = &report
	if err := c.Transfer.printResult(result, description+formatReport(report, manifest.Totals, time.Since(startTime))); err != nil || report.ConflictCount == 0 {
		return err
	}
	return fmt.Errorf("%d stores are not restored, because the cluster has other content for them; restore into a new cluster", report.ConflictCount)
}

// readStoreIDs returns the lines of the file at path, which may be empty.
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
