package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/wistera/lineal/internal/harness/cluster"
	"github.com/wistera/lineal/internal/protocol/apiclient"
)

const (
	nodeCount    = 3
	storeID      = "input"
	readyTimeout = 2 * time.Minute
)

var httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 128}}

// session is the cluster on which the operations of one input run.
type session struct {
	ctx context.Context
	flags
	hardware
	input   *input
	cluster *cluster.Cluster
	urls    []string
	api     *apiclient.Client
	// childUsage is that of the current measurement's child process, or nil.
	childUsage *usage
}

func (s *session) getPath(name string) string { return filepath.Join(s.Directory, name) }

// startCluster replaces the cluster by an empty one.
func (s *session) startCluster() (err error) {
	s.stopCluster()
	directory := s.getPath("cluster")
	if err := errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o700)); err != nil {
		return err
	}
	s.cluster, err = cluster.Start(cluster.Config{
		Executable: s.Executable, Directory: directory, NodeCount: nodeCount, ReplicaCount: nodeCount,
		// The rate limits would hide what a push costs.
		Flags: []string{"--allowed-origins=*", "--client-event-rate=10000000", "--store-event-rate=10000000"},
	}, func(err error) { fmt.Fprintln(os.Stderr, err) })
	if err != nil {
		return err
	}
	for _, node := range s.cluster.Nodes() {
		s.urls = append(s.urls, node.URL)
	}
	if s.api, err = apiclient.New(apiclient.Config{URLs: s.urls, HTTPClient: httpClient}); err != nil {
		return err
	}
	return s.waitUntilReady()
}

func (s *session) stopCluster() {
	if s.cluster != nil {
		s.cluster.Close()
	}
	s.cluster, s.urls = nil, nil
}

func (s *session) waitUntilReady() error {
	deadline := time.Now().Add(readyTimeout)
	for _, url := range s.urls {
		for {
			err := s.sendRequest(http.MethodGet, url+"/readyz", nil, func(io.Reader) error { return nil })
			if err == nil {
				break
			}
			if s.ctx.Err() != nil || time.Now().After(deadline) {
				return fmt.Errorf("node is not ready: %w", err)
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
	return nil
}

// sendRequest passes the body of a successful response to read.
func (s *session) sendRequest(method, url string, body []byte, read func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(s.ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(response.Body) // The status is the error.
		return fmt.Errorf("%s %s: %s: %s", method, url, response.Status, message)
	}
	return read(response.Body)
}

// runLineal runs a subcommand of lineal on the cluster. output may be nil.
func (s *session) runLineal(output io.Writer, arguments ...string) error {
	return s.runProgram(output, s.Executable, append(arguments, "--url="+strings.Join(s.urls, ","))...)
}

func (s *session) runProgram(output io.Writer, path string, arguments ...string) error {
	var messages bytes.Buffer
	command := exec.CommandContext(s.ctx, path, arguments...)
	command.Stdout, command.Stderr, command.Env = output, &messages, append(os.Environ(), "TMPDIR="+s.Directory)
	if err := command.Start(); err != nil {
		return err
	}
	// The peak that wait4 reports would include this process's memory at the time of the fork.
	stopSampling := sampleMaximum(func() int64 { return readPeakResidentSize(command.Process.Pid) })
	err := command.Wait()
	peakSize := stopSampling()
	if err != nil {
		return fmt.Errorf("%s: %w: %s", command, err, messages.Bytes())
	}
	s.childUsage = &usage{command.ProcessState.UserTime() + command.ProcessState.SystemTime(), peakSize}
	return nil
}
