package main

import (
	"crypto/tls"
	"errors"
	"path/filepath"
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

func TestGeneratorsOfSeparateMachinesMergeIntoOneReport(t *testing.T) {
	t.Parallel()
	buildOutput, err := buildBinaries()
	require.NoError(t, err, "%s", buildOutput)
	directory := t.TempDir()
	credentials, err := cluster.NewCredentials(directory, "127.0.0.1")
	require.NoError(t, err)
	nodes, err := cluster.Start(cluster.Config{
		Executable: filepath.Join(binaryDirectory, "lineal"), Directory: directory, NodeCount: 3, ReplicaCount: 3, Credentials: credentials,
	}, func(err error) { t.Error(err) })
	require.NoError(t, err)
	defer nodes.Close()
	var urls []string
	for _, node := range nodes.Nodes() {
		urls = append(urls, node.URL)
	}

	placementPath := filepath.Join(directory, "placement.json")
	output, err := runHarness(t, "placement", placementPath, "--urls", urls[0], "--tls-ca", credentials.CertificateFile, "--jwt-secret", credentials.Secret)
	require.NoError(t, err, output)
	require.Contains(t, output, "partitions in 1 replica sets")

	paths := []string{filepath.Join(directory, "0.json.gz"), filepath.Join(directory, "1.json.gz")}
	startTime := time.Now().Add(5 * time.Second).Format(time.RFC3339)
	var generators sync.WaitGroup
	for index, path := range paths {
		generators.Go(func() {
			output, err := runHarness(t, "run", smokePath, "--urls", strings.Join(urls, ","), "--tls-ca", credentials.CertificateFile,
				"--secure", "--jwt-secret", credentials.Secret, "--generator-count", "2", "--generator-index", strconv.Itoa(index), "--start-time", startTime,
				"--sdk-share", strconv.Itoa(1-index), "--duration", "20s", "--fault", `{"at_s": 2, "for_s": 1, "action": "kill", "targets": ["leader"]}`, "--report", path,
				"--placement", placementPath)
			assert.NoError(t, err, output)
			assert.Regexp(t, `running time_s=\d+ live=\d+/\d+ .*_excess_p99_ms=`, output)
		})
	}
	generators.Wait()

	result := runExpectingPass(t, "merge", paths[0], paths[1])
	requireSmokeResults(t, result)
	require.Len(t, result.Faults, 1)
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

	result = runExpectingPass(t, "merge", paths[0], paths[1], "--fault-periods", "0-9,10.5-20")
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
