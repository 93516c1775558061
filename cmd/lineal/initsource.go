package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/core/startup"
	"github.com/wistera/lineal/internal/server/node"
)

var errAlreadyRestored = errors.New("the cluster was created from this backup earlier, and has served clients since; nothing was changed")

// sourceFlags is embedded by init and dev.
type sourceFlags struct {
	From    *string      `env:"-" type:"path" placeholder:"SOURCE" help:"Start from the backup in this directory. The cluster serves no client until it is restored. Running the command again resumes it."`
	Restore restoreFlags `embed:"" group:"With --from"`
}

// verifySource precedes the creation of the cluster, which cannot be undone. job is nil without --from.
func (f *sourceFlags) verifySource(ctx context.Context) (job *restoreJob, request startup.InitRequest, err error) {
	if f.From == nil {
		if f.Restore.DeletedStores != "" {
			err = errors.New("--deleted-stores needs --from")
		}
		return nil, request, err
	}
	if job, err = f.Restore.newJob(*f.From); err == nil {
		request.BackupID, err = job.manifest.ID, job.verifyBackup(ctx)
	}
	return job, request, err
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
	if err == nil {
		err = j.restoreBackup(ctx, client)
	}
	if err != nil {
		return err
	}
	if err := client.CallJSON(ctx, http.MethodPost, node.AdminPrefix+"restore/end", struct{}{}, nil); err != nil {
		return fmt.Errorf("admit clients: %w; run the command again", err)
	}
	return flags.waitForNodes(ctx, func(member node.MemberStatus) bool { return member.Status == nil || !member.IsRestoring })
}
