package main

import (
	"slices"
	"time"

	"github.com/wistera/lineal/internal/protocol/tentative"
)

// The costs of the harness's lean devices, from a profile of a depot with a backlog.
const (
	deliveryCost, messageCost    = 900 * time.Nanosecond, 20 * time.Microsecond
	foreignStepCost, ownStepCost = 300 * time.Nanosecond, 3 * time.Microsecond
)

// generator runs the devices in turn on options.GeneratorCores. Each replay then delays all devices.
type generator struct {
	runnable []*device
	running  *device
}

// generatorState is a device's part of the generator.
type generatorState struct {
	isRunnable bool
	// inputCost is the work for the input that has arrived since the device last ran.
	inputCost time.Duration
	// steps are the queued events that its latest replay has applied.
	steps []tentative.Entry
}

// awaitGenerator reports whether d must wait for its turn, in which flush runs again.
func (d *device) awaitGenerator() bool {
	m, g := d.model, &d.model.generator
	if m.options.GeneratorCores == 0 || g.running == d {
		return false
	}
	if !d.isRunnable {
		if d.isRunnable, g.runnable = true, append(g.runnable, d); len(g.runnable) == 1 {
			m.schedule(m.now, m.runNextDevice)
		}
	}
	return true
}

func (m *model) runNextDevice() {
	g := &m.generator
	d := g.runnable[0]
	g.running = d
	d.flush()
	d.spendGeneratorTime(d.inputCost)
	g.running, d.inputCost = nil, 0
	m.schedule(d.busyTime, func() {
		d.isRunnable, g.runnable = false, g.runnable[1:]
		if len(g.runnable) > 0 {
			m.runNextDevice()
		}
	})
}

func (d *device) spendGeneratorTime(cost time.Duration) {
	d.busyTime = max(d.busyTime, d.model.now) + time.Duration(float64(cost)/d.model.options.GeneratorCores)
}

// spendReplayTime charges for the steps from the first difference to the previous replay, as in syncstate.
func (d *device) spendReplayTime(isPush bool) {
	isOwn := func(queued tentative.Entry) bool { return queued.ClientID == d.clientID }
	queue, keptCount, ownCount := d.snapshot.queue, 0, d.sentCount
	if len(queue) > 0 {
		startIndex := slices.IndexFunc(d.steps, func(step tentative.Entry) bool { return step.Ref == queue[0].Ref })
		for ; startIndex >= 0 && keptCount < min(len(queue), len(d.steps)-startIndex) && d.steps[startIndex+keptCount].Ref == queue[keptCount].Ref; keptCount++ {
			if isOwn(queue[keptCount]) {
				ownCount--
			}
		}
	}
	endIndex := keptCount
	for remainingCount := ownCount; endIndex < len(queue) && (isPush || remainingCount > 0); endIndex++ {
		if isOwn(queue[endIndex]) {
			remainingCount--
		}
	}
	d.steps = queue[:endIndex]
	d.spendGeneratorTime(messageCost + time.Duration(endIndex-keptCount)*foreignStepCost + time.Duration(max(ownCount, 0))*ownStepCost)
}
