package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"
)

const (
	// maxArchiveLag is the age up to which an archive may lack events, once its bucket has worked for as long.
	maxArchiveLag = 30 * time.Second
	// maxDisasterCount bounds the disk space and the time of the restores.
	maxDisasterCount = 8
)

// disaster is what the destruction of all nodes would leave.
type disaster struct {
	source string
	// completeTime is the time before which source must have every confirmed event.
	completeTime time.Time
}

// archiveState belongs to the goroutine that injects the faults.
type archiveState struct {
	bucket *bucket
	// upTime is when the bucket's last fault ended, or zero during one.
	upTime, completeTime time.Time
	disasters            []disaster
}

// waitForFirstUpload is the manual's test of a new archive.
func (r *run) waitForFirstUpload(ctx context.Context) error {
	r.archive.upTime = time.Now()
	return waitUntil(ctx, func() error { return runProgram(r.binary, "verify", archiveURL) })
}

func (a *archiveState) updateCompleteTime() time.Time {
	if !a.upTime.IsZero() && time.Since(a.upTime) >= maxArchiveLag {
		a.completeTime = time.Now().Add(-maxArchiveLag)
	}
	return a.completeTime
}

func (a *archiveState) setBucketState(state string) {
	a.updateCompleteTime()
	if a.bucket.state.Swap(state) != bucketUp && state == bucketUp {
		a.upTime = time.Now()
	} else if state != bucketUp {
		a.upTime = time.Time{}
	}
}

// recordDisaster copies the bucket while the load goes on, so that the final log tells what the copy lacks.
func (a *archiveState) recordDisaster(directory string) error {
	if len(a.disasters) == maxDisasterCount {
		return nil
	}
	added := disaster{filepath.Join(directory, fmt.Sprint("archive-", len(a.disasters))), a.updateCompleteTime()}
	a.disasters = append(a.disasters, added)
	return a.bucket.copyObjects(added.source)
}

// readArchives destroys all nodes, and then restores the bucket and each of its copies.
func (r *run) readArchives(ctx context.Context) (err error) {
	if r.archive == nil {
		return nil
	}
	last := disaster{archiveURL, r.archive.updateCompleteTime()}
	var description struct {
		Backup struct {
			PartitionCount int `json:"partition_count"`
		} `json:"backup"`
	}
	object, err := r.archive.bucket.objects.GetObject(bucketName, "manifest.json", nil)
	if err == nil {
		err = json.NewDecoder(object.Contents).Decode(&description)
	}
	r.cluster.stop()
	for _, node := range r.cluster.Nodes {
		err = errors.Join(err, os.RemoveAll(node.DataDirectory))
	}
	for index, current := range append(r.archive.disasters, last) {
		err = errors.Join(err, r.readRestored(ctx, fmt.Sprint("archive ", index), current.completeTime, func(directory string) (*cluster, error) {
			flags := []string{"--from", current.source}
			if r.hasEviction && current == last { // The events then stay in the archive.
				flags = slices.Concat(flags, []string{"--take-over", "--", "--archive", archiveURL, "--partition-count", strconv.Itoa(description.Backup.PartitionCount)}, evictionFlags)
			}
			return startCluster(ctx, r.binary, directory, 1, flags...)
		}))
	}
	return err
}

// readBackup restores the backup into a running cluster.
func (r *run) readBackup(ctx context.Context, backupStart time.Time) error {
	return r.readRestored(ctx, "backup", backupStart, func(directory string) (*cluster, error) {
		restored, err := startCluster(ctx, r.binary, directory, 1)
		if err != nil {
			return nil, err
		}
		return restored, restored.runLineal(ctx, r.binary, restored.urls, "restore", filepath.Join(r.directory, "backup"))
	})
}

// readRestored reads all logs from the cluster that restore returns. That counts as a read that began at completeTime.
func (r *run) readRestored(ctx context.Context, name string, completeTime time.Time, restore func(directory string) (*cluster, error)) error {
	directory := filepath.Join(r.directory, "restored "+name)
	restored, err := restore(directory)
	if restored != nil {
		defer os.RemoveAll(directory)
		defer restored.stop()
	}
	if err != nil {
		return fmt.Errorf("restore %s: %w", name, err)
	}
	eventCount := 0
	for _, history := range r.histories {
		observer := &observer{Name: name}
		eventCount += len(r.newActor(history, observer).readLog(ctx, restored.urls, ""))
		for index := range observer.Records {
			observer.Records[index].Start = completeTime
		}
	}
	log.Printf("%s has %d events, and must be complete up to %s", name, eventCount, completeTime.Format(time.TimeOnly))
	return nil
}
