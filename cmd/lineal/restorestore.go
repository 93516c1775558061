package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/backup"
)

// storeFlags has pointers, because an empty value from a script must not select all stores or all events.
type storeFlags struct {
	Store    *string `env:"-" placeholder:"ID" help:"Restore only this store. If it is deleted in the cluster, it is revived."`
	As       *string `env:"-" placeholder:"ID" help:"Give its events to another store, which must be new."`
	Until    *string `env:"-" placeholder:"TIME" help:"Leave out the events that were committed after this time, such as 2030-01-31T12:00:00Z."`
	Timeline *uint64 `env:"-" placeholder:"NUMBER" help:"Take an earlier timeline, which the archive has kept after a loss of data or a takeover."`
}

// buildRequest returns nil without --store.
func (f *storeFlags) buildRequest(others restoreFlags) (request *backup.StoreRequest, err error) {
	switch {
	case f.Store == nil && (f.As != nil || f.Until != nil || f.Timeline != nil):
		return nil, errors.New("each of --as, --until and --timeline needs --store")
	case f.Store == nil:
		return nil, nil
	case others.DeletedStores != "" || others.AllowPartial:
		return nil, errors.New("--store cannot be combined with --deleted-stores or --allow-partial")
	}
	request = &backup.StoreRequest{StoreID: *f.Store, TargetID: *cmp.Or(f.As, f.Store), Timeline: f.Timeline}
	if f.Until != nil {
		if request.Until, err = time.Parse(time.RFC3339, *f.Until); err != nil || request.Until.UnixMilli() <= 0 {
			return nil, fmt.Errorf("--until is %q, expected a time after 1970 with its zone, such as 2030-01-31T12:00:00Z", *f.Until)
		}
	}
	return request, cmp.Or(eventlog.ValidateName("--store", request.StoreID), eventlog.ValidateName("--as", request.TargetID))
}

type storeRestoreResult struct {
	StoreID  string `json:"store_id"`
	TargetID string `json:"target_id"`
	IsDryRun bool   `json:"is_dry_run"`
	// IsChanged is false if the cluster already had the content.
	IsChanged bool `json:"is_changed"`
	// CompleteTime is set if the source may lack the selected events that were committed after it.
	CompleteTime time.Time `json:"complete_time,omitzero"`
	backup.StoreSelection
}

// verifyStore fails if the source is known to lack a selected event, unless request has a timeline. It returns lines for the report.
func (j *restoreJob) verifyStore(ctx context.Context, client *apiclient.Client, request backup.StoreRequest, stallTimeout time.Duration, options backup.Options, result *storeRestoreResult) (notes string, err error) {
	if request.Timeline != nil {
		result.StoreSelection, err = backup.VerifyStore(ctx, j.source, request, options)
		return "", err
	}
	coverage, err := backup.AwaitCoverage(ctx, client, j.source, request, stallTimeout)
	if err != nil {
		return "", err
	} else if result.StoreSelection, err = backup.VerifyStore(ctx, j.source, request, options); err != nil {
		return "", err
	}
	if isCertain, err := coverage.Check(request, result.EventCount); err != nil {
		return "", fmt.Errorf("%w; --timeline %d takes what it has", err, result.CurrentTimeline)
	} else if !isCertain && (request.Until.IsZero() || request.Until.After(coverage.CompleteTime)) {
		result.CompleteTime = coverage.CompleteTime
		notes = fmt.Sprintf("The source may lack changes since %s.\n", coverage.CompleteTime.Format(time.RFC3339))
	}
	if count := coverage.CountRemovedEvents(result.EventCount); count > 0 {
		notes += fmt.Sprintf("That includes %d events that an earlier revival had left out; see --until.\n", count)
	}
	return notes, nil
}

// restoreStore takes a nil client for a dry run.
func (j *restoreJob) restoreStore(ctx context.Context, client *apiclient.Client, request backup.StoreRequest, stallTimeout time.Duration) error {
	result := storeRestoreResult{StoreID: request.StoreID, TargetID: request.TargetID, IsDryRun: client == nil}
	var notes string
	err := j.runPhase("Verifying", 0, func(options backup.Options) (err error) {
		notes, err = j.verifyStore(ctx, client, request, stallTimeout, options, &result)
		return err
	})
	printResult := func(text string) error { return j.printResult(result, text+notes) }
	if err != nil {
		return fmt.Errorf("%w (nothing was restored)", err)
	} else if result.EventCount == 0 && !request.Until.IsZero() && request.TargetID != request.StoreID {
		return fmt.Errorf("store %q has no event up to %s (nothing was restored)", request.StoreID, request.Until.Format(time.RFC3339Nano))
	}
	content := fmt.Sprintf("%d events and %d tombstones of store %q", result.EventCount, result.TombstoneCount, request.StoreID)
	if result.IsDryRun {
		return printResult(fmt.Sprintf("The source has %s intact. Its timelines are %d to %d.\n", content, result.MinTimeline, result.CurrentTimeline))
	}
	var report backup.Report
	err = j.runPhase("Restoring", result.EventCount, func(options backup.Options) (err error) {
		report, err = backup.RestoreStore(ctx, client, j.source, request, options)
		return err
	})
	switch result.IsChanged = report.RestoredCount > 0; {
	case err != nil:
		return fmt.Errorf("%w; run the command again to resume", err)
	case report.ConflictCount > 0:
		return fmt.Errorf("store %q has other content in the cluster, which a restore never replaces; choose a new store with --as: %s", request.TargetID, report.Conflicts[0].Message)
	case report.SkippedStoreCount > 0:
		return fmt.Errorf("store %q is deleted in the cluster; choose a new store with --as", request.TargetID)
	case result.EventCount == 0:
		return printResult(fmt.Sprintf("Store %q is open. The source has no event of it to restore, and a restore rolls nothing back.\n", request.TargetID))
	case !result.IsChanged:
		return printResult(fmt.Sprintf("Store %q already has the %s, and keeps any later ones: a restore rolls nothing back. --as makes a copy.\n", request.TargetID, content))
	}
	text := fmt.Sprintf("Restored %s as %q in %v.\n", content, request.TargetID, time.Since(j.startTime).Round(time.Millisecond))
	if request.TargetID == request.StoreID {
		text += "Its later positions need cursors, and so do those of its partition unless it was deleted; see lineal admin trust-sequence-numbers --help\n"
	}
	return printResult(text)
}
