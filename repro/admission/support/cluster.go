package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

const firstPort, portCount = 17000, 1000

var (
	checkout, temporaryDirectory = os.Args[1], os.Args[2]
	isControl                    = slices.Contains(os.Args[3:], "--control")
	scenarioStartTime            = time.Now()
	httpClient                   = &http.Client{Timeout: 150 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 512}}

	processMutex sync.Mutex
	startedNodes []*node
	usedPorts    = map[int]bool{}
)

// startScenario ends the process with status 2 after timeout or on a signal.
func startScenario(timeout time.Duration) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM)
	go func() {
		select {
		case received := <-signals:
			failSetup("received the signal %v", received)
		case <-time.After(timeout):
			failSetup("the scenario exceeded its timeout of %v", timeout)
		}
	}()
}

func logProgress(format string, arguments ...any) {
	fmt.Printf("%6.1f s  %s\n", time.Since(scenarioStartTime).Seconds(), fmt.Sprintf(format, arguments...))
}

func exitScenario(status int, line string) {
	processMutex.Lock()
	for _, started := range startedNodes {
		_ = started.command.Process.Kill()
		<-started.exited
	}
	fmt.Println(line)
	os.Exit(status)
}

func failSetup(format string, arguments ...any) {
	exitScenario(2, "SETUP FAILED: "+fmt.Sprintf(format, arguments...))
}

// reportResult prints the last line and exits with status 1 if isBroken, else 0.
func reportResult(isBroken bool, format string, arguments ...any) {
	if isBroken {
		exitScenario(1, "BROKEN: "+fmt.Sprintf(format, arguments...))
	}
	exitScenario(0, "HELD: "+fmt.Sprintf(format, arguments...))
}

func requireNoError(err error, operation string) {
	if err != nil {
		failSetup("%s: %v", operation, err)
	}
}

// getSetting returns the integer in the environment variable name, or defaultValue.
func getSetting(name string, defaultValue int) int {
	if value, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return value
	}
	return defaultValue
}

func waitUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if condition() {
			return true
		}
	}
	return false
}

func findFreeAddress() string {
	for range 200 {
		port := firstPort + rand.IntN(portCount)
		address := fmt.Sprintf("127.0.0.1:%d", port)
		if usedPorts[port] {
			continue
		}
		if listener, err := net.Listen("tcp", address); err == nil {
			listener.Close()
			usedPorts[port] = true
			return address
		}
	}
	failSetup("no free port from %d to %d", firstPort, firstPort+portCount-1)
	return ""
}

// node is one process of `lineal serve`.
type node struct {
	url, logPath string
	arguments    []string
	command      *exec.Cmd
	exited       chan struct{}
}

// startCluster starts nodeCount nodes with two cores each, and waits until all are ready.
func startCluster(nodeCount int, flags ...string) (nodes []*node) {
	var peers []string
	for index := range nodeCount {
		peers = append(peers, fmt.Sprintf("%d=%s", index+1, findFreeAddress()))
	}
	for index := range nodeCount {
		address, directory := findFreeAddress(), filepath.Join(temporaryDirectory, fmt.Sprintf("node-%d", index+1))
		added := &node{url: "http://" + address, logPath: directory + ".log", arguments: append([]string{
			"serve", "--data-dir", directory, "--listen", address, "--node-id", strconv.Itoa(index + 1), "--peers", strings.Join(peers, ","),
		}, flags...)}
		added.startProcess()
		nodes = append(nodes, added)
	}
	requireNoError(exec.Command(filepath.Join(checkout, "bin", "lineal"), "init", "--url", nodes[0].url).Run(), "run lineal init")
	for _, started := range nodes {
		if !waitUntil(40*time.Second, func() bool { status, _ := sendRequest("GET", started.url+"/readyz", nil); return status == 200 }) {
			failSetup("%s is not ready after 40 s: %s", started.url, started.readLogTail())
		}
	}
	return nodes
}

