package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"github.com/wistera/lineal/internal/base/filelock"
)

const (
	// Node i listens on PORT+i for clients and on PORT+maxDevNodeCount+i for peers.
	maxDevNodeCount = 50
	devStartTimeout = 2 * time.Minute
	devStopTimeout  = 10 * time.Second
	// devWaitReportInterval is the time between two messages about a node that is not ready.
	devWaitReportInterval = 5 * time.Second
	devPollInterval       = 20 * time.Millisecond
)

var uninheritedFlagPattern = regexp.MustCompile(`^(data-dir|listen|advertise-url|node-id|cluster-id|failure-domain|join|peers|(peer|jwt|jwks|tls)-.*)$`)

type devCommand struct {
	Nodes          int         `default:"3" help:"Number of node processes, at most 50."`
	DataDirectory  string      `name:"data-dir" default:"lineal-dev" type:"path" help:"Directory for the nodes' data and logs, and for cluster.json. Existing data is reused."`
	Port           int         `default:"7400" help:"Port of the first node. The cluster uses ports up to PORT+99."`
	Source         sourceFlags `embed:""`
	ServeArguments []string    `arg:"" optional:"" help:"Further flags for every node, after --; see lineal serve --help."`
}

// devNode is one entry of cluster.json.
type devNode struct {
	URL           string   `json:"url"`
	PID           int      `json:"pid"`
	DataDirectory string   `json:"data_dir"`
	Command       []string `json:"command"`

	// startCommand is what dev itself runs.
	startCommand []string
	logPath      string
	process      *os.Process
	exited       chan struct{}
	// exitState is set before exited closes. A signal leaves no trace in the node's log.
	exitState *os.ProcessState
}

func (c *devCommand) Run(ctx context.Context) error {
	if err := checkNodePlatform(); err != nil {
		return err
	}
	if c.Nodes < 1 || c.Nodes > maxDevNodeCount {
		return fmt.Errorf("--nodes is %d, expected 1 to %d", c.Nodes, maxDevNodeCount)
	}
	if maxPort := math.MaxUint16 - maxDevNodeCount - c.Nodes + 1; c.Port < 1 || c.Port > maxPort {
		return fmt.Errorf("--port is %d, expected 1 to %d", c.Port, maxPort)
	}
	job, request, err := c.Source.verifySource(ctx, sourceRetryTimeout)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(c.DataDirectory, 0o700); err != nil {
		return err
	}
	// A second dev command would replace the first one's cluster.json.
	lock, err := filelock.TryAcquire(c.DataDirectory)
	if err != nil {
		return fmt.Errorf("--data-dir %s is in use by another lineal dev: %w", c.DataDirectory, err)
	}
	defer lock.Release()
	nodes, err := c.planNodes()
	if err != nil {
		return err
	}
	// Scripts wait for this file, so one from an earlier run must not be visible.
	descriptionPath := filepath.Join(c.DataDirectory, "cluster.json")
	if err := os.Remove(descriptionPath); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := c.checkClientPorts(ctx); err != nil {
		return err
	}
	defer stopDevNodes(nodes)
	for _, planned := range nodes {
		if err := planned.start(); err != nil {
			return err
		}
	}
	starts, startCtx := errgroup.WithContext(ctx)
	starts.Go(func() error { return initializeDevCluster(startCtx, nodes, request, job) })
	starts.Go(func() error { return waitForDevNodes(startCtx, nodes, job == nil) })
	if err := starts.Wait(); ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	if err := writeJSONFile(descriptionPath, map[string]any{"nodes": nodes}); err != nil {
		return err
	}
	// A script that starts dev again may look for the file before the removal above.
	defer os.Remove(descriptionPath)
	for index, started := range nodes {
		fmt.Printf("node %d: %s (pid %d, log %s)\n", index+1, started.URL, started.PID, started.logPath)
		go func() {
			if <-started.exited; ctx.Err() == nil {
				fmt.Printf("node %d exited (%v); %s has the command that restarts it\n", index+1, started.exitState, descriptionPath)
			}
		}()
	}
	fmt.Println("The cluster is ready. Press Ctrl-C to stop it.")
	<-ctx.Done()
	return nil
}

// checkClientPorts keeps another cluster's /readyz from passing for that of the new nodes.
func (c *devCommand) checkClientPorts(ctx context.Context) error {
	for index := range c.Nodes {
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", formatDevAddress(c.Port+index))
		if err != nil {
			return fmt.Errorf("node %d cannot start: %w; choose another --port", index+1, err)
		}
		listener.Close()
	}
	return nil
}

// checkNodeCount compares --nodes with the value that has created the directory.
func (c *devCommand) checkNodeCount() error {
	path := filepath.Join(c.DataDirectory, "identity.json")
	identity := struct {
		NodeCount int `json:"node_count"`
	}{c.Nodes}
	data, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return writeJSONFile(path, identity)
	}
	if err == nil {
		err = json.Unmarshal(data, &identity)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	if identity.NodeCount != c.Nodes {
		return fmt.Errorf("--nodes is %d, but %s holds a cluster of %d; use that number or another --data-dir", c.Nodes, c.DataDirectory, identity.NodeCount)
	}
	return nil
}

func formatDevAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

func formatDevPeers(port, nodeCount int) string {
	var peers []string
	for index := range nodeCount {
		peers = append(peers, fmt.Sprintf("%d=%s", index+1, formatDevAddress(port+maxDevNodeCount+index)))
	}
	return strings.Join(peers, ",")
}

func (c *devCommand) planNodes() ([]*devNode, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	if err := c.checkNodeCount(); err != nil {
		return nil, err
	}
	var nodes []*devNode
	serveFlags, peers := append(listInheritedFlags(), c.ServeArguments...), formatDevPeers(c.Port, c.Nodes)
	// The stored placement has the addresses of the previous run, which may have had any port.
	peerFlags := []string{"--peers", peers, "--peer-dial", peers}
	for index := range c.Nodes {
		address, directory := formatDevAddress(c.Port+index), filepath.Join(c.DataDirectory, fmt.Sprintf("node%d", index+1))
		command := []string{
			executable, "serve", "--node-id", strconv.Itoa(index + 1), "--data-dir", directory, "--listen", address,
			"--peer-address", formatDevAddress(c.Port + maxDevNodeCount + index),
		}
		planned := &devNode{URL: "http://" + address, DataDirectory: directory, Command: slices.Concat(command, peerFlags, serveFlags), logPath: directory + ".log"}
		if planned.startCommand = planned.Command; c.Nodes == 1 {
			// With --peers, a single node waits for init on an empty directory. Only the restore needs that.
			if planned.Command = slices.Concat(command, serveFlags); c.Source.From == nil {
				planned.startCommand = planned.Command
			}
		}
		nodes = append(nodes, planned)
	}
	return nodes, nil
}

// listInheritedFlags turns the LINEAL_ variables of serve into flags, so that a node's command restarts it from any shell.
// It omits those that identify one node or cluster, and those of authentication and TLS.
func listInheritedFlags() (flags []string) {
	for _, flag := range kong.Must(&serveCommand{}, kong.DefaultEnvars("LINEAL")).Model.Flags {
		if len(flag.Envs) == 0 || uninheritedFlagPattern.MatchString(flag.Name) {
			continue
		}
		if value, isSet := os.LookupEnv(flag.Envs[0]); isSet {
			flags = append(flags, "--"+flag.Name+"="+value)
		}
	}
	return flags
}

func (n *devNode) start() error {
	logFile, err := os.OpenFile(n.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(n.startCommand[0], n.startCommand[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	// The command has the inherited variables as flags.
	command.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "LINEAL_") })
	if err := command.Start(); err != nil {
		return err
	}
	n.process, n.PID, n.exited = command.Process, command.Process.Pid, make(chan struct{})
	go func() {
		defer close(n.exited)
		_ = command.Wait() // exitState has the result.
		n.exitState = command.ProcessState
	}()
	return nil
}

func (n *devNode) checkReadiness(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.URL+"/readyz", nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return nil
	}
	var body struct{ Error struct{ Message string } }
	_ = json.NewDecoder(response.Body).Decode(&body) // The status is a reason too.
	return errors.New(cmp.Or(body.Error.Message, response.Status))
}

func (n *devNode) readLastLogLine() string {
	log, _ := os.ReadFile(n.logPath) // The error of the node matters, not this one.
	lines := strings.Split(strings.TrimSpace(string(log)), "\n")
	return lines[len(lines)-1]
}

// waitForDevNodes returns nil once all nodes are ready or ctx has ended.
func waitForDevNodes(ctx context.Context, nodes []*devNode, hasTimeout bool) error {
	start, reportTime := time.Now(), time.Now()
	for readyCount := 0; readyCount < len(nodes) && ctx.Err() == nil; {
		if err := nodes[readyCount].checkReadiness(ctx); err == nil {
			readyCount++
		} else if time.Sleep(devPollInterval); hasTimeout && time.Since(reportTime) > devWaitReportInterval {
			fmt.Printf("node %d is not ready (%v); see lineal status --url %s\n", readyCount+1, err, nodes[readyCount].URL)
			reportTime = time.Now()
		}
		for index, started := range nodes {
			select {
			case <-started.exited:
				if ctx.Err() == nil {
					return fmt.Errorf("node %d exited (see %s): %s", index+1, started.logPath, started.readLastLogLine())
				}
			default:
			}
		}
		if hasTimeout && readyCount < len(nodes) && time.Since(start) > devStartTimeout {
			return fmt.Errorf("node %d is not ready after %v; see %s", readyCount+1, devStartTimeout, nodes[readyCount].logPath)
		}
	}
	return nil
}

// writeJSONFile replaces the file atomically, because scripts poll for cluster.json.
func writeJSONFile(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".tmp", append(data, '\n'), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

func stopDevNodes(nodes []*devNode) {
	var stops sync.WaitGroup
	for _, started := range nodes {
		if started.process == nil {
			continue
		}
		stops.Go(func() {
			requestExit(started.process)
			defer time.AfterFunc(devStopTimeout, func() { _ = started.process.Kill() }).Stop()
			<-started.exited
		})
	}
	stops.Wait()
}
