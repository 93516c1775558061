package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestInitCreatesTheClusterOnceAndNeedsTheAdminRight(t *testing.T) {
	f, port := startClientFixture(t, nil), reserveDevPort(t)
	secret := "--jwt-secret=" + strings.Repeat("s", 32)
	startNode := func(index int) {
		startProcess(f, f.newCommand("serve", secret, "--partition-count=4", "--peers", formatDevPeers(port, 3),
			fmt.Sprint("--node-id=", index+1), fmt.Sprint("--data-dir=node", index+1), "--listen", formatDevAddress(port+index)).Args...)
	}
	mintToken := func(arguments ...string) string {
		return "--token=" + strings.TrimSpace(f.mustRun("", append([]string{"token", secret}, arguments...)...))
	}
	url, adminToken := "--url=http://"+formatDevAddress(port+1), mintToken("--right=admin", "--all-stores")
	waitForFailure := func(expected string, arguments ...string) {
		waitUntil(t, func(t *assert.CollectT) {
			_, err := f.run(testEventLine, append(arguments, url, adminToken, "--retry-timeout=1s")...)
			assert.ErrorContains(t, err, expected)
		})
	}
	startNode(0)
	startNode(1)
	waitForFailure("waits for lineal init", "push", "crew")
	waitForFailure("waits for lineal init", "status")
	waitForFailure("node 3 does not answer", "init")

	startNode(2)
	f.requireFailure("unauthenticated", "", "init", url)
	f.requireFailure("forbidden", "", "init", url, mintToken("--right=read", "--all-stores"))
	require.Regexp(t, `^Created cluster [0-9a-f]{32}\.\n$`, f.mustRun("", "init", url, adminToken, "--retry-timeout=1m"))
	require.Contains(t, f.mustRun(testEventLine, "push", "crew", url, adminToken), `"seq":1`)
	f.requireFailure("already_initialized", "", "init", url, adminToken)
}
