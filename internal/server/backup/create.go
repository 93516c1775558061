package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/base/filemode"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/server/backup/backupwire"
)

// markerName is created exclusively, which gives the directory to one backup, and
// removed after the manifest is written.
const markerName = "INCOMPLETE"

type creation struct {
	Options
	client    *apiclient.Client
	window    *requestWindow
	clusterID string
	// directory is empty in a dry run.
	directory string
}

// Create writes a backup into directory, which must be empty or absent. With
// isDryRun it reads and verifies the same data, and writes nothing.
func Create(ctx context.Context, client *apiclient.Client, directory string, isDryRun bool, options Options) (*Manifest, error) {
	if err := checkEmpty(directory); err != nil {
		return nil, err
	}
	manifest := &Manifest{Summary: Summary{StartTime: time.Now().UTC()}}
	if err := client.CallJSON(ctx, http.MethodGet, backupwire.SourcePath, nil, &manifest.Source); err != nil {
		return nil, fmt.Errorf("identify the cluster: %w", err)
	}
	if manifest.PartitionCount < 1 {
		return nil, fmt.Errorf("the cluster reports %d partitions", manifest.PartitionCount)
	}
	job := creation{Options: options, client: client, window: newRequestWindow(options.Parallelism, client.GetResponseDelay), clusterID: manifest.ClusterID}
	if !isDryRun {
		job.directory = directory
		if err := claimDirectory(directory); err != nil {
			return nil, err
		}
	}
	files := make([]File, manifest.PartitionCount)
	err := options.runTasks(ctx, len(files), func(ctx context.Context, partition int) (err error) {
		if files[partition], err = job.copyPartition(ctx, partition); err != nil {
			return fmt.Errorf("back up partition %d: %w", partition, err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	manifest.Files = slices.DeleteFunc(files, func(file File) bool { return file.SizeBytes == 0 })
	for _, file := range manifest.Files {
		manifest.add(file.Totals)
	}
	if manifest.EndTime = time.Now().UTC(); isDryRun {
		return manifest, nil
	}
	if err := writeManifest(directory, manifest); err != nil {
		return nil, fmt.Errorf("write the manifest: %w", err)
	}
	return manifest, os.Remove(filepath.Join(directory, markerName))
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
	case hasEntry(ManifestName):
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
// file holds none of its events. A store is deleted only once, so the loop ends.
//
// It also starts again, once, if a replica was rebuilt meanwhile and so included later
// tombstones. A restore completes them.
func (c *creation) copyPartition(ctx context.Context, partition int) (file File, err error) {
	file.Name = fmt.Sprintf(fileNameFormat, partition)
	var path string
	if c.directory != "" {
		path = filepath.Join(c.directory, file.Name)
	}
	for isExact := true; ; isExact = isExact && !errors.Is(err, errLaterTombstones) {
		writer := newFileWriter(path)
		file.Totals, err = verifyPages(ctx, c.fetchPages(ctx, partition), chainChecker{isExact: isExact}, c.Options, writer.writePage)
		if closeError := writer.close(); !errors.Is(err, errStoreDeleted) && !errors.Is(err, errLaterTombstones) {
			file.SizeBytes, file.SHA256 = writer.size, hex.EncodeToString(writer.hasher.Sum(nil))
			return file, errors.Join(err, closeError)
		}
		c.EventCounter.Add(-file.EventCount)
	}
}

func (c *creation) fetchPages(ctx context.Context, partition int) iter.Seq2[*backupwire.Page, error] {
	return func(yield func(*backupwire.Page, error) bool) {
		for request := (&backupwire.PageRequest{ClusterId: c.clusterID, Partition: uint64(partition)}); ; {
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
