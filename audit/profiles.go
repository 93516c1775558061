package main

import (
	"context"
	"math/rand/v2"
	"net"
	"time"

	"github.com/wistera/lineal/client"
)

// deviceProfile selects the paths of the SDK that a device exercises.
type deviceProfile string

const (
	profileDefault deviceProfile = ""
	// profileAtomic makes half of its commits atomic.
	profileAtomic deviceProfile = "atomic"
	// profileLagging downloads slowly and commits events with conflict keys, which upload during catch-up.
	profileLagging deviceProfile = "lagging"
	// profileResident stays online through a whole fault, so it opens second connections.
	profileResident deviceProfile = "resident"
	// profileKeyed has a delayed link and few whole-store events, so its queued events are published late or never.
	profileKeyed deviceProfile = "keyed"
	// profileSnapshot is like profileLagging, but takes snapshots and pushes during their download.
	profileSnapshot deviceProfile = "snapshot"
	// profileWholeStore names no conflict keys.
	profileWholeStore deviceProfile = "whole-store"
	// profileFiltered keeps changing its topics, at times to the whole store. profileLimited stays within limitedNames.
	profileFiltered deviceProfile = "filtered"
	profileLimited  deviceProfile = "limited"
)

const (
	minResidentDuration      = 8 * time.Second
	minLaggingBytesPerSecond = 16 << 10
	maxAtomicEventCount      = 6
	maxSmallPayloadSize      = 20 << 10
	bulkEventsPerConflict    = 1500
	keyedDrawsPerWholeStore  = 20
	maxKeyedReadDelay        = 40 * time.Millisecond
	drawsPerForbiddenEvent   = 10
	snapshotEventCount       = 200
)

func (p deviceProfile) isLagging() bool { return p == profileLagging || p == profileSnapshot }

var eventTypes = []string{typePlain, typePlain, typePlain, typeStamped, typeStamped, typeConditional, typeConditional, typeWidening, typeFailing}

// plannedCommit is one step of a device of either SDK.
type plannedCommit struct {
	Connection string // "offline", "online" or unchanged
	// Topics replaces the device's topics before the commit, if SetsTopics.
	SetsTopics bool
	Topics     *client.Topics
	IsAtomic   bool
	Events     []client.Event
	Delay      time.Duration // after the commit
}

func (d *deviceConfig) planCommit(random *rand.Rand) plannedCommit {
	commit := plannedCommit{Delay: drawDuration(random, 80*time.Millisecond)}
	switch random.IntN(40) {
	case 0:
		if d.Profile != profileResident {
			commit.Connection = "offline"
		}
	case 1, 2, 3, 4, 5:
		commit.Connection = "online"
	}
	if d.Profile.hasTopics() && random.IntN(commitsPerTopicChange) == 0 {
		commit.SetsTopics, commit.Topics = true, d.Profile.drawTopics(random)
	}
	commit.IsAtomic = d.Profile == profileAtomic && random.IntN(2) == 0 || (d.Profile.isLagging() || d.Profile.hasTopics() || d.Profile == profileKeyed) && random.IntN(10) == 0
	if commit.IsAtomic {
		commit.Events = d.generateAtomicEvents(random)
	} else {
		for range pickOne(random, []int{1, 1, 1, 1, 1, 1, 2, 12}) {
			commit.Events = append(commit.Events, d.generateProfileEvent(random, pickOne(random, eventTypes)))
		}
	}
	for index, event := range commit.Events {
		if event.Type == typeFailing && d.Credentials != nil && random.IntN(drawsPerForbiddenEvent) == 0 {
			commit.Events[index].Type = typeForbidden
		}
	}
	return commit
}

func (d *device) commitEvents(commit plannedCommit) ([]*client.Receipt, error) {
	switch commit.Connection {
	case "offline":
		d.store.GoOffline()
	case "online":
		d.store.GoOnline()
	}
	if commit.SetsTopics {
		if err := d.store.SetTopics(context.Background(), commit.Topics); err != nil {
			return nil, err
		}
	}
	d.writeView()
	attempt, commitEvents := record{Kind: kindAttempt}, d.store.CommitAll
	if commit.IsAtomic {
		attempt.Kind, commitEvents = kindAtomic, d.store.CommitAtomic
	}
	for _, event := range commit.Events {
		attempt.Events = append(attempt.Events, summarizeEvent(new(event.ToLogEvent())))
	}
	d.writeRecord(attempt)
	return commitEvents(commit.Events)
}

