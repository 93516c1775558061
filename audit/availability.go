package main

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/wistera/lineal/client"
)

const (
	// idleStoreCount stores are written only by probes, so that faults also meet idle partitions.
	idleStoreCount = 32
	// exclusionDelay is the documented silence after which a node is excluded.
	exclusionDelay = 3 * time.Second
)

// availabilityProbe writes to one store on demand, over HTTP and through a device
// that was connected before the fault and must find a working node by itself.
type availabilityProbe struct {
	writer *httpWriter
	device *actor
	store  *client.Store
	// pendingBatch has timed out. The next probe repeats it, because every batch must commit.
	pendingBatch []client.Event
}

func (r *run) openProbes() error {
	for index := range idleStoreCount {
		r.addHistory(fmt.Sprint("idle ", index))
	}
	for index, h := range r.histories {
		writer, device := r.newWriter(h, "probe-writer"), r.newActor(h, &observer{Name: "probe-device"})
		writer.usesUUIDs = index%2 == 0
		store, err := client.Open(client.Options{
			StoreID: h.StoreID, ClientID: device.Name, Storage: client.InMemory(), Server: buildServer(r.cluster.urls), Reduce: reduceEvent,
			StartOffline: r.hasOldNodes(),
		})
		if err != nil {
			return err
		}
		if r.hasOldNodes() {
			context.AfterFunc(r.oldNodesContext, store.GoOnline)
		}
		r.probes = append(r.probes, &availabilityProbe{writer: writer, device: device, store: store})
	}
	return nil
}

func (r *run) closeProbes() {
	for _, probe := range r.probes {
		_ = probe.store.Close() // its storage is in memory
	}
}

// prepareProbes makes the HTTP writers read the events since their last probe, as the devices
// have. That backlog grows with the run, and a delayed link alone can need r.probeTimeout for its pages.
// The next probe also reads full pages.
func (r *run) prepareProbes(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	var group sync.WaitGroup
	for _, probe := range r.probes {
		probe.writer.urls, probe.writer.usesFullPages = r.cluster.urls, true
		group.Go(func() { probe.writer.readToHead(ctx, "") })
	}
	group.Wait()
	return ctx.Err()
}

// probeAvailability records whether every store accepts writes within r.probeTimeout.
func (r *run) probeAvailability(ctx context.Context, urls []string) {
	ctx, cancel := context.WithTimeout(ctx, r.probeTimeout)
	defer cancel()
	var group sync.WaitGroup
	for _, probe := range r.probes {
		group.Go(func() { probe.pushBatch(ctx, urls) })
		if !r.hasOldNodes() {
			group.Go(func() { probe.commitEvent(ctx) })
		}
	}
	group.Wait()
}

func (p *availabilityProbe) pushBatch(ctx context.Context, urls []string) {
	result := record{Kind: kindProbe, Start: time.Now(), Result: resultUnknown, Text: fmt.Sprint("urls=", urls)}
	if p.pendingBatch == nil {
		p.pendingBatch = p.writer.generateBatch()
	}
	if p.writer.urls = urls; p.writer.commitBatch(ctx, p.pendingBatch) {
		result.Result, p.pendingBatch = resultAccepted, nil
	}
	p.writer.usesFullPages = false
	p.writer.addRecord(result)
}

func (p *availabilityProbe) commitEvent(ctx context.Context) {
	start, event := time.Now(), generateEvent(p.device.random, typePlain)
	receipt, err := p.store.Commit(event)
	if err != nil {
		p.device.addFailure("commit: %v", err)
		return
	}
	event.ClientID, event.ID = p.device.Name, receipt.ID
	result, logged := resultUnknown, event.ToLogEvent()
	if outcome, err := receipt.Wait(ctx); err == nil && outcome.Kind == client.Confirmed {
		result, logged.Seq = resultAccepted, outcome.Event.Seq
	}
	p.device.addRecord(record{Kind: kindPush, Start: start, Result: result, Events: []eventSummary{summarizeEvent(&logged)}})
	p.device.addRecord(record{Kind: kindProbe, Start: start, Result: result, Text: fmt.Sprintf("status=%+v", p.store.Status())})
}

// waitForExclusion follows the manual: lineal status says so while groups count on a silent node.
func (c *cluster) waitForExclusion(ctx context.Context, binary string, urls []string) error {
	sleep(ctx, exclusionDelay)
	return waitUntil(ctx, func() error {
		// The exit status is ignored, because a missing node is a problem in any case.
		output, _ := c.buildCommand(ctx, binary, urls, "status").CombinedOutput()
		if _, problems, hasProblems := strings.Cut(string(output), "PROBLEMS"); !hasProblems || strings.Contains(problems, "still count") {
			return fmt.Errorf("lineal status: %s", output)
		}
		return nil
	})
}