func (n *node) startProcess() {
	logFile, err := os.OpenFile(n.logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	requireNoError(err, "open the node's log")
	defer logFile.Close()
	command, exited := exec.Command(filepath.Join(checkout, "bin", "lineal"), n.arguments...), make(chan struct{})
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), "GOMAXPROCS=2"), logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	requireNoError(command.Start(), "start a node")
	go func() { _ = command.Wait(); close(exited) }()
	processMutex.Lock()
	defer processMutex.Unlock()
	if n.command, n.exited = command, exited; !slices.Contains(startedNodes, n) {
		startedNodes = append(startedNodes, n)
	}
}

func (n *node) sendSignal(sent syscall.Signal) { _ = n.command.Process.Signal(sent) }

func (n *node) hasExited() bool {
	select {
	case <-n.exited:
		return true
	default:
		return false
	}
}

func (n *node) readLogTail() string {
	text, _ := os.ReadFile(n.logPath)
	return string(text[max(len(text)-2000, 0):])
}

// readMetric returns the sum of the samples whose line starts with prefix.
func (n *node) readMetric(prefix string) (sum float64) {
	_, body := sendRequest("GET", n.url+"/metrics", nil)
	for line := range strings.SplitSeq(string(body), "\n") {
		if strings.HasPrefix(line, prefix) {
			value, _ := strconv.ParseFloat(line[strings.LastIndexByte(line, ' ')+1:], 64)
			sum += value
		}
	}
	return sum
}

// readMemoryMiB returns a field of /proc/PID/status, such as VmRSS.
func (n *node) readMemoryMiB(field string) int {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.command.Process.Pid))
	_, rest, _ := strings.Cut(string(text), field+":")
	sizeKiB := 0
	_, _ = fmt.Sscan(rest, &sizeKiB)
	return sizeKiB >> 10
}

func listURLs(nodes []*node) (urls []string) {
	for _, listed := range nodes {
		urls = append(urls, listed.url)
	}
	return urls
}

// sendRequest returns the status 0 after a transport error.
func sendRequest(method, url string, body []byte) (status int, responseBody []byte) {
	request, _ := http.NewRequest(method, url, bytes.NewReader(body))
	response, err := httpClient.Do(request)
	if err != nil {
		return 0, []byte(err.Error())
	}
	defer response.Body.Close()
	if responseBody, err = io.ReadAll(response.Body); err != nil {
		return 0, []byte(err.Error())
	}
	return response.StatusCode, responseBody
}

type pushedEvent struct {
	ID           string          `json:"id"`
	Type         string          `json:"type"`
	Data         json.RawMessage `json:"data"`
	ConflictKeys []string        `json:"conflict_keys"`
}

type pushRequest struct {
	ClientID string        `json:"client_id"`
	BaseSeq  uint64        `json:"base_seq"`
	Turn     string        `json:"turn,omitempty"`
	Events   []pushedEvent `json:"events"`
}

type pushResponse struct {
	Status  int
	Results []struct {
		ID  string
		Seq uint64
	}
	Error struct {
		Code, Message, Turn string
		HeadSeq             uint64 `json:"head_seq"`
	}
}

func (n *node) pushEvents(storeID string, request pushRequest, waitsForTurn bool) (response pushResponse) {
	url := n.url + "/v1/stores/" + storeID + "/events"
	if waitsForTurn {
		url += "?wait_for_turn=true"
	}
	body, _ := json.Marshal(request)
	status, responseBody := sendRequest("POST", url, body)
	_ = json.Unmarshal(responseBody, &response)
	response.Status = status
	return response
}

// readHeadSeq returns 0 if the request fails.
func (n *node) readHeadSeq(storeID string) uint64 {
	var head struct {
		HeadSeq uint64 `json:"head_seq"`
	}
	_, body := sendRequest("GET", n.url+"/v1/stores/"+storeID+"/head", nil)
	_ = json.Unmarshal(body, &head)
	return head.HeadSeq
}