func generateSmallEvent(random *rand.Rand, eventType string) client.Event {
	for {
		if event := generateEvent(random, eventType); len(event.Data) <= maxSmallPayloadSize {
			return event
		}
	}
}

// generateBulkEvent mostly avoids the conflict keys of profileLagging.
func generateBulkEvent(random *rand.Rand, eventType string) client.Event {
	event := generateSmallEvent(random, eventType)
	if random.IntN(bulkEventsPerConflict) > 0 {
		event.ConflictKeys = []string{pickOne(random, conflictKeys[2:])}
	}
	return event
}

func (d *deviceConfig) generateProfileEvent(random *rand.Rand, eventType string) client.Event {
	if d.Profile == profileDefault {
		return generateEvent(random, eventType)
	}
	if d.Profile.hasTopics() {
		return d.Profile.generateFilteredEvent(random, eventType)
	}
	event := generateSmallEvent(random, eventType)
	if d.Profile == profileKeyed && random.IntN(keyedDrawsPerWholeStore) > 0 {
		for event.ConflictKeys == nil {
			event = generateSmallEvent(random, eventType)
		}
		if event.Type == typeWidening {
			event.Type = typeStamped
		}
	}
	if d.Profile == profileWholeStore {
		event.ConflictKeys = nil
	}
	if d.Profile.isLagging() {
		event.ConflictKeys = pickOne(random, [][]string{{}, conflictKeys[:1], conflictKeys[1:2], conflictKeys[:2]})
		if event.Type == typeWidening && random.IntN(100) > 0 { // an event in the whole store's scope waits for the catch-up
			event.Type = typeStamped
		}
	}
	return event
}

// generateAtomicEvents includes at most one event that a replay can withdraw. Its
// predecessors are outside its scope, so the log alone proves its drop.
func (d *deviceConfig) generateAtomicEvents(random *rand.Rand) []client.Event {
	events := make([]client.Event, 2+random.IntN(maxAtomicEventCount-1))
	for index := range events {
		events[index] = d.generateProfileEvent(random, pickOne(random, []string{typePlain, typeStamped, typeStamped, typeWidening}))
	}
	if random.IntN(3) > 0 {
		causeIndex := random.IntN(len(events))
		events[causeIndex].Type = pickOne(random, []string{typeConditional, typeConditional, typeConditional, typeFailing})
		for index := range causeIndex {
			events[index].Type, events[index].ConflictKeys = typeStamped, conflictKeys[:1]
			events[causeIndex].ConflictKeys = conflictKeys[1:2]
		}
	}
	for index := 0; index < len(events) && d.Profile.hasTopics(); index++ {
		events[index].Topics = deriveTopics(summarizeEvent(new(events[index].ToLogEvent())))
	}
	return events
}

func (d *device) writeStatusChanges() {
	var previous client.Status
	for status := range d.store.Changes(context.Background()) {
		if status.State != previous.State {
			d.writeRecord(record{Kind: kindStatus, Result: string(status.State), Text: status.URL})
		} else if status.State == client.StateLive && status.URL != previous.URL {
			d.writeRecord(record{Kind: kindStatus, Result: resultMoved, Text: status.URL})
		}
		if status.CallbackLag > 0 && previous.CallbackLag == 0 && previous.State != "" {
			d.writeRecord(record{Kind: kindStatus, Result: resultSkipped})
		}
		previous = status
	}
}

func (d *device) dialNode(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if err == nil && d.Profile.isLagging() && d.CommitDuration > 0 {
		connection = throttledConnection{Conn: connection, delayPerByte: time.Second / minLaggingBytesPerSecond >> (d.Seed % 7)}
	} else if err == nil && d.Profile == profileKeyed && d.CommitDuration > 0 {
		connection = throttledConnection{Conn: connection, delayPerRead: maxKeyedReadDelay >> (d.Seed % 4)}
	}
	return connection, err
}

type throttledConnection struct {
	net.Conn
	delayPerRead, delayPerByte time.Duration
}

func (c throttledConnection) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	time.Sleep(c.delayPerRead + time.Duration(size)*c.delayPerByte)
	return size, err
}
