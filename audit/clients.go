package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/wistera/lineal/client"
)

func (r *run) newActor(history *history, observer *observer) *actor {
	return &actor{observer: history.addObserver(observer), storeID: history.StoreID, urls: r.cluster.urls, random: r.forkRandom()}
}

func (r *run) addHistory(name string) *history {
	h := &history{StoreID: fmt.Sprintf("audit/%d é %s", r.seed, name)}
	r.histories = append(r.histories, h)
	return h
}

func (r *run) newWriter(h *history, name string) *httpWriter {
	return &httpWriter{pageReader: newPageReader(r.newActor(h, &observer{Name: name})), maxBatchSize: maxBatchSize, generateEvent: generateEvent}
}

func (r *run) startWriter(ctx context.Context, writer *httpWriter) {
	r.writers.Go(func() error {
		writer.writeEvents(r.loadContext, ctx)
		return nil
	})
}

func (r *run) startDevice(ctx context.Context, h *history, clientID string, profile deviceProfile, getExecutable func() (string, error)) {
	for _, name := range []string{clientID, clientID + "-clone"} {
		r.devices = append(r.devices, &deviceSupervisor{
			actor:   &actor{storeID: h.StoreID, urls: r.cluster.urls, random: r.forkRandom()},
			history: h, clientID: clientID, directory: filepath.Join(r.directory, name), profile: profile, getExecutable: getExecutable,
		})
	}
	device, clone := r.devices[len(r.devices)-2], r.devices[len(r.devices)-1]
	r.writers.Go(func() error { return device.runWithFaults(r.loadContext, ctx, clone) })
}

// startSpecializedClients adds a client for each particular code path to the stores of startStore.
func (r *run) startSpecializedClients(ctx context.Context) error {
	migrationTime := time.Now().Add(r.duration / 2)
	for storeIndex, h := range r.histories {
		writer := r.newWriter(h, uuidWriterName)
		writer.usesUUIDs = true
		r.startWriter(ctx, writer)
		for _, profile := range []deviceProfile{profileAtomic, profileResident} {
			r.startDevice(ctx, h, fmt.Sprintf("%s-%d", profile, storeIndex), profile, os.Executable)
		}
		if r.oldAuditBinary == "" {
			continue
		}
		r.startDevice(ctx, h, fmt.Sprint("old-", storeIndex), profileDefault, func() (string, error) { return r.oldAuditBinary, nil })
		r.startDevice(ctx, h, fmt.Sprint("migrated-", storeIndex), profileDefault, func() (string, error) {
			if time.Now().Before(migrationTime) {
				return r.oldAuditBinary, nil
			}
			return os.Executable()
		})
	}
	keyed := r.addHistory(string(profileKeyed))
	for index := range keyedDeviceCount {
		r.startDevice(ctx, keyed, fmt.Sprintf("%s-%d", profileKeyed, index), profileKeyed, os.Executable)
	}
	if r.oldAuditBinary != "" {
		r.startDevice(ctx, keyed, "old-keyed", profileKeyed, func() (string, error) { return r.oldAuditBinary, nil })
	}
	return errors.Join(r.startBulkStore(ctx), r.openProbes())
}

// startBulkStore writes many UUIDs, and so a backlog that seldom conflicts with the store's lagging devices.
func (r *run) startBulkStore(ctx context.Context) error {
	h := r.addHistory("bulk")
	writer := r.newWriter(h, uuidWriterName)
	writer.usesUUIDs, writer.maxBatchSize, writer.generateEvent = true, maxBulkBatchSize, generateBulkEvent
	r.startWriter(ctx, writer)
	for _, profile := range []deviceProfile{profileLagging, profileSnapshot} {
		r.startDevice(ctx, h, string(profile), profile, os.Executable)
	}
	publisher, err := client.NewCluster(client.Server{URLs: r.cluster.urls})
	if err != nil {
		return err
	}
	r.readers.Go(func() {
		defer publisher.Close()
		// Faults and old nodes fail publications, but must not end the worker.
		options := client.SnapshotWorkerOptions{Prefix: h.StoreID, Reduce: reduceEvent, MinEventCount: snapshotEventCount, OnError: func(string, error) {}}
		if err := publisher.RunSnapshotWorker(r.followContext, options); r.followContext.Err() == nil {
			r.snapshotWorkerError = fmt.Errorf("the snapshot worker has ended: %w", err)
		}
	})
	return nil
}

func (r *run) startStore(ctx context.Context, storeIndex int) {
	h := r.addHistory(fmt.Sprint(storeIndex))
	for index := range writersPerStore {
		r.startWriter(ctx, r.newWriter(h, fmt.Sprint("writer-", index)))
	}
	for index := range devicesPerStore {
		r.startDevice(ctx, h, fmt.Sprintf("device-%d-%d", storeIndex, index), profileDefault, os.Executable)
	}
	for index, nodeURL := range r.cluster.urls {
		probe := r.newActor(h, &observer{Name: fmt.Sprint("probe-", index)})
		probe.urls = []string{nodeURL}
		r.readers.Go(func() { probe.probeNewestEvent(r.followContext) })
	}
	for _, key := range []string{"", conflictKeys[0]} {
		follower := r.newActor(h, &observer{Name: "sse " + key, ScopeKey: key, IsComplete: true})
		r.readers.Go(func() {
			follower.followServerSentEvents(r.followContext, ctx, func() uint64 { return uint64(len(h.Log)) })
		})
	}
	poller := newPageReader(r.newActor(h, &observer{Name: "long-poll", IsComplete: true}))
	r.readers.Go(func() {
		for poller.readToHead(r.followContext, "&wait_ms=500") {
		}
		poller.readToHead(ctx, "")
	})
	reader := r.newActor(h, &observer{Name: "sdk-reader", IsComplete: true})
	r.readers.Go(func() { reader.followWithSDK(r.followContext, ctx) })
	exporter := r.newActor(h, &observer{Name: "export", IsComplete: true})
	r.readers.Go(func() {
		exporter.exportWithKills(r.followContext, ctx, r.binary, filepath.Join(r.directory, fmt.Sprintf("export-%d.jsonl", storeIndex)))
	})
}
