package main

import (
	"cmp"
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
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	writersPerStore  = 3
	devicesPerStore  = 2 // and as many clones
	keyedDeviceCount = 4
	maxNodeCount     = 50            // that of lineal dev
	typeScriptPrefix = "typescript-" // of the client IDs of that SDK
	oldSDKPrefix     = "old-"
	maxBatchSize     = 3
	maxBulkBatchSize = 60
	uuidWriterName   = "uuid-writer"
)

type options struct {
	seed                     uint64
	duration                 time.Duration
	storeCount, nodeCount    int
	binary, directory        string
	scripts                  []string
	keepsDirectory           bool
	isSecure, hasArchive     bool
	hasEviction, hasRevivals bool
	nodeFlags                []string
	sdkDirectory             string
	probeTimeout             time.Duration
	// oldBinary, if set, creates the cluster. oldAuditBinary runs devices of the old SDK.
	oldBinary, oldAuditBinary string
}

// usesAction reports whether a script has a step with one of actions.
func (o options) usesAction(actions ...string) bool {
	for step := range strings.FieldsSeq(strings.Join(o.scripts, " ")) {
		if action, _, _ := strings.Cut(step, ":"); slices.Contains(actions, action) {
			return true
		}
	}
	return false
}

// run has three phases: load with faults, until loadContext ends; writers
// drain, until followContext ends; readers reach the final head.
type run struct {
	// snapshotWorkerError is valid once the readers have ended.
	snapshotWorkerError error

	options
	executable                   string
	cluster                      *cluster
	random                       *rand.Rand
	histories                    []*history
	bulkHistory, overloadHistory *history
	overload                     *overload
	archive                      *archiveState // nil without an archive
	stalenessWatch               *stalenessWatch
	devices                      []*deviceSupervisor
	probes                       []*availabilityProbe
	scriptCount                  int
	faultCounts                  map[string]int
	loadContext, followContext   context.Context
	// oldNodesContext ends with the last node of oldBinary. Nodes are upgraded first, so this build's clients wait for that.
	oldNodesContext context.Context
	endOldNodes     context.CancelFunc
	writers         errgroup.Group
	readers         sync.WaitGroup
}

func runAudit(ctx context.Context, options options) (histories []*history, err error) {
	if options.nodeCount < 3 || options.nodeCount > maxNodeCount || options.storeCount < 1 {
		return nil, fmt.Errorf("nodes=%d, stores=%d: expected 3 to %d nodes and at least 1 store", options.nodeCount, options.storeCount, maxNodeCount)
	}
	if options.isSecure && options.oldAuditBinary != "" {
		return nil, errors.New("the devices of -old-audit have no tokens, so they exclude -secure")
	}
	if options.sdkDirectory == "" {
		if options.sdkDirectory, err = findTypeScriptSDK(); err != nil {
			return nil, err
		}
	}
	if options.binary == "" {
		if options.binary, err = buildBinary(options.directory); err != nil {
			return nil, err
		}
	}
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	if options.hasEviction = options.hasEviction || options.usesAction(bucketLossy); options.hasEviction {
		options.hasArchive, options.nodeFlags = true, slices.Concat(evictionFlags, options.nodeFlags)
	}
	r := &run{options: options, executable: executable, random: rand.New(rand.NewPCG(options.seed, 0)), faultCounts: map[string]int{}}
	if options.hasArchive || options.hasRevivals || options.usesAction(bucketDown, bucketFlaky, "disaster") {
		if options.oldBinary != "" {
			return nil, errors.New("the nodes of -upgrade-from have no archive")
		}
		r.archive, options.nodeFlags = &archiveState{}, append([]string{"--archive", archiveURL}, options.nodeFlags...)
		if r.archive.bucket, err = startBucket(); err != nil {
			return nil, err
		}
		defer r.archive.bucket.Close()
	}
	if r.cluster, err = startCluster(ctx, cmp.Or(r.oldBinary, r.binary), filepath.Join(r.directory, "cluster"), r.nodeCount); err != nil {
		return nil, err
	}
	defer r.cluster.stop()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := r.cluster.configure(ctx, options); err != nil {
		return nil, err
	}
	if r.archive != nil {
		if err := r.waitForFirstUpload(ctx); err != nil {
			return nil, err
		}
	}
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
	if r.oldNodesContext, r.endOldNodes = context.WithCancel(ctx); r.oldBinary == "" {
		r.endOldNodes()
	}
	defer func() {
		cancel()
		_ = r.writers.Wait()
		r.readers.Wait()
		if r.overload != nil {
			r.overload.clients.Wait()
		}
		r.closeProbes()
	}()
	defer endLoad()
	defer endFollowing()
	for index := range r.storeCount {
		r.startStore(ctx, index)
	}
	var backupStart time.Time
	r.writers.Go(func() error {
		sleep(r.loadContext, r.duration/2)
		r.waitForUpgrade()
		backupStart = time.Now()
		return r.cluster.runLineal(ctx, r.binary, r.cluster.urls, "backup", filepath.Join(r.directory, "backup"), "--retry-timeout=-1s")
	})

	faultRandom := r.forkRandom()
	if err := r.startSpecializedClients(ctx); err != nil {
		return err
	}
	if err := r.injectFaults(ctx, faultRandom); err != nil {
		return err
	}
	endLoad()
	log.Printf("faults have ended after %d scripts: %v", r.scriptCount, r.faultCounts)
	// A client that is still waiting then is reported by the checks.
	defer time.AfterFunc(recoveryTimeout, cancel).Stop()
	r.probeTimeout = recoveryTimeout
	r.probeAvailability(ctx, r.cluster.urls)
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
	return errors.Join(r.snapshotWorkerError, r.readReplicas(parentContext), r.readBackup(parentContext, backupStart), r.readArchives(parentContext))
}

func (r *run) waitForUpgrade() { <-r.oldNodesContext.Done() }

func (r *run) hasOldNodes() bool { return r.oldBinary != "" && r.oldNodesContext.Err() == nil }

// startAfterUpgrade runs a reader that uses this build's SDKs or command line.
func (r *run) startAfterUpgrade(read func()) {
	r.readers.Go(func() {
		r.waitForUpgrade()
		read()
	})
}

func (r *run) forkRandom() *rand.Rand { return rand.New(rand.NewPCG(r.random.Uint64(), 0)) }

// drainDevices runs each device until it has no pending event and has the final
// log, if that has been read.
func (r *run) drainDevices(ctx context.Context) error {
	var group errgroup.Group
	for _, device := range r.devices {
		group.Go(func() error { return device.runProcess(ctx, 0, uint64(len(device.history.Log))) })
	}
	return group.Wait()
}
