package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	writersPerStore = 3
	devicesPerStore = 2 // and as many clones
)

type options struct {
	seed                  uint64
	duration              time.Duration
	storeCount, nodeCount int
	binary, directory     string
	rollsBackAllDisks     bool
}

// run has three phases: load with faults, until loadContext ends; writers
// drain, until followContext ends; readers reach the final head.
type run struct {
	options
	cluster                    *cluster
	random                     *rand.Rand
	histories                  []*history
	devices                    []*deviceSupervisor
	loadContext, followContext context.Context
	writers                    errgroup.Group
	readers                    sync.WaitGroup
}

func runAudit(ctx context.Context, options options) (histories []*history, err error) {
	if options.nodeCount < 3 || options.storeCount < 1 {
		return nil, fmt.Errorf("nodes=%d, stores=%d: expected at least 3 nodes and 1 store", options.nodeCount, options.storeCount)
	}
	if options.binary == "" {
		if options.binary, err = buildBinary(options.directory); err != nil {
			return nil, err
		}
	}
	r := &run{options: options, random: rand.New(rand.NewPCG(options.seed, 0))}
	if r.cluster, err = startCluster(ctx, r.binary, filepath.Join(r.directory, "cluster"), r.nodeCount); err != nil {
		return nil, err
	}
	defer r.cluster.stop()
	err = r.runPhases(ctx)
	encoded, encodeErr := json.Marshal(r.histories)
	return r.histories, errors.Join(err, encodeErr, os.WriteFile(filepath.Join(r.directory, "histories.json"), encoded, 0o600))
}

func buildBinary(directory string) (string, error) {
	binary := filepath.Join(directory, "lineal")
	if output, err := exec.Command("go", "build", "-o", binary, "github.com/wistera/lineal/cmd/lineal").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build lineal: %w: %s", err, output)
	}
	return binary, nil
}

func (r *run) runPhases(parentContext context.Context) error {
	ctx, cancel := context.WithCancel(parentContext)
	var endLoad, endFollowing context.CancelFunc
	r.loadContext, endLoad = context.WithCancel(ctx)
	r.followContext, endFollowing = context.WithCancel(ctx)
	defer func() {
		cancel()
		_ = r.writers.Wait()
		r.readers.Wait()
	}()
	defer endLoad()
	defer endFollowing()
	for index := range r.storeCount {
		r.startStore(ctx, index)
	}
	var backupStart time.Time
	r.writers.Go(func() error {
		sleep(r.loadContext, r.duration/2)
		backupStart = time.Now()
		return runLineal(ctx, r.binary, r.cluster.urls, "backup", filepath.Join(r.directory, "backup"), "--retry-timeout=-1s")
	})

	scripts := faultScripts
	if r.nodeCount > 3 {
		scripts = slices.Concat(faultScripts, moveScripts, moveScripts)
	}
	if r.rollsBackAllDisks {
		scripts = []string{lossyFaultScript}
	}
	if err := injectFaults(ctx, r.cluster, r.forkRandom(), scripts, time.Now().Add(r.duration)); err != nil {
		return err
	}
	endLoad()
	log.Print("faults have ended")
	// A client that is still waiting then is reported by the checks.
	defer time.AfterFunc(recoveryTimeout, cancel).Stop()
	if err := errors.Join(r.writers.Wait(), r.drainDevices(ctx)); err != nil {
		return err
	}
	for _, history := range r.histories {
		history.Log = r.newActor(history, &observer{Name: "final"}).readLog(parentContext, r.cluster.urls, "")
	}
	endFollowing()
	r.readers.Wait()
	if err := r.drainDevices(ctx); err != nil {
		return err
	}
	return errors.Join(r.readReplicas(parentContext), r.readBackup(parentContext, backupStart))
}

func (r *run) forkRandom() *rand.Rand { return rand.New(rand.NewPCG(r.random.Uint64(), 0)) }

func (r *run) newActor(history *history, observer *observer) *actor {
	return &actor{observer: history.addObserver(observer), storeID: history.StoreID, urls: r.cluster.urls, random: r.forkRandom()}
}

func (r *run) startStore(ctx context.Context, storeIndex int) {
	h := &history{StoreID: fmt.Sprintf("audit/%d é %d", r.seed, storeIndex)}
	r.histories = append(r.histories, h)
	for index := range writersPerStore {
		writer := &httpWriter{pageReader: newPageReader(r.newActor(h, &observer{Name: fmt.Sprint("writer-", index)}))}
		r.writers.Go(func() error {
			writer.writeEvents(r.loadContext, ctx)
			return nil
		})
	}
	for index := range devicesPerStore {
		clientID := fmt.Sprintf("device-%d-%d", storeIndex, index)
		for _, name := range []string{clientID, clientID + "-clone"} {
			actor := &actor{storeID: h.StoreID, urls: r.cluster.urls, random: r.forkRandom()}
			r.devices = append(r.devices, &deviceSupervisor{actor: actor, history: h, clientID: clientID, directory: filepath.Join(r.directory, name)})
		}
		device, clone := r.devices[len(r.devices)-2], r.devices[len(r.devices)-1]
		r.writers.Go(func() error { return device.runWithFaults(r.loadContext, ctx, clone) })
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

// drainDevices runs each device until it has no pending event and has the final
// log, if that has been read.
func (r *run) drainDevices(ctx context.Context) error {
	var group errgroup.Group
	for _, device := range r.devices {
		group.Go(func() error { return device.runProcess(ctx, deviceConfig{FinalSeq: uint64(len(device.history.Log))}) })
	}
	return group.Wait()
}

// readBackup restores the backup into a new cluster. It counts as a read that
// began with the backup.
func (r *run) readBackup(ctx context.Context, backupStart time.Time) error {
	restored, err := startCluster(ctx, r.binary, filepath.Join(r.directory, "restored"), 1)
	if err != nil {
		return err
	}
	defer restored.stop()
	if err := runLineal(ctx, r.binary, restored.urls, "restore", filepath.Join(r.directory, "backup")); err != nil {
		return err
	}
	for _, history := range r.histories {
		observer := &observer{Name: "backup"}
		r.newActor(history, observer).readLog(ctx, restored.urls, "")
		for index := range observer.Records {
			observer.Records[index].Start = backupStart
		}
	}
	return nil
}
