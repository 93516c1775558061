package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wistera/lineal/internal/base/parallel"
	"github.com/wistera/lineal/internal/device/keyvalue"
	"github.com/wistera/lineal/internal/device/snapshotsync"
	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/viewsnapshot"
)

const (
	// maxEventSampleSize bounds the records whose compressed size gives a manifest's EventSize.
	maxEventSampleSize = 1 << 20
	// maxUploadRoundCount allows for replicas that return or move during an upload.
	maxUploadRoundCount = 3
	partConcurrency     = 4
	// A node deletes an unpublished part 10 minutes after its upload or the last post of its manifest.
	partRenewalInterval = 2 * time.Minute
)

// snapshotBuild is a worker's view of one store.
type snapshotBuild struct {
	endpoint *endpoint
	view     *keyvalue.Table
	cursor   Cursor
	// sample holds the first sampleCount records that were read.
	sample      viewsnapshot.Part
	sampleCount int
}

// refreshSnapshot publishes a snapshot if one is due, and returns the head at which the next is.
func (w *snapshotWorker) refreshSnapshot(ctx context.Context, endpoint *endpoint) (dueSeq uint64, err error) {
	previous, err := endpoint.findManifest(ctx, w.ReducerVersion)
	if err != nil {
		return 0, err
	}
	head, err := endpoint.getAPI().ReadHead(ctx, endpoint.storeID)
	if err != nil {
		return 0, err
	}
	if dueSeq = snapshotsync.GetDueSeq(previous, w.MinEventCount); head.Seq < dueSeq {
		if previous == nil {
			return dueSeq, nil
		}
		// A replica may have lost parts.
		if missing, err := endpoint.getAPI().PublishSnapshot(ctx, endpoint.storeID, previous); len(missing) == 0 {
			return dueSeq, err
		}
	}
	build, err := w.buildView(ctx, endpoint, previous)
	if err != nil {
		return 0, err
	}
	manifest := &viewsnapshot.Manifest{Format: viewsnapshot.FormatVersion, ReducerVersion: w.ReducerVersion, Cursor: build.cursor, EventSize: 1}
	if build.sampleCount > 0 {
		manifest.EventSize += len(build.sample.Compress()) / build.sampleCount
	} else if previous != nil {
		manifest.EventSize = previous.EventSize
	}
	published, err := build.publishView(ctx, manifest)
	if err != nil {
		return 0, fmt.Errorf("publish the snapshot at seq %d: %w", build.cursor.Seq, err)
	}
	if w.OnPublished != nil {
		w.OnPublished(published)
	}
	return snapshotsync.GetDueSeq(manifest, w.MinEventCount), nil
}

// buildView returns the view at the head. It starts from previous if that is usable.
func (w *snapshotWorker) buildView(ctx context.Context, endpoint *endpoint, previous *viewsnapshot.Manifest) (*snapshotBuild, error) {
	options := Options{StoreID: endpoint.storeID, Reduce: w.SelectReducer(endpoint.storeID), SkipEvent: w.SkipEvent}
	if options.Reduce == nil {
		return nil, fmt.Errorf("SelectReducer returned nil for a store that it had selected: %w", ErrInvalid)
	}
	if options.isolateFunctions(); w.InitialView != nil {
		options.Start = &Snapshot{View: w.InitialView(endpoint.storeID)}
	}
	initial, err := newStoredState(&options)
	if err != nil {
		return nil, err
	}
	build := &snapshotBuild{endpoint: endpoint, view: initial.View, cursor: initial.Cursor}
	if previous != nil {
		if err := build.loadView(ctx, previous); err != nil && !endpoint.isSnapshotUnusable(err) {
			return nil, err
		}
	}
	return build, build.reduceLog(ctx, &options)
}

// loadView leaves b unchanged after an error.
func (b *snapshotBuild) loadView(ctx context.Context, manifest *viewsnapshot.Manifest) error {
	view := new(keyvalue.Table)
	for entries, err := range b.endpoint.readParts(ctx, manifest.Parts, nil, nil) {
		if err != nil {
			return fmt.Errorf("load the snapshot at seq %d: %w", manifest.Cursor.Seq, err)
		}
		view.Apply(entries)
	}
	b.view, b.cursor = view, manifest.Cursor
	return nil
}

