package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/startup"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/server/archive"
	"github.com/wistera/lineal/internal/server/node/inspection"
)

var errAlreadyRestored = errors.New("the cluster was created from this backup earlier, and has served clients since; nothing was changed")

// sourceFlags is embedded by init and dev.
type sourceFlags struct {
	From     *string      `env:"-" type:"source" placeholder:"SOURCE" help:"Start from the backup in this directory, or the archive with this URL, which is only read. The cluster serves no client until it is restored. Running the command again resumes it."`
	TakeOver bool         `env:"-" group:"With --from" help:"Continue the archive, which its former cluster can then no longer write. The nodes need the same --archive and --partition-count."`
	Restore  restoreFlags `embed:"" group:"With --from"`
}

// verifySource precedes the creation of the cluster, which cannot be undone. job is nil without --from.
func (f *sourceFlags) verifySource(ctx context.Context, retryTimeout time.Duration) (job *restoreJob, request startup.InitRequest, err error) {
	if f.From == nil {
		if f.Restore.DeletedStores != "" || f.Restore.AllowPartial || f.TakeOver {
			err = errors.New("each of --deleted-stores, --allow-partial and --take-over needs --from")
		}
		return nil, request, err
	}
	if job, err = f.Restore.newJob(ctx, *f.From, retryTimeout); err != nil {
		return nil, request, err
	}
	if job.takesOver, request.BackupID = f.TakeOver, job.source.ID; job.takesOver {
		// Only the nodes can say whether the events must be read.
		return job, request, archive.CheckTakeover(job.source.Bucket, job.source.Description, job.source.PartitionCount)
	}
	return job, request, cmp.Or(job.verifySource(ctx), job.checkInventory())
}

// takeOverSource leaves the events in the archive if all nodes would evict them anyway.
func (j *restoreJob) takeOverSource(ctx context.Context, flags *clientFlags) error {
	var status inspection.ClusterStatus
	err := flags.callAdmin(ctx, http.MethodGet, "cluster", nil, &status)
	keepsHistory := func(member inspection.MemberStatus) bool { return member.Status != nil && member.Eviction == nil }
	if j.restoresSummaries = !j.allowsPartial && !slices.ContainsFunc(status.Nodes, keepsHistory); err == nil && !j.restoresSummaries {
		err = cmp.Or(j.verifySource(ctx), j.checkInventory())
	}
	if err != nil {
		return err
	}
	return takeOverArchive(ctx, flags, j.source.Bucket, j.deletedStoreIDs...)
}

// fillNewCluster restores the backup for which the cluster was created, and then admits clients.
func (j *restoreJob) fillNewCluster(ctx context.Context, flags *clientFlags) error {
	var status placement.ClusterStatus
	if err := flags.callAdmin(ctx, http.MethodGet, "placement", nil, &status); err != nil {
		return err
	} else if !status.IsRestoring {
		return errAlreadyRestored
	}
	client, err := flags.newClient()
	if err == nil && j.takesOver {
		// This comes first, so that the former cluster uploads nothing that the restore misses.
		err = j.takeOverSource(ctx, flags)
	}
	if err == nil {
		err = j.restoreSource(ctx, client)
	}
	if err != nil {
		return err
	}
	if err := client.CallJSON(ctx, http.MethodPost, apiwire.AdminPrefix+"restore/end", struct{}{}, nil); err != nil {
		return fmt.Errorf("admit clients: %w; run the command again", err)
	}
	return flags.waitForNodes(ctx, func(member inspection.MemberStatus) bool { return member.Status == nil || !member.IsRestoring })
}
