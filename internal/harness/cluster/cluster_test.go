package cluster

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startTestCluster runs nodes that only sleep.
func startTestCluster(t *testing.T, nodeCount int) *Cluster {
	directory := t.TempDir()
	executable := filepath.Join(directory, "server")
	require.NoError(t, os.WriteFile(executable, []byte("#!/bin/sh\nexec sleep 600\n"), 0o755))
	c, err := startProcesses(Config{Executable: executable, Directory: directory, NodeCount: nodeCount, UsesProxies: true, UsesClientProxies: true}, func(err error) { t.Error(err) })
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

func TestOverlappingFaultsEndWithTheLast(t *testing.T) {
	node := startTestCluster(t, 1).Nodes()[0]
	node.Kill()
	node.Kill()
	require.NoError(t, node.Pause())
	for _, undo := range []func() error{node.Restart, node.Restart, node.Resume} {
		require.False(t, node.IsRunning())
		require.NoError(t, undo())
	}
	require.True(t, node.IsRunning())
}

func TestDiskIsRestoredAndWiped(t *testing.T) {
	node := startTestCluster(t, 1).Nodes()[0]
	path := filepath.Join(node.dataDirectory, "file")
	require.NoError(t, node.ReplaceDisk(""))
	require.NoError(t, os.WriteFile(path, []byte("old"), 0o644))
	copyDirectory, err := node.CopyDisk()
	require.NoError(t, err)
	require.True(t, node.IsRunning())
	require.NoError(t, os.WriteFile(path, []byte("new"), 0o644))

	require.NoError(t, node.ReplaceDisk(copyDirectory))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "old", string(content))
	require.NoError(t, node.ReplaceDisk(""))
	require.NoFileExists(t, path)
}

func TestPartitionSelectsDirections(t *testing.T) {
	c := startTestCluster(t, 3)
	for isOneWay, expected := range map[bool][][2]int{true: {{0, 2}, {1, 2}}, false: {{0, 2}, {1, 2}, {2, 0}, {2, 1}}} {
		heal, err := c.Partition([]int{0, 1}, isOneWay)
		require.NoError(t, err)
		var blocked [][2]int
		for source, proxies := range c.proxies {
			for destination, proxy := range proxies {
				if proxy != nil && proxy.blockCount > 0 {
					blocked = append(blocked, [2]int{source, destination})
				}
			}
		}
		require.Equal(t, expected, blocked)
		heal()
	}
}

func TestIsolationBlocksClientsAndPeers(t *testing.T) {
	c := startTestCluster(t, 4)
	heal := c.Isolate(0)
	require.Equal(t, []int{1, 1, 1, 0, 0}, []int{
		c.clientProxies[0].blockCount, c.proxies[0][1].blockCount, c.proxies[1][0].blockCount, c.proxies[1][2].blockCount, c.clientProxies[1].blockCount,
	})
	heal()
	require.Zero(t, c.clientProxies[0].blockCount)
}

func TestBlockedProxyDiscardsBytesUntilUnblocked(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	p, err := startProxy(listener.Addr().String(), new(networkInterface), new(networkInterface))
	require.NoError(t, err)
	defer p.close()
	for range 2 {
		source, err := net.Dial("tcp", p.listener.Addr().String())
		require.NoError(t, err)
		defer source.Close()
		target, err := listener.Accept()
		require.NoError(t, err)
		defer target.Close()
		transmit := func(timeout time.Duration) error {
			_, err := source.Write([]byte{1})
			require.NoError(t, err)
			require.NoError(t, target.SetReadDeadline(time.Now().Add(timeout)))
			_, err = target.Read(make([]byte, 1))
			return err
		}
		require.NoError(t, transmit(time.Minute))
		p.block()
		require.ErrorIs(t, transmit(100*time.Millisecond), os.ErrDeadlineExceeded)
		p.unblock()
		require.ErrorIs(t, transmit(time.Minute), io.EOF)
	}
}
