package main

import (
	"bufio"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startUntilCleanup stops command with SIGTERM, so that a dev command stops its nodes.
func startUntilCleanup(t *testing.T, command *exec.Cmd) {
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
}

func waitForDevDescription(f *clientFixture) []devNode {
	var description struct{ Nodes []devNode }
	waitUntil(f.t, func(t *assert.CollectT) {
		data, _ := os.ReadFile(filepath.Join(f.directory, "dev", "cluster.json"))
		assert.NoError(t, json.Unmarshal(data, &description))
	})
	return description.Nodes
}

func TestCommandRestartsASingleRestoredNodeOnAnEmptyDirectory(t *testing.T) {
	f := startBackupFixture(t)
	startUntilCleanup(t, f.newCommand("dev", "--nodes=1", "--data-dir=dev", "--from=nightly", "--port", strconv.Itoa(reserveDevPort(t)), "--", "--partition-count=4"))
	node := waitForDevDescription(f)[0]
	require.NoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
	waitUntil(t, func(t *assert.CollectT) { assert.Error(t, syscall.Kill(node.PID, 0)) })
	require.NoError(t, os.RemoveAll(node.DataDirectory))
	startUntilCleanup(t, f.newCommand(node.Command[1:]...))
	assert.Contains(t, f.mustRun(testEventLine, "push", "crew", "--url", node.URL), `"seq":1,`)
}

func TestDevNodesInheritSettingsButNoIdentityOrAuthentication(t *testing.T) {
	f := startClientFixture(t, nil)
	dev := f.newCommand("dev", "--data-dir=dev", "--port", strconv.Itoa(reserveDevPort(t)), "--", "--replica-count=3")
	dev.Env = append(dev.Env, "LINEAL_PARTITION_COUNT=2", "LINEAL_REPLICA_COUNT=1", "LINEAL_STEER_DEVICES=false",
		"LINEAL_PEER_FILE=shared.peers", "LINEAL_JOIN=127.0.0.1:1", "LINEAL_JWT_SECRET="+rightsSecret)
	startUntilCleanup(t, dev)
	node := waitForDevDescription(f)[0]
	assert.Contains(t, node.Command, "--partition-count=2")
	assert.Equal(t, "--replica-count=3", node.Command[len(node.Command)-1])
	assert.NotContains(t, node.Command, "--jwt-secret="+rightsSecret)
	assert.NoFileExists(t, filepath.Join(f.directory, "shared.peers"))
	assert.Contains(t, f.mustRun("", "status", "--url", node.URL), "3 nodes, 2 partitions")
}

func TestDevSaysWhyItsNodesAreNotReady(t *testing.T) {
	f, port := startClientFixture(t, nil), reserveDevPort(t)
	nodes, stop := startDev(f, port)
	stop()
	for _, node := range nodes[:2] {
		require.NoError(t, os.RemoveAll(node.DataDirectory))
	}
	dev := f.newCommand("dev", "--data-dir=dev", "--port", strconv.Itoa(port))
	output, err := dev.StdoutPipe()
	require.NoError(t, err)
	startUntilCleanup(t, dev)
	line, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	assert.Contains(t, line, "node 1 is not ready")
	assert.Contains(t, line, "lineal status --url "+nodes[0].URL)
}
