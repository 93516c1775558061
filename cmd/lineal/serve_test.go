package main

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/ports"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/server/certificates/certificatetest"
	"github.com/wistera/lineal/internal/server/node/inspection"
)

const testEventLine = `{"id":"a","type":"noted","data":{"marker":1}}` + "\n"

func waitUntil(t *testing.T, check func(*assert.CollectT)) {
	t.Helper()
	require.EventuallyWithT(t, check, testcluster.Timeout, 20*time.Millisecond)
}

func TestEveryVisibleFlagHasHelpText(t *testing.T) {
	require.NoError(t, kong.Visit(newParser(t.Context()).Model, func(visited kong.Visitable, next kong.Next) error {
		if flag, isFlag := visited.(*kong.Flag); isFlag && !flag.Hidden {
			assert.NotEmpty(t, flag.Help, "--%s", flag.Name)
		}
		return next(nil)
	}))
}

func TestWrongSettingsNameTheirCause(t *testing.T) {
	f := startClientFixture(t, nil)
	f.writeFile("file", "text")
	for arguments, expected := range map[string]string{
		"--listen 0.0.0.0:0":      "--allow-unauthenticated-clients",
		"--listen :0":             "--allow-unauthenticated-clients",
		"--peer-listen 0.0.0.0:0": "set --peer-address",
		"--join 127.0.0.1:0":      "--join needs --peer-address",
		"--peers 1=127.0.0.1:0":   "--peers needs --node-id",
		"--peer-listen 0.0.0.0:0 --peer-address 127.0.0.1:0": "--allow-unauthenticated-peers",
		"--listen 7400": "--listen: address 7400: missing port",
		"--listen " + strings.TrimPrefix(f.URL(0), "http://"): "address already in use",
		"--memory-budget lots":                                `"lots" is not a size`,
		"--memory-budget 1MiB":                                "minimum 128 MiB",
		"--peers 127.0.0.1:0":                                 "is not of the form ID=HOST:PORT",
		"--peers 1=127.0.0.1:0,1=127.0.0.1:0":                 "node 1 is listed twice",
		"--peers 1=127.0.0.1:0 --node-id 2":                   "--peers has no such node",
		"--replica-count 2":                                   "a new cluster has 1, 3 or 5 replicas",
		"--advertise-url example":                             "--advertise-url",
		"--tls-cert file":                                     "--tls-key must be used together",
		"--tls-cert file --tls-key file":                      "--tls-cert: certificate",
		"--jwt-secret-file file":                              "32",
		"--data-dir file":                                     "not a directory",
		"--data-dir " + f.directory + " --log-level loud":     "--log-level",
	} {
		f.requireFailure(expected, "", append([]string{"serve", "--listen", "127.0.0.1:0"}, strings.Fields(arguments)...)...)
	}
}

func TestServeWithTLSAndTokensFromVariables(t *testing.T) {
	f := startClientFixture(t, nil)
	authority := certificatetest.NewAuthority(t)
	files := authority.Issue("localhost")
	f.writeFile("secret", "\uFEFF"+strings.Repeat("s", 32)+"\r\n")
	logFile, err := os.Create(filepath.Join(f.directory, "log"))
	require.NoError(t, err)
	defer logFile.Close()
	server := f.newCommand("serve")
	server.Stderr = logFile
	server.Env = append(server.Env, "LINEAL_LISTEN=127.0.0.1:0", "LINEAL_PARTITION_COUNT=2",
		"LINEAL_JWT_SECRET_FILE=secret", "LINEAL_TLS_CERT="+files.Certificate, "LINEAL_TLS_KEY="+files.Key)
	require.NoError(t, server.Start())
	var url string
	waitUntil(t, func(t *assert.CollectT) {
		log, _ := os.ReadFile(logFile.Name())
		url = regexp.MustCompile(`https://127\.0\.0\.1:\d+`).FindString(string(log))
		assert.NotEmpty(t, url, string(log))
	})

	f.writeFile("token", f.mustRun("", "token", "--jwt-secret-file", "secret", "--right", "admin", "--all-stores"))
	f.requireFailure("unauthenticated", "", "status", "--url", url, "--ca-file", authority.Certificate)
	connect := []string{"--url", url, "--ca-file", authority.Certificate, "--token-file", "token"}
	f.mustRun(testEventLine, append([]string{"push", "depot", "--client-id", "device"}, connect...)...)
	require.Contains(t, f.mustRun("", append([]string{"status", "depot"}, connect...)...), "head 1, leader node 1")
	_, err = tls.Dial("tcp", strings.TrimPrefix(url, "https://"), &tls.Config{MinVersion: tls.VersionTLS10, MaxVersion: tls.VersionTLS11})
	require.ErrorContains(t, err, "protocol version")

	f.requireFailure("is in use by another process", "", "serve", "--listen", "127.0.0.1:0", "--partition-count", "2")
	require.NoError(t, server.Process.Signal(syscall.SIGTERM))
	require.NoError(t, server.Wait())
}

