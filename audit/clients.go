package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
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
	return &httpWriter{pageReader: newPageReader(r.newActor(h, &observer{Name: name})), maxBatchSize: maxBatchSize, generateEvent: generateEvent, onRefusal: func() {}}
}

func (r *run) startWriter(ctx context.Context, writer *httpWriter) {
	r.writers.Go(func() error {
		writer.writeEvents(r.loadContext, ctx)
		return nil
	})
}

// buildDeviceConfig gives tokens of clientID the rights of a device.
func (r *run) buildDeviceConfig(h *history, clientID string, profile deviceProfile) deviceConfig {
	config := deviceConfig{StoreID: h.StoreID, ClientID: clientID, URLs: r.cluster.urls, Profile: profile, SDKDirectory: r.sdkDirectory}
	if r.isSecure {
		config.Credentials, config.Rights, config.TokenLifetime = new(getCredentials()), buildDeviceRights(h.StoreID, clientID), deviceTokenLifetime
		config.Credentials.CertificatePath = r.cluster.certificatePath
		if profile == profileLimited {
			config.Rights = buildLimitedRights(h.StoreID, clientID)
		}
	}
	return config
}

func (r *run) getGoCommand() []string {
	if r.usesAction("overload") {
		// On few cores, dozens of devices with the race detector would leave the nodes too little time to work off an overload.
		return []string{"nice", "-n", "7", r.executable}
	}
	return []string{r.executable}
}

func (r *run) getOldCommand() []string { return []string{r.oldAuditBinary} }

func (r *run) startTypeScriptDevice(ctx context.Context, h *history, name string, profile deviceProfile) {
	r.startDevice(ctx, h, typeScriptPrefix+name, profile, func() []string { return typeScriptCommand })
}

func (r *run) startDevice(ctx context.Context, h *history, clientID string, profile deviceProfile, getCommand func() []string) {
	for _, name := range []string{clientID, clientID + "-clone"} {
		r.devices = append(r.devices, &deviceSupervisor{
			actor: &actor{random: r.forkRandom()}, history: h, directory: filepath.Join(r.directory, name),
			config: r.buildDeviceConfig(h, clientID, profile), getCommand: getCommand,
		})
	}
	device, clone := r.devices[len(r.devices)-2], r.devices[len(r.devices)-1]
	r.writers.Go(func() error {
		if !strings.HasPrefix(clientID, oldSDKPrefix) {
			r.waitForUpgrade()
		}
		return device.runWithFaults(r.loadContext, ctx, clone)
	})
}

// startSpecializedClients adds a client for each particular code path to the stores of startStore.
func (r *run) startSpecializedClients(ctx context.Context) error {
	migrationTime := time.Now().Add(r.duration / 2)
	for storeIndex, h := range r.histories {
		writer := r.newWriter(h, uuidWriterName)
		writer.usesUUIDs = true
		r.startWriter(ctx, writer)
		for _, profile := range []deviceProfile{profileAtomic, profileResident} {
			r.startDevice(ctx, h, fmt.Sprintf("%s-%d", profile, storeIndex), profile, r.getGoCommand)
		}
		r.startTypeScriptDevice(ctx, h, fmt.Sprint(storeIndex), []deviceProfile{profileAtomic, profileResident, profileDefault}[storeIndex%3])
		if r.oldAuditBinary == "" {
			continue
		}
		r.startDevice(ctx, h, fmt.Sprint(oldSDKPrefix, storeIndex), profileDefault, r.getOldCommand)
		r.startDevice(ctx, h, fmt.Sprint(oldSDKPrefix+"migrated-", storeIndex), profileDefault, func() []string {
			if time.Now().Before(migrationTime) || r.hasOldNodes() {
				return r.getOldCommand()
			}
			return r.getGoCommand()
		})
	}
	keyed := r.addHistory(string(profileKeyed))
	for index := range keyedDeviceCount {
		r.startDevice(ctx, keyed, fmt.Sprintf("%s-%d", profileKeyed, index), profileKeyed, r.getGoCommand)
	}
	if r.oldAuditBinary != "" {
		r.startDevice(ctx, keyed, oldSDKPrefix+"keyed", profileKeyed, r.getOldCommand)
	}
	r.startTypeScriptDevice(ctx, keyed, string(profileKeyed), profileKeyed)
	wholeStore := r.addHistory(string(profileWholeStore))
	r.startDevice(ctx, wholeStore, string(profileWholeStore), profileWholeStore, r.getGoCommand)
	r.startTypeScriptDevice(ctx, wholeStore, string(profileWholeStore), profileWholeStore)
	if r.usesAction("overload") {
		r.overloadHistory = r.addHistory("overload")
	}
	if err := errors.Join(r.startBulkStore(ctx), r.openProbes()); err != nil {
		return err
	}
	if r.hasEviction {
		r.startEvictedStore(ctx)
	}
	// An import needs an empty store, so this one has no probe.
	importer := r.newWriter(r.addHistory("import"), "importer")
	r.writers.Go(func() error {
		r.waitForUpgrade()
		return importer.importWithKills(r.loadContext, ctx, r.cluster, r.binary, filepath.Join(r.directory, "import.jsonl"))
	})
	if r.oldBinary == "" {
		r.startTopicStore(ctx)
	}
	r.startClusterReaders(ctx)
	if r.hasRevivals {
		r.startRevivals(ctx)
	}
	return nil
}

