package main

import (
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/wistera/lineal/client"
)

const (
	storeID                       = "crew"
	commitCount, commitEventCount = 3, 200
)

func getEventCount(view client.View) int {
	value, _ := view.Get("event_count")
	eventCount, _ := strconv.Atoi(string(value))
	return eventCount
}

func countEvent(transaction client.Transaction, _ *client.Event) error {
	transaction.Set("event_count", []byte(strconv.Itoa(getEventCount(transaction)+1)))
	return nil
}

func main() {
	startScenario(time.Minute)
	nodes, payloadSize := startCluster(1), 4500
	if isControl {
		payloadSize = 450
	}
	author := openDevice(nodes, &link{}, client.Options{StoreID: storeID, ClientID: "author"})
	for range commitCount {
		events := make([]client.Event, commitEventCount)
		for index := range events {
			events[index] = client.Event{Type: "photo", Data: newRandomPayload(payloadSize)}
		}
		_, err := author.CommitAtomic(events)
		requireNoError(err, "commit")
		waitUntilSynced(20*time.Second, author)
	}
	reader := openDevice(nodes, &link{roundTrip: 60 * time.Millisecond, downloadRate: 600_000}, client.Options{StoreID: storeID, ClientID: "reader", Reduce: countEvent})
	var eventCounts []int
	for eventCount := range client.Watch(context.Background(), reader, getEventCount) {
		if eventCounts = append(eventCounts, eventCount); eventCount == commitCount*commitEventCount {
			break
		}
	}
	isSplit := slices.ContainsFunc(eventCounts, func(eventCount int) bool { return eventCount%commitEventCount != 0 })
	reportResult(isSplit, "expected only views with a multiple of %d events; the views had %v", commitEventCount, eventCounts)
}
