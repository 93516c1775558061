package main

import (
	"fmt"
	"time"
)

const storeID, replayDuration, otherWriterInterval = "crew", 4 * time.Second, 3 * time.Second

func createPush(clientID, eventID string) pushRequest {
	return pushRequest{ClientID: clientID, Events: []pushedEvent{{ID: eventID, Type: "note", Data: []byte("1")}}}
}

// commitEvent follows the documented loop, with duration for each pull and replay. It returns the number of pushes.
func commitEvent(server *node, request pushRequest, duration, timeout time.Duration) (attemptCount int, isCommitted bool) {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); {
		request.BaseSeq = server.readHeadSeq(storeID)
		time.Sleep(duration)
		response := server.pushEvents(storeID, request, true)
		if attemptCount++; response.Status == 200 {
			return attemptCount, true
		}
		request.Turn = response.Error.Turn
	}
	return attemptCount, false
}

// writeOtherStores sends about 50 pushes of 1,000 small events per second, to 500 stores in rotation.
func writeOtherStores(server *node) {
	for index := 0; ; index++ {
		request := pushRequest{ClientID: "sensor"}
		for offset := range 1000 {
			request.Events = append(request.Events, pushedEvent{ID: fmt.Sprint("a.", 1000*index+offset), Type: "note", Data: []byte("1"), ConflictKeys: []string{}})
		}
		go server.pushEvents(fmt.Sprint("other-", index%500), request, false)
		time.Sleep(20 * time.Millisecond)
	}
}

func main() {
	startScenario(2 * time.Minute)
	server := startCluster(1, "--memory-budget", fmt.Sprintf("%dMiB", getSetting("BUDGET_MIB", 128)))[0]
	if !isControl {
		go writeOtherStores(server)
	}
	go func() {
		for index := 0; ; index++ {
			commitEvent(server, createPush("fast", fmt.Sprint("a.", index)), 0, time.Minute)
			time.Sleep(otherWriterInterval)
		}
	}()
	time.Sleep(3 * time.Second)
	startTime := time.Now()
	attemptCount, isCommitted := commitEvent(server, createPush("slow", "a.0"), replayDuration, time.Minute)
	reportResult(!isCommitted, "expected a commit within 60 s; committed=%v after %d pushes and %v, at head %d", isCommitted, attemptCount, time.Since(startTime), server.readHeadSeq(storeID))
}
