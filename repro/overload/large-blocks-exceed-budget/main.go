package main

import (
	"fmt"
	"net"
	"runtime"
	"strings"
	"sync"
	"time"
)

const storeCount, maxReadDuration = 200, 5 * time.Second

func fillStore(server *node, storeID string, pushCount, eventCount, payloadSize int) {
	for pushIndex := range pushCount {
		request := pushRequest{ClientID: "writer"}
		for offset := range eventCount {
			id := fmt.Sprintf("a.%d", pushIndex*eventCount+offset)
			request.Events = append(request.Events, pushedEvent{ID: id, Type: "note", Data: newRandomPayload(payloadSize), ConflictKeys: []string{}})
		}
		if !waitUntil(30*time.Second, func() bool { return server.pushEvents(storeID, request, false).Status == 200 }) {
			failSetup("store %s has refused a push for 30 s", storeID)
		}
	}
}

func main() {
	startScenario(300 * time.Second)
	budgetMiB, payloadSize, streamCount := getSetting("BUDGET_MIB", 256), 1_000_000, getSetting("STREAM_COUNT", 1200)
	if isControl {
		payloadSize, streamCount = 10_000, 0
	}
	server := startCluster(1, "--memory-budget", fmt.Sprintf("%dMiB", budgetMiB))[0]
	var writers sync.WaitGroup
	for firstIndex := range 2 {
		writers.Go(func() {
			for index := firstIndex; index < storeCount; index += 2 {
				fillStore(server, fmt.Sprint("store-", index), 1, 3, payloadSize)
			}
		})
	}
	writers.Wait()
	fillStore(server, "probe", 4, 1, 1_000_000)
	logProgress("the pushes took the node to %d MiB", server.readMemoryMiB("VmHWM"))

	var streams []net.Conn
	for index := range streamCount {
		stream, err := net.Dial("tcp", strings.TrimPrefix(server.url, "http://"))
		requireNoError(err, "connect a stream")
		requireNoError(stream.(*net.TCPConn).SetReadBuffer(4096), "limit a stream's buffer")
		// The node may refuse the stream at any time.
		_, _ = fmt.Fprintf(stream, "GET /v1/stores/store-%d/stream?type=note HTTP/1.1\r\nHost: localhost\r\n\r\n", index%storeCount)
		streams = append(streams, stream)
	}
	var longestRead time.Duration
	for endTime := time.Now().Add(20 * time.Second); time.Now().Before(endTime); time.Sleep(time.Second) {
		startTime := time.Now()
		status, body := sendRequest("GET", server.url+"/v1/stores/probe/stream?until=head", nil)
		if status != 200 {
			failSetup("the probe got the status %d, so STREAM_COUNT=%d may exceed the limit on connections: %s", status, streamCount, body)
		}
		longestRead = max(longestRead, time.Since(startTime).Round(time.Millisecond))
		logProgress("the probe got the status %d and %d bytes after %v", status, len(body), time.Since(startTime))
	}
	runtime.KeepAlive(streams)
	peakMiB := server.readMemoryMiB("VmHWM")
	reportResult(peakMiB > budgetMiB || longestRead > maxReadDuration,
		"expected at most %d MiB and reads within %v; the peak resident size was %d MiB, and the longest read took %v", budgetMiB, maxReadDuration, peakMiB, longestRead)
}
