package main

import (
	"fmt"
	"os/exec"
	"strconv"
	"syscall"
	"time"
)

const maxReadDuration = time.Second

func fillStore(server *node, storeID string, eventCount int) {
	request := pushRequest{ClientID: "writer"}
	for index := range eventCount {
		request.Events = append(request.Events, pushedEvent{ID: fmt.Sprint("a.", index), Type: "note", Data: newRandomPayload(1000), ConflictKeys: []string{}})
	}
	if !waitUntil(30*time.Second, func() bool { return server.pushEvents(storeID, request, false).Status == 200 }) {
		failSetup("store %s has refused a push for 30 s", storeID)
	}
}

func main() {
	startScenario(3 * time.Minute)
	server, slowStoreCount := startCluster(1, "--memory-budget", fmt.Sprintf("%dMiB", getSetting("BUDGET_MIB", 128)))[0], getSetting("SLOW_STORE_COUNT", 4)
	for index := range slowStoreCount + 30 {
		fillStore(server, fmt.Sprint("old-", index), 1000)
	}
	time.Sleep(10 * time.Second)
	fillStore(server, "recent", 1)
	for index := range slowStoreCount {
		// The head is then in memory, and only the log is on disk.
		go sendRequest("GET", fmt.Sprintf("%s/v1/stores/old-%d/stream?after=1000", server.url, index), nil)
	}
	time.Sleep(time.Second)
	tracer := exec.Command("strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=pread64", "-e", "inject=pread64:delay_enter=8s", "-p", strconv.Itoa(server.command.Process.Pid))
	tracer.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	requireNoError(tracer.Start(), "start strace")
	time.Sleep(time.Second)
	for index := range slowStoreCount {
		if !isControl {
			go sendRequest("GET", fmt.Sprintf("%s/v1/stores/old-%d/events", server.url, index), nil)
		}
	}
	time.Sleep(2 * time.Second)
	logProgress("log_reads holds %.0f bytes, and %.0f reads wait", server.readMetric(`lineal_memory_reserved_bytes{use="log_reads"}`), server.readMetric(`lineal_memory_waiting_reservations{use="log_reads"}`))
	startTime := time.Now()
	status, _ := sendRequest("GET", server.url+"/v1/stores/recent/events", nil)
	duration := time.Since(startTime)
	_ = tracer.Process.Kill()
	reportResult(status != 200 || duration > maxReadDuration, "expected a page of another store within %v; it had the status %d after %v", maxReadDuration, status, duration)
}