// The kernel sends SIGHUP to a stopped process whose parent exits, as does a closed terminal.
func TestServeShutsDownOnHangup(t *testing.T) {
	if signal.Ignored(syscall.SIGHUP) {
		t.Skip("the node would inherit the ignored SIGHUP")
	}
	f := startClientFixture(t, nil)
	logFile, err := os.Create(filepath.Join(f.directory, "log"))
	require.NoError(t, err)
	defer logFile.Close()
	server := f.newCommand("serve", "--listen", "127.0.0.1:0", "--partition-count", "2")
	server.Stderr = logFile
	require.NoError(t, server.Start())
	waitUntil(t, func(t *assert.CollectT) {
		log, _ := os.ReadFile(logFile.Name())
		assert.Contains(t, string(log), "node started")
	})
	require.NoError(t, server.Process.Signal(syscall.SIGHUP))
	require.NoError(t, server.Wait())
}

// reserveDevPort returns a --port for three nodes and a fourth peer address.
func reserveDevPort(t *testing.T) int {
	port, err := ports.Reserve(maxDevNodeCount + 4)
	require.NoError(t, err)
	return port
}

// testDescriptorLimit applies to each process of startDev.
const testDescriptorLimit = 200

// startDev returns the nodes of cluster.json and a function that stops the cluster.
func startDev(f *clientFixture, port int) (nodes []devNode, stop func()) {
	require.NoError(f.t, os.RemoveAll(filepath.Join(f.directory, "dev", "cluster.json")))
	dev := f.newCommand("dev", "--nodes", "3", "--data-dir", "dev", "--port", strconv.Itoa(port), "--", "--partition-count", "16")
	dev.Path, dev.Args = "/bin/sh", append([]string{"sh", "-c", `ulimit -n "$0" && exec "$@"`, strconv.Itoa(testDescriptorLimit)}, dev.Args...)
	dev.Stderr, dev.Cancel = os.Stderr, func() error { return dev.Process.Signal(syscall.SIGTERM) }
	require.NoError(f.t, dev.Start())
	stop = sync.OnceFunc(func() {
		// The end of the test's context may have sent the signal, and then is the error of Wait.
		if f.t.Context().Err() == nil {
			assert.NoError(f.t, dev.Cancel())
		}
		_ = dev.Wait()
		assert.True(f.t, dev.ProcessState.Success(), "dev ended with %v", dev.ProcessState)
	})
	f.t.Cleanup(stop)
	return waitForDevDescription(f), stop
}

func TestDevClusterSurvivesAWipedNodeAndARestart(t *testing.T) {
	f, port := startClientFixture(t, nil), reserveDevPort(t)
	nodes, stop := startDev(f, port)
	require.Len(t, nodes, 3)
	f.requireFailure("in use by another lineal dev", "", "dev", "--data-dir", "dev", "--port", strconv.Itoa(port))
	f.requireFailure("address already in use", "", "dev", "--data-dir", "other", "--port", strconv.Itoa(port))

	require.NoError(t, syscall.Kill(nodes[0].PID, syscall.SIGKILL))
	f.mustRun(testEventLine, "push", "depot", "--client-id", "device", "--url", nodes[1].URL)
	require.Contains(t, f.mustRun("", "status", "--url", nodes[1].URL), "Node 1 does not answer")

	require.NoError(t, os.RemoveAll(nodes[0].DataDirectory))
	restarted := f.newCommand(nodes[0].Command[1:]...)
	require.NoError(t, restarted.Start())
	waitUntil(t, func(t *assert.CollectT) { assert.EqualValues(t, 1, readFirstCopyHead(t, f, nodes[0].URL)) })
	require.NoError(t, restarted.Process.Signal(syscall.SIGINT))
	require.NoError(t, restarted.Wait())
	stop()
	for _, stopped := range nodes {
		require.ErrorIs(t, syscall.Kill(stopped.PID, 0), syscall.ESRCH)
	}

	f.requireFailure("holds a cluster of 3", "", "dev", "--nodes", "2", "--data-dir", "dev", "--port", strconv.Itoa(port))
	for _, nextPort := range []int{reserveDevPort(t), port} {
		nodes, stop = startDev(f, nextPort)
		require.Contains(t, f.mustRun("", "export", "depot", "--url", nodes[2].URL), `{"marker":1}`)
		// The nodes may or may not have stored the addresses of the previous run.
		require.Contains(t, strings.Join(nodes[0].Command, " "), "--peer-dial "+formatDevPeers(nextPort, len(nodes)))
		stop()
	}
}

