package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/wistera/lineal/internal/harness/ports"
)

// recoveryTimeout bounds every wait that the promises say must end.
const recoveryTimeout = 2 * time.Minute

// devPortCount is the number of ports that lineal dev may use.
const devPortCount = 100

// node is an entry of cluster.json.
type node struct {
	URL           string   `json:"url"`
	PID           int      `json:"pid"`
	DataDirectory string   `json:"data_dir"`
	Command       []string `json:"command"`
	// process is a handle, which a reuse of the PID does not redirect.
	process    *os.Process
	isStopping *atomic.Bool // of this process
	// basePath starts the paths of the node's log, its old copy and its volume.
	basePath, volume string
	tracer           *exec.Cmd
}

type cluster struct {
	Nodes []*node `json:"nodes"`
	urls  []string
	dev   *exec.Cmd
	// certificatePath is empty without TLS.
	directory, certificatePath string
	joinCount                  int
	// links is indexed by source and target, after interceptLinks.
	links [][]link
}

func startCluster(ctx context.Context, binary, directory string, nodeCount int, flags ...string) (*cluster, error) {
	port, err := ports.Reserve(devPortCount)
	if err != nil {
		return nil, err
	}
	c := &cluster{directory: directory}
	c.dev, err = startProcess(directory+".log", append([]string{binary, "dev", "--nodes", strconv.Itoa(nodeCount), "--data-dir", directory, "--port", strconv.Itoa(port)}, flags...)...)
	if err != nil {
		return nil, err
	}
	var description []byte
	err = waitUntil(ctx, func() (err error) {
		description, err = os.ReadFile(filepath.Join(directory, "cluster.json"))
		return err
	})
	if err = errors.Join(err, json.Unmarshal(description, c)); err != nil {
		c.Nodes = nil
		c.stop()
		return nil, fmt.Errorf("start cluster in %s: %w", directory, err)
	}
	for _, node := range c.Nodes {
		c.urls = append(c.urls, node.URL)
		node.process, _ = os.FindProcess(node.PID) // never fails on Unix
		node.isStopping, node.basePath = &atomic.Bool{}, node.DataDirectory
	}
	return c, nil
}

// configure restarts the nodes with what the options and their scripts need.
func (c *cluster) configure(ctx context.Context, options options) (err error) {
	for _, node := range c.Nodes {
		err = errors.Join(err, node.stop(syscall.SIGKILL))
		if options.usesAction("unsync", "fill") {
			err = errors.Join(err, node.moveToVolume())
		}
		if options.usesAction("overload") {
			node.Command = append(node.Command, overloadFlags...)
		}
		node.Command = append(node.Command, options.nodeFlags...)
	}
	if options.isSecure {
		err = errors.Join(err, c.enableSecurity())
	}
	if options.usesAction("cut", "delay", "limit", "block") {
		err = errors.Join(err, c.interceptLinks(ctx))
	}
	for _, node := range c.Nodes {
		err = errors.Join(err, node.start())
	}
	if err != nil {
		return err
	}
	return waitUntil(ctx, func() error { return c.checkHealth(ctx) })
}

func startProcess(logPath string, command ...string) (*exec.Cmd, error) {
	logFile, err := os.OpenFile(logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	process := exec.Command(command[0], command[1:]...)
	process.Stdout, process.Stderr = logFile, logFile
	return process, process.Start()
}

// stop may be repeated.
func (c *cluster) stop() {
	for _, node := range c.Nodes {
		node.detachTracer()
		_ = node.stop(syscall.SIGKILL) // the node may have exited
		if node.volume != "" {
			_ = runProgram("umount", node.volume) // the mount may have failed
		}
	}
	_ = c.dev.Process.Signal(syscall.SIGTERM)
	_ = c.dev.Wait()
}

func (c *cluster) listURLs(indexes []int) (urls []string) {
	for _, index := range indexes {
		urls = append(urls, c.urls[index])
	}
	return urls
}

func (n *node) getFlag(name string) string { return n.Command[slices.Index(n.Command, name)+1] }

// setFlag removes the flag if value is empty.
func (n *node) setFlag(name, value string) {
	if index := slices.Index(n.Command, name); index >= 0 {
		n.Command = slices.Delete(n.Command, index, index+2)
	}
	if value != "" {
		n.Command = append(n.Command, name, value)
	}
}

func (n *node) start() error {
	process, err := startProcess(n.basePath+".log", n.Command...)
	if err != nil {
		return err
	}
	isStopping := &atomic.Bool{}
	n.process, n.isStopping = process.Process, isStopping
	go func() {
		if err := process.Wait(); err != nil && !isStopping.Load() {
			log.Printf("node %s exited: %v", n.URL, err)
		}
	}()
	return nil
}

func (n *node) sendSignal(signal syscall.Signal) error {
	if err := n.process.Signal(signal); err != nil {
		return fmt.Errorf("signal node %s: %w", n.URL, err)
	}
	return nil
}

func (n *node) isRunning() bool { return n.sendSignal(0) == nil }

// stop fails if the node has exited by itself.
func (n *node) stop(signal syscall.Signal) error {
	n.isStopping.Store(true)
	if err := n.sendSignal(signal); err != nil {
		return err
	}
	return waitUntil(context.Background(), func() error {
		if n.isRunning() {
			return fmt.Errorf("node %s still runs after %v", n.URL, signal)
		}
		return nil
	})
}

// checkHealth applies the manual's conditions for a cluster without replicas at risk.
func (c *cluster) checkHealth(ctx context.Context) error {
	return checkRecovered(ctx, c.urls, "lineal_degraded_partitions")
}

// checkRecovered requires ready nodes whose replicas have caught up, and that otherMetrics are 0.
func checkRecovered(ctx context.Context, urls []string, otherMetrics ...string) error {
	for _, url := range urls {
		if status, body, err := sendRequest(ctx, http.MethodGet, url+"/readyz", nil); status != http.StatusOK {
			return errors.Join(fmt.Errorf("%s/readyz: status=%d: %s", url, status, body), err)
		}
		_, metrics, err := sendRequest(ctx, http.MethodGet, url+"/metrics", nil)
		if err != nil {
			return err
		}
		for _, name := range append([]string{"lineal_leaderless_replicas", "lineal_recovering_replicas"}, otherMetrics...) {
			if !strings.Contains(string(metrics), "\n"+name+" 0\n") {
				return fmt.Errorf("%s: %s is not 0", url, name)
			}
		}
	}
	return nil
}

// waitUntil polls condition until it returns nil, for at most recoveryTimeout.
func waitUntil(ctx context.Context, condition func() error) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for {
		err := condition()
		if err == nil {
			return nil
		}
		if sleep(ctx, 50*time.Millisecond); ctx.Err() != nil {
			return fmt.Errorf("%w: %w", ctx.Err(), err)
		}
	}
}

func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}
