package main

import (
	"crypto/tls"
	"errors"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/cluster"
	"github.com/wistera/lineal/internal/harness/report"
)

// startSecureCluster returns the flags that reach the cluster.
func startSecureCluster(t *testing.T, nodeCount int) []string {
	buildOutput, err := buildBinaries()
	require.NoError(t, err, "%s", buildOutput)
	directory := t.TempDir()
	credentials, err := cluster.NewCredentials(directory, "127.0.0.1")
	require.NoError(t, err)
	nodes, err := cluster.Start(cluster.Config{
		Executable: filepath.Join(binaryDirectory, "lineal"), Directory: directory, NodeCount: nodeCount, ReplicaCount: nodeCount, Credentials: credentials,
	}, func(err error) { t.Error(err) })
	require.NoError(t, err)
	t.Cleanup(nodes.Close)
	var urls []string
	for _, node := range nodes.Nodes() {
		urls = append(urls, node.URL)
	}
	return []string{"--urls", strings.Join(urls, ","), "--tls-ca", credentials.CertificateFile, "--jwt-secret", credentials.Secret}
}

func runGenerator(t *testing.T, target []string, index int, flags ...string) (string, error) {
	return runHarness(t, slices.Concat([]string{
		"run", smokePath, "--secure", "--fleet", "depot,crew:2", "--generator-index", strconv.Itoa(index), "--connect-duration", "1s", "--sdk-share", "0.5", "--duration", "12s",
	}, target, flags)...)
}

func TestGeneratorsOfSeparateMachinesMergeIntoOneReport(t *testing.T) {
	t.Parallel()
	target, directory := startSecureCluster(t, 3), t.TempDir()
	paths := []string{filepath.Join(directory, "0.json.gz"), filepath.Join(directory, "1.json.gz")}
	var generators sync.WaitGroup
	for index, path := range paths {
		generators.Go(func() {
			output, err := runGenerator(t, target, index, "--report", path)
			assert.NoError(t, err, output)
			assert.Regexp(t, `running time_s=\d+ live=\d+/\d+ .*_excess_p99_ms=`, output)
		})
	}
	generators.Wait()
	output, err := runHarness(t, append([]string{"status", "--until-end"}, target...)...)
	require.NoError(t, err, output)
	require.Contains(t, output, "PASSED: 11 of 11 stores passed")

	result := runExpectingPass(t, "merge", paths[0], paths[1])
	requireSmokeResults(t, result)
	require.Positive(t, result.Groups["crew"].CatchUpExcessMs.Count())
	require.LessOrEqual(t, len(result.Server.Windows), 3*4, "a node was measured twice")

	other, err := report.ReadFile(paths[1])
	require.NoError(t, err)
	other.Run.Placement = "another"
	otherPath := filepath.Join(directory, "other.json")
	require.NoError(t, other.WriteFile(otherPath))
	output, err = runHarness(t, "merge", paths[0], otherPath)
	require.Error(t, err)
	require.Contains(t, output, `placement "another"`)

	result = runExpectingPass(t, "merge", paths[0], paths[1], "--fault-periods", "0-9,10.5-12")
	require.Len(t, result.Faults, 2)
	require.Zero(t, result.Groups["crew"].SteadyExcessMs.Count())

	output, err = runHarness(t, "merge", paths[1])
	require.NoError(t, err, output)
	require.Contains(t, output, "generators [0] for depot,crew are missing")
	require.Contains(t, output, "PASSED for 5 of 11 stores")

	output, err = runHarness(t, "merge", paths[1], "--fault-periods", "10-20s")
	require.Error(t, err)
	require.Contains(t, output, `--fault-periods has "10-20s"`)
}

func TestGeneratorThatDisagreesWithTheFirstIsRefused(t *testing.T) {
	t.Parallel()
	target := startSecureCluster(t, 1)
	var first sync.WaitGroup
	t.Cleanup(first.Wait)
	first.Go(func() { _, _ = runGenerator(t, target, 0) }) // The end of the test kills it.
	readStatus := func() string {
		output, err := runHarness(t, append([]string{"status"}, target...)...)
		require.NoError(t, err, output)
		return output
	}
	for deadline := time.Now().Add(2 * time.Minute); !strings.Contains(readStatus(), "Generators pre"); time.Sleep(100 * time.Millisecond) {
		require.Less(t, time.Now(), deadline)
	}

	output, err := runGenerator(t, target, 0)
	require.Error(t, err)
	require.Contains(t, output, "--generator-index 0 is taken by process")
	// A generator that has failed may start again.
	for _, scale := range []string{"2", "3"} {
		output, err = runGenerator(t, target, 1, "--scale", scale)
		require.Error(t, err, output)
		require.Contains(t, readStatus(), "Generator 1 failed: --scale is "+scale+" here, but 1 on the generator that published the plan")
	}
}

func TestFleetRefusesMistakesBeforeItStarts(t *testing.T) {
	t.Parallel()
	credentials, err := cluster.NewCredentials(t.TempDir(), "127.0.0.1")
	require.NoError(t, err)
	for expected, flags := range map[string][]string{
		`the certificate lacks the host "127.0.0.2"`: {"--fleet", "depot:1 crew:2", "--urls", "https://127.0.0.2:1"},
		"expected each of [depot crew] once":         {"--fleet", "crew:3"},
		"--generator-index is 2, expected 0 to 1":    {"--fleet", "depot:1 crew:1"},
		`--fleet has "crew"`:                         {"--fleet", "depot:3 crew"},
	} {
		output, err := runHarness(t, append([]string{"run", smokePath, "--generator-index", "2", "--urls", "https://127.0.0.1:1", "--tls-ca", credentials.CertificateFile}, flags...)...)
		require.Error(t, err)
		require.Contains(t, output, expected)
	}
}

func TestCredentialsCoverHostsAndPeersAndAreNotReplaced(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "credentials")
	output, err := runHarness(t, "credentials", directory, "--hosts", "node0,10.0.0.2")
	require.NoError(t, err, output)
	require.Contains(t, output, "--peer-tls-ca "+filepath.Join(directory, "peer-certificate.pem"))
	pair, err := tls.LoadX509KeyPair(filepath.Join(directory, "certificate.pem"), filepath.Join(directory, "key.pem"))
	require.NoError(t, err)
	require.NoError(t, errors.Join(pair.Leaf.VerifyHostname("node0"), pair.Leaf.VerifyHostname("10.0.0.2")))

	output, err = runHarness(t, "credentials", directory, "--hosts", "node0")
	require.Error(t, err)
	require.Contains(t, output, "file exists")
}
