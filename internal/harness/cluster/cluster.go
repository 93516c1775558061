// Package cluster runs a local cluster of real "lineal serve" processes, injects
// faults into it without privileges, and reads its resource use from the OS.
//
// Nodes have indexes from 0, and node index i has the ID i+1. Faults may overlap: a
// node runs again when the last fault that affects it has ended. A Cluster is safe
// for concurrent use.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/wistera/lineal/internal/core/startup"
	"github.com/wistera/lineal/internal/harness/ports"
	"github.com/wistera/lineal/internal/server/node/membership"
)

const initTimeout = 2 * time.Minute

// Config configures a Cluster.
type Config struct {
	// Executable is the path of the lineal binary.
	Executable string
	// Directory receives the data directories and the logs of the nodes.
	Directory               string
	NodeCount, ReplicaCount int
	// Flags are appended to every node's command.
	Flags []string
	// Cores, if not empty, is a list such as "0-5" to which taskset pins all nodes.
	Cores string
	// UsesProxies routes the traffic between nodes through this process, which
	// Partition requires.
	UsesProxies bool
	// UsesClientProxies does the same for clients. Isolate, Delay and LimitBandwidth require both.
	UsesClientProxies bool
	// InterceptsDisks routes each file read and sync through this process, which SlowDisk requires.
	InterceptsDisks bool
	// Credentials, if not nil, turns on tokens, and TLS for clients and between nodes.
	Credentials *Credentials
}

// Cluster is a set of node processes.
type Cluster struct {
	nodes            []*Node
	firstPeerAddress string
	// proxies[a][b] carries the connections that node a dials to node b.
	proxies       [][]*proxy
	clientProxies []*proxy
}

// Start starts the nodes and initializes the cluster. It does not wait until they are ready. onCrash is called
// if a node exits by itself.
func Start(config Config, onCrash func(error)) (*Cluster, error) {
	peerConfig, err := config.Credentials.loadPeerConfig()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	defer time.AfterFunc(initTimeout, func() { cancel(context.DeadlineExceeded) }).Stop()
	c, err := startProcesses(config, func(err error) {
		cancel(err)
		onCrash(err)
	})
	if err != nil {
		return nil, err
	}
	if _, err := membership.RequestInit(ctx, c.firstPeerAddress, peerConfig, startup.InitRequest{}); err != nil && !startup.HasCode(err, startup.CodeInitialized) {
		c.Close()
		return nil, fmt.Errorf("initialize the cluster: %w", errors.Join(context.Cause(ctx), err))
	}
	return c, nil
}

func startProcesses(config Config, onCrash func(error)) (_ *Cluster, err error) {
	c := &Cluster{}
	defer func() {
		if err != nil {
			c.Close()
		}
	}()
	addresses, err := ports.ReserveAddresses(2 * config.NodeCount)
	if err != nil {
		return nil, err
	}
	clientAddresses, peerAddresses := addresses[:config.NodeCount], addresses[config.NodeCount:]
	for index := range config.NodeCount {
		c.nodes = append(c.nodes, &Node{dataDirectory: filepath.Join(config.Directory, fmt.Sprintf("node%d", index+1)), onCrash: onCrash})
	}
	for index, node := range c.nodes {
		address := clientAddresses[index]
		if config.UsesClientProxies {
			proxy, err := startProxy(address, new(networkInterface), &node.network)
			if err != nil {
				return nil, err
			}
			c.clientProxies, address = append(c.clientProxies, proxy), proxy.listener.Addr().String()
		}
		node.URL = "http://" + address
		if config.InterceptsDisks {
			node.diskDelays = new(settings)
		}
		if config.Cores != "" {
			node.command = []string{"taskset", "--cpu-list", config.Cores}
		}
		node.command = append(node.command, config.Executable, "serve", "--node-id", strconv.Itoa(index+1),
			"--data-dir", node.dataDirectory, "--listen", clientAddresses[index], "--peer-listen", peerAddresses[index],
			"--peers", formatPeers(peerAddresses), "--replica-count", strconv.Itoa(config.ReplicaCount))
		if config.UsesProxies && config.NodeCount > 1 {
			proxyAddresses, err := c.startProxies(index, peerAddresses)
			if err != nil {
				return nil, err
			}
			node.command = append(node.command, "--peer-dial", formatPeers(proxyAddresses))
		}
		if config.Credentials != nil {
			node.URL = "https://" + address
			node.command = append(node.command, config.Credentials.ListFlags()...)
		}
		if config.UsesClientProxies {
			node.command = append(node.command, "--advertise-url", node.URL)
		}
		node.command = append(node.command, config.Flags...)
		if err := node.start(); err != nil {
			return nil, err
		}
	}
	c.firstPeerAddress = peerAddresses[0]
	return c, nil
}

// startProxies returns the addresses that node source dials, without one for itself.
func (c *Cluster) startProxies(source int, peerAddresses []string) ([]string, error) {
	addresses, proxies := make([]string, len(peerAddresses)), make([]*proxy, len(peerAddresses))
	c.proxies = append(c.proxies, proxies)
	for index, address := range peerAddresses {
		if index == source {
			continue
		}
		var err error
		if proxies[index], err = startProxy(address, &c.nodes[source].network, &c.nodes[index].network); err != nil {
			return nil, err
		}
		addresses[index] = proxies[index].listener.Addr().String()
	}
	return addresses, nil
}

func formatPeers(addresses []string) string {
	var entries []string
	for index, address := range addresses {
		if address != "" {
			entries = append(entries, fmt.Sprintf("%d=%s", index+1, address))
		}
	}
	return strings.Join(entries, ",")
}

// Nodes returns the nodes by index. The caller must not modify the slice.
func (c *Cluster) Nodes() []*Node { return c.nodes }

// Partition discards the traffic from the targets to the other nodes and, unless
// isOneWay is set, that in the other direction, until heal is called.
func (c *Cluster) Partition(targets []int, isOneWay bool) (heal func(), err error) {
	if len(c.proxies) == 0 && len(c.nodes) > 1 {
		return nil, errors.New("partition nodes: the cluster was started without proxies")
	}
	var blocked []*proxy
	for source, proxies := range c.proxies {
		for destination, proxy := range proxies {
			isFromTarget := slices.Contains(targets, source)
			if isFromTarget != slices.Contains(targets, destination) && (isFromTarget || !isOneWay) {
				blocked = append(blocked, proxy)
			}
		}
	}
	return blockProxies(blocked), nil
}

// Isolate discards all traffic of node index target, with nodes and clients, until heal is called.
func (c *Cluster) Isolate(target int) (heal func()) {
	network := &c.nodes[target].network
	return blockProxies(slices.DeleteFunc(c.listProxies(), func(p *proxy) bool { return p.source != network && p.target != network }))
}

func (c *Cluster) listProxies() []*proxy {
	return slices.DeleteFunc(append(slices.Concat(c.proxies...), c.clientProxies...), func(p *proxy) bool { return p == nil })
}

func blockProxies(proxies []*proxy) (unblock func()) {
	for _, proxy := range proxies {
		proxy.block()
	}
	return func() {
		for _, proxy := range proxies {
			proxy.unblock()
		}
	}
}

// Close kills the nodes and waits for them. It leaves the directory as it is.
func (c *Cluster) Close() {
	for _, node := range c.nodes {
		node.Kill()
	}
	for _, proxy := range c.listProxies() {
		proxy.close()
	}
}
