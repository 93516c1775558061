package main

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/wistera/lineal/internal/harness/ports"
)

// removeNode retires a node that is drained or dead. The cluster refuses that until it is safe.
func (c *cluster) removeNode(ctx context.Context, n *node) error {
	n.isStopping.Store(true)
	otherURLs := slices.DeleteFunc(slices.Clone(c.urls), func(url string) bool { return url == n.URL })
	err := waitUntil(ctx, func() error {
		return c.runLineal(ctx, n.Command[0], otherURLs, "admin", "remove", n.getFlag("--node-id"))
	})
	_ = n.stop(syscall.SIGTERM) // a removed node exits by itself
	return err
}

// joinNode starts a new member with the client address of a removed one.
func (c *cluster) joinNode(n *node) error {
	addresses, err := ports.ReserveAddresses(1)
	if err != nil {
		return err
	}
	var peerAddresses []string
	for _, other := range c.Nodes {
		if other != n {
			peerAddresses = append(peerAddresses, other.getFlag("--peer-address"))
		}
	}
	c.joinCount++
	nodeID := strconv.Itoa(len(c.Nodes) + c.joinCount)
	n.DataDirectory = n.basePath + "-as-" + nodeID
	for name, value := range map[string]string{
		"--peers": "", "--peer-dial": "", "--join": strings.Join(peerAddresses, ","), "--node-id": nodeID, "--peer-address": addresses[0], "--data-dir": n.DataDirectory,
	} {
		n.setFlag(name, value)
	}
	return n.start()
}

func (c *cluster) getNodeID(nodeURL string) int {
	nodeID, _ := strconv.Atoi(c.Nodes[slices.Index(c.urls, nodeURL)].getFlag("--node-id")) // the audit or dev has written it
	return nodeID
}