func (b *snapshotBuild) reduceLog(ctx context.Context, options *Options) error {
	var markedSeqs []uint64
	var marksErr error
	machine := syncstate.New(syncstate.Config{Reduce: options.reduce, SkipEvent: func(event *LogEvent, err error) bool {
		if (options.skipEvent != nil && options.skipEvent(event, err)) || slices.Contains(markedSeqs, event.Seq) {
			return true
		}
		markedSeqs, marksErr = b.endpoint.getAPI().ListMarks(ctx, b.endpoint.storeID)
		return slices.Contains(markedSeqs, event.Seq)
	}}, syncstate.State{})
	return b.endpoint.readRecords(ctx, apiwire.Query{}.ResumeAt(b.cursor), func(block eventlog.Block, records []Record) error {
		if b.cursor = block.End; len(b.sample) < maxEventSampleSize {
			b.sample, b.sampleCount = append(b.sample, block.Data...), b.sampleCount+len(records)
		}
		_, err := machine.ReduceInto(b.view, records)
		return errors.Join(err, marksErr)
	})
}

func (b *snapshotBuild) splitView(yield func(viewsnapshot.Part, error) bool) {
	for part, entries := range snapshotsync.SplitView(slices.Clone(b.view.Entries())) {
		var err error
		if last := entries[len(entries)-1]; len(part) > viewsnapshot.MaxPartSize {
			err = fmt.Errorf("the view's entry %.256q has %d bytes, expected less than 3 MiB: %w", last.Key, last.Size(), ErrTooLarge)
		}
		if !yield(part, err) {
			return
		}
	}
}

// publishView sets manifest.Parts, and uploads those that a replica lacks.
func (b *snapshotBuild) publishView(ctx context.Context, manifest *viewsnapshot.Manifest) (PublishedSnapshot, error) {
	api, published := b.endpoint.getAPI(), PublishedSnapshot{StoreID: b.endpoint.storeID, Cursor: b.cursor}
	compressed := map[viewsnapshot.PartID][]byte{}
	manifest.Parts = []viewsnapshot.PartInfo{} // An empty view must not be null in JSON.
	type compressedPart struct {
		id   viewsnapshot.PartID
		data []byte
	}
	for part, err := range parallel.Map(ctx, b.splitView, partConcurrency, func(part viewsnapshot.Part) (compressedPart, error) {
		return compressedPart{part.ComputeID(), part.Compress()}, nil
	}) {
		if err != nil {
			return published, err
		}
		compressed[part.id], manifest.Parts = part.data, append(manifest.Parts, viewsnapshot.PartInfo{ID: part.id, Size: len(part.data)})
		published.Size += int64(len(part.data))
	}
	for roundCount := 0; ; roundCount++ {
		missing, err := api.PublishSnapshot(ctx, published.StoreID, manifest)
		if len(missing) == 0 {
			return published, err
		}
		if roundCount == maxUploadRoundCount {
			return published, fmt.Errorf("the replicas lack %d parts after %d uploads", len(missing), roundCount)
		}
		for _, id := range missing {
			published.UploadedSize += int64(len(compressed[id]))
		}
		if err := b.uploadParts(ctx, manifest, missing, compressed); err != nil {
			return published, err
		}
	}
}

// uploadParts sends one part at a time, because a node ends an upload whose share of the uplink is below 4 KiB/s.
func (b *snapshotBuild) uploadParts(ctx context.Context, manifest *viewsnapshot.Manifest, ids []viewsnapshot.PartID, compressed map[viewsnapshot.PartID][]byte) error {
	ctx, cancel := context.WithCancel(ctx)
	var renewals sync.WaitGroup
	defer renewals.Wait()
	defer cancel()
	renewals.Go(func() { b.renewParts(ctx, manifest) })
	for _, id := range ids {
		if err := b.endpoint.getAPI().UploadSnapshotPart(ctx, b.endpoint.storeID, id, compressed[id]); err != nil {
			return err
		}
	}
	return nil
}

// renewParts posts manifest every partRenewalInterval until ctx ends.
func (b *snapshotBuild) renewParts(ctx context.Context, manifest *viewsnapshot.Manifest) {
	for {
		select {
		case <-time.After(partRenewalInterval):
			// If renewals fail, the next round uploads the expired parts.
			_, _ = b.endpoint.getAPI().PublishSnapshot(ctx, b.endpoint.storeID, manifest)
		case <-ctx.Done():
			return
		}
	}
}
