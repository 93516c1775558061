package main

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"
)

const (
	busyStoreCount, smallPushEventCount = 600, 20
	// The quiet store has quietEventCount events, and is starved once the mean busy store has committed starvationEventCount.
	quietEventCount, starvationEventCount = 1000, 2000
	payloadSize, retryAfter               = 200, time.Second
	minWaitingCount                       = 10
)

// createPayload returns a JSON string of payloadSize bytes with random digits.
func createPayload() []byte {
	data := make([]byte, payloadSize/2-1)
	_, _ = rand.Read(data)
	return fmt.Appendf(nil, `"%x"`, data)
}

// pushUntilCommitted repeats a push after each 503, and counts those in refusalCount.
func pushUntilCommitted(target *node, storeID string, pushIndex, eventCount int, refusalCount *atomic.Int64) {
	request := pushRequest{ClientID: "writer"}
	for offset := range eventCount {
		request.Events = append(request.Events, pushedEvent{ID: fmt.Sprint(pushIndex, "-", offset), Type: "note", Data: createPayload(), ConflictKeys: []string{}})
	}
	for {
		switch response := target.pushEvents(storeID, request, false); response.Status {
		case http.StatusOK:
			return
		case http.StatusServiceUnavailable:
			refusalCount.Add(1)
		case 0: // The node is being stopped.
		default:
			failSetup("push to %s: status %d, %s", storeID, response.Status, response.Error.Message)
		}
		time.Sleep(retryAfter)
	}
}

func main() {
	startScenario(110 * time.Second)
	target := startCluster(1, "--partition-count", "4")[0]
	var busyEventCount, busyRefusalCount, quietRefusalCount atomic.Int64
	for storeIndex := range busyStoreCount {
		go func() {
			for pushIndex := 0; ; pushIndex++ {
				pushUntilCommitted(target, fmt.Sprint("busy-", storeIndex), pushIndex, smallPushEventCount, &busyRefusalCount)
				busyEventCount.Add(smallPushEventCount)
			}
		}()
	}
	time.Sleep(5 * time.Second)
	if !waitUntil(20*time.Second, func() bool { return target.readMetric("lineal_admission_waiting_requests") >= minWaitingCount }) {
		failSetup("fewer than %d pushes wait for admission, so the node is not overloaded", minWaitingCount)
	}

	pushEventCount := quietEventCount
	if isControl {
		pushEventCount = smallPushEventCount
	}
	var isCommitted atomic.Bool
	startTime, startEventCount := time.Now(), busyEventCount.Load()
	go func() {
		for pushIndex := range quietEventCount / pushEventCount {
			pushUntilCommitted(target, "quiet", pushIndex, pushEventCount, &quietRefusalCount)
		}
		isCommitted.Store(true)
	}()
	getMeanBusyCount := func() int64 { return (busyEventCount.Load() - startEventCount) / busyStoreCount }
	waitUntil(2*time.Minute, func() bool { return isCommitted.Load() || getMeanBusyCount() >= starvationEventCount })
	reportResult(!isCommitted.Load(), "expected the quiet store's %d events to commit before each busy store has committed %d; after %.1f s and %d responses of 503 it has %d, and the mean busy store %d",
		quietEventCount, starvationEventCount, time.Since(startTime).Seconds(), quietRefusalCount.Load(), target.readHeadSeq("quiet"), getMeanBusyCount())
}
