package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/base/atomicfile"
	"github.com/wistera/lineal/internal/base/filemode"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/server/archive"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
	"github.com/wistera/lineal/internal/server/objectstore"
)

// markerName is created exclusively, which gives the directory to one backup, and
// removed after the manifest is written.
const markerName = "INCOMPLETE"

type creation struct {
	Options
	client  *apiclient.Client
	window  *requestWindow
	summary archive.Summary
	bucket  objectstore.Bucket
}

// discardingBucket is the target of a dry run.
type discardingBucket struct{ objectstore.Bucket }

func (discardingBucket) Put(context.Context, string, []byte) error { return nil }
func (discardingBucket) Delete(context.Context, []string) error    { return nil }
func (discardingBucket) Replace(context.Context, string, []byte, string) (string, error) {
	return "", nil
}

// Create writes a backup into directory, which must be empty or absent. With
// isDryRun it reads and verifies the same data, and writes nothing.
func Create(ctx context.Context, client *apiclient.Client, directory string, isDryRun bool, options Options) (*archive.Description, error) {
	if err := checkEmpty(directory); err != nil {
		return nil, err
	}
	description := &archive.Description{Summary: archive.Summary{StartTime: time.Now().UTC()}}
	if err := client.CallJSON(ctx, http.MethodGet, backupwire.SourcePath, nil, &description.Source); err != nil {
		return nil, fmt.Errorf("identify the cluster: %w", err)
	}
	if description.PartitionCount < 1 {
		return nil, fmt.Errorf("the cluster reports %d partitions", description.PartitionCount)
	}
	job := creation{options, client, newRequestWindow(options.Parallelism, client.GetResponseDelay), description.Summary, discardingBucket{}}
	if !isDryRun {
		job.bucket = objectstore.OpenDirectory(directory)
		if err := claimDirectory(directory); err != nil {
			return nil, err
		}
	}
	totals := make([]archive.Totals, description.PartitionCount)
	err := options.runTasks(ctx, len(totals), func(ctx context.Context, partition int) (err error) {
		if totals[partition], err = job.copyPartition(ctx, uint64(partition)); err != nil {
			return fmt.Errorf("back up partition %d: %w", partition, err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for partition, partitionTotals := range totals {
		if description.Add(partitionTotals); partitionTotals.SizeBytes == 0 {
			description.EmptyPartitions = append(description.EmptyPartitions, uint64(partition))
		}
	}
	if description.EndTime = time.Now().UTC(); isDryRun {
		return description, nil
	}
	if err := atomicfile.SyncParent(directory); err != nil {
		return nil, err
	}
	if err := archive.WriteDescription(ctx, job.bucket, description); err != nil {
		return nil, err
	}
	return description, os.Remove(filepath.Join(directory, markerName))
}

func checkEmpty(directory string) error {
	entries, err := os.ReadDir(directory)
	hasEntry := func(name string) bool {
		return slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == name })
	}
	switch {
	case directory == "":
		return errors.New("the directory name is empty")
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case hasEntry(archive.DescriptionKey):
		return fmt.Errorf("%s already holds a backup; choose a new directory", directory)
	case hasEntry(markerName):
		return fmt.Errorf("%s holds a running or interrupted backup; delete it or choose a new directory", directory)
	case len(entries) > 1 || (len(entries) == 1 && !hasEntry("lost+found")):
		return fmt.Errorf("%s is not empty; choose a new directory", directory)
	}
	return nil
}

func claimDirectory(directory string) error {
	// Another backup may have completed since the first check.
	if err := cmp.Or(checkEmpty(directory), os.MkdirAll(directory, 0o700)); err != nil {
		return err
	}
	// An existing directory may be a mount point with another owner. The files protect themselves.
	_ = filemode.RestrictToOwner(directory)
	marker, err := os.OpenFile(filepath.Join(directory, markerName), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return marker.Close()
}

// copyPartition starts again when a store is deleted while it is read, so that the
// backup holds none of its events.
//
// It also starts again, once, if a replica was rebuilt meanwhile and so included later
// tombstones. A restore completes them.
func (c *creation) copyPartition(ctx context.Context, partition uint64) (totals archive.Totals, err error) {
	for isExact := true; ; isExact = isExact && !errors.Is(err, errLaterTombstones) {
		output := archive.BeginCopy(ctx, c.bucket, c.summary.ClusterID, partition, c.summary.StartTime)
		totals, err = verifyPages(ctx, c.fetchPages(ctx, partition), chainChecker{isExact: isExact}, c.Options, output.AddPage)
		if err == nil {
			totals.SizeBytes, err = output.Finish()
		}
		if !errors.Is(err, errStoreDeleted) && !errors.Is(err, errLaterTombstones) {
			return totals, err
		}
		if err := output.Discard(); err != nil {
			return totals, err
		}
		c.EventCounter.Add(-totals.EventCount)
	}
}

func (c *creation) fetchPages(ctx context.Context, partition uint64) iter.Seq2[*backupwire.Page, error] {
	return func(yield func(*backupwire.Page, error) bool) {
		for request := (&backupwire.PageRequest{ClusterId: c.summary.ClusterID, Partition: partition}); ; {
			page := &backupwire.Page{}
			request.RequestId = rand.Text()
			err := c.window.runRequest(func() error {
				return c.client.ReadMessage(ctx, backupwire.PagePath, backupwire.ContentType, request, page)
			})
			if request.Position = page.GetNext(); !yield(page, err) || err != nil || request.Position == nil {
				return
			}
		}
	}
}