func TestNodeAtItsDescriptorLimitKeepsItsPeersAndItsDisk(t *testing.T) {
	f := startClientFixture(t, nil)
	nodes, stop := startDev(f, reserveDevPort(t))
	var last net.Conn
	for range 2 * testDescriptorLimit {
		var err error
		last, err = net.Dial("tcp", strings.TrimPrefix(nodes[0].URL, "http://"))
		require.NoError(t, err)
		defer last.Close()
	}
	require.NoError(t, last.SetReadDeadline(time.Now().Add(testcluster.Timeout)))
	_, err := last.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)

	// The commit needs the full node's disk, and the query a new connection in each direction.
	require.NoError(t, syscall.Kill(nodes[2].PID, syscall.SIGKILL))
	f.mustRun(testEventLine, "push", "depot", "--client-id", "device", "--url", nodes[1].URL)
	waitUntil(t, func(t *assert.CollectT) { assert.EqualValues(t, 1, readFirstCopyHead(t, f, nodes[1].URL)) })
	stop()
	log, err := os.ReadFile(nodes[0].DataDirectory + ".log")
	require.NoError(t, err)
	require.NotContains(t, string(log), "too many open files")
}

// readFirstCopyHead returns the head of the store depot on node 1, as the node at url reports it.
func readFirstCopyHead(t require.TestingT, f *clientFixture, url string) uint64 {
	var status inspection.StoreStatus
	output, err := f.run("", "status", "depot", "--json", "--url", url)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal([]byte(output), &status))
	return status.Copies[0].HeadSeq
}

func TestNodeJoinsAndIsRetiredThroughTheCommands(t *testing.T) {
	f, port := startClientFixture(t, nil), reserveDevPort(t)
	nodes, _ := startDev(f, port)
	runAdmin := func(arguments ...string) (string, error) {
		return f.run("", append([]string{"admin", "--url", nodes[0].URL, "--retry-timeout", "1m"}, arguments...)...)
	}
	requireOutput := func(expected string, arguments ...string) {
		output, err := runAdmin(arguments...)
		require.Contains(t, fmt.Sprint(output, err), expected)
	}
	requireOutput("add a node first", "drain", "3")
	requireOutput(`no node "9"`, "remove", "9")
	peerAddress := fmt.Sprint("127.0.0.1:", port+maxDevNodeCount+3)
	requireOutput("Node 4 is registered", "add", peerAddress)

	joined := f.newCommand("serve", "--listen", "127.0.0.1:0", "--node-id=4", "--peer-address", peerAddress, "--join", fmt.Sprint("127.0.0.1:", port+maxDevNodeCount))
	require.NoError(t, joined.Start())
	waitUntil(t, func(t *assert.CollectT) {
		output, _ := f.run("", "status", "--url", nodes[0].URL)
		assert.Regexp(t, `\n4 +ready +\S+ +- +0 +\d+ +[1-9]`, output, "node 4 holds a replica")
	})
	requireOutput("Node 4 is drained", "drain", "4")
	requireOutput("Node 4 is removed", "remove", "4")
	require.NoError(t, joined.Wait())
}

func TestNodeWithDamagedTablesRestartsItselfAndIsRebuilt(t *testing.T) {
	f, port := startClientFixture(t, nil), reserveDevPort(t)
	// The second start moves the write-ahead log into a table.
	for range 2 {
		nodes, stop := startDev(f, port)
		f.mustRun(testEventLine, "push", "depot", "--client-id", "device", "--url", nodes[1].URL)
		stop()
	}
	directory := filepath.Join(f.directory, "dev", "node1")
	tablePaths, err := filepath.Glob(filepath.Join(directory, "db", "*.sst"))
	require.NoError(t, err)
	require.NotEmpty(t, tablePaths)
	for _, path := range tablePaths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		data[1] ^= 0x10
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}

	nodes, _ := startDev(f, port)
	waitUntil(t, func(t *assert.CollectT) {
		require.DirExists(t, filepath.Join(directory, "db.damaged"))
		require.EqualValues(t, 1, readFirstCopyHead(t, f, nodes[0].URL))
	})
	require.NoError(t, syscall.Kill(nodes[0].PID, 0), "the node keeps its process ID")
}

func TestSteeringFollowsTheAdvertisedURLByDefault(t *testing.T) {
	for arguments, expected := range map[string]bool{
		"":                                     false,
		"--steer-devices":                      true,
		"--advertise-url https://node.example": true,
		"--advertise-url https://node.example --no-steer-devices": false,
	} {
		parsed, err := newParser(t.Context()).Parse(append([]string{"serve"}, strings.Fields(arguments)...))
		require.NoError(t, err)
		config, err := parsed.Selected().Target.Addr().Interface().(*serveCommand).buildConfig()
		require.NoError(t, err)
		require.Equal(t, expected, config.SteersDevices, arguments)
	}
}