// startClusterReaders adds the clients that a run has once, after all stores.
func (r *run) startClusterReaders(ctx context.Context) {
	list, feed := r.newStoreReader("list"), r.newStoreReader("feed")
	r.readers.Go(func() { list.listStores(r.followContext) })
	r.readers.Go(func() { feed.followFeed(r.followContext, ctx, r.histories) })
	exporter := r.newFleetExporter()
	r.startAfterUpgrade(func() { exporter.exportWithRestarts(r.followContext, ctx, r.histories) })
	batches := r.newBatchReader()
	r.startAfterUpgrade(func() { batches.readBatches(r.followContext, r.histories) })
	h := r.histories[0]
	timeReader := r.newActor(h, &observer{Name: "since"})
	r.startAfterUpgrade(func() { timeReader.readSinceTimes(r.followContext) })
	reader := r.newActor(h, &observer{Name: typeScriptPrefix + "reader", IsComplete: true})
	r.startAfterUpgrade(func() {
		reader.followWithTypeScript(r.followContext, ctx, r.buildDeviceConfig(h, reader.Name, profileDefault))
	})
	deleter := r.newActor(h, &observer{Name: "deleter"})
	r.readers.Go(func() { deleter.deleteStore(r.followContext, r.duration/2, r.archive) })
	if r.isSecure {
		writer := r.newActor(h, &observer{Name: unauthorizedName})
		r.readers.Go(func() { writer.pushWithoutRights(r.loadContext) })
	}
}

// startBulkStore writes many UUIDs, and so a backlog that seldom conflicts with the store's lagging devices.
func (r *run) startBulkStore(ctx context.Context) error {
	h := r.addHistory("bulk")
	r.bulkHistory = h
	writer := r.newWriter(h, uuidWriterName)
	writer.usesUUIDs, writer.maxBatchSize, writer.generateEvent = true, maxBulkBatchSize, generateBulkEvent
	r.startWriter(ctx, writer)
	for _, profile := range []deviceProfile{profileLagging, profileSnapshot} {
		r.startDevice(ctx, h, string(profile), profile, r.getGoCommand)
	}
	publisher, err := client.NewCluster(buildServer(r.cluster.urls))
	if err != nil {
		return err
	}
	r.startAfterUpgrade(func() {
		defer publisher.Close()
		// Faults fail publications, but must not end the worker.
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
		r.startDevice(ctx, h, fmt.Sprintf("device-%d-%d", storeIndex, index), profileDefault, r.getGoCommand)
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
	r.startAfterUpgrade(func() { reader.followWithSDK(r.followContext, ctx) })
	device := r.newActor(h, &observer{Name: "synced-device"})
	r.startAfterUpgrade(func() { device.recordSyncs(r.followContext) })
	exporter := r.newActor(h, &observer{Name: "export", IsComplete: true})
	r.startAfterUpgrade(func() {
		exporter.exportWithKills(r.followContext, ctx, r.cluster, r.binary, filepath.Join(r.directory, fmt.Sprintf("export-%d.jsonl", storeIndex)))
	})
}
