package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/nats-io/nats.go/jetstream"

	"github.com/wistera/lineal/internal/harness/cluster"
	"github.com/wistera/lineal/internal/harness/ports"
	"github.com/wistera/lineal/internal/harness/report"
	"github.com/wistera/lineal/internal/harness/workload"
)

const (
	sampleInterval = 100 * time.Millisecond
	// serverConfigFormat names each server by its index.
	serverConfigFormat = `server_name: "%d"
listen: %q
jetstream { store_dir: %q, sync_interval: always }
cluster { name: bench, listen: %q, routes: ["nats://%s"] }
`
)

func (r *run) startServers(c *config, directory string) error {
	serverCount := r.workload.ServerCount
	addresses, err := ports.ReserveAddresses(2 * serverCount)
	if err != nil {
		return err
	}
	routes := addresses[serverCount:]
	for index, address := range addresses[:serverCount] {
		dataDirectory := filepath.Join(directory, "node"+strconv.Itoa(index))
		text := fmt.Sprintf(serverConfigFormat, index, address, dataDirectory, routes[index], strings.Join(routes, `", "nats://`))
		if err := os.WriteFile(dataDirectory+".conf", []byte(text), 0o644); err != nil {
			return err
		}
		command := []string{c.ServerExecutable, "--config", dataDirectory + ".conf"}
		if c.ServerCores != "" {
			command = append([]string{"taskset", "--cpu-list", c.ServerCores}, command...)
		}
		node, err := cluster.StartNode("nats://"+address, dataDirectory, command, r.abort)
		if err != nil {
			return err
		}
		r.nodes = append(r.nodes, node)
	}
	return nil
}

// createStream retries until the servers have elected their metadata leader.
func (r *run) createStream(ctx context.Context, client jetstream.JetStream, name string) (stream jetstream.Stream, err error) {
	err = retryUntilSuccess(ctx, time.Second, func(ctx context.Context) error {
		stream, err = client.CreateStream(ctx, jetstream.StreamConfig{
			Name: name, Subjects: []string{name + ".*"}, Storage: jetstream.FileStorage, Replicas: r.workload.ReplicaCount, AllowDirect: true,
			RePublish: &jetstream.RePublish{Source: name + ".*", Destination: livePrefix + name + ".{{wildcard(1)}}"},
		})
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("create stream %q: %w", name, err)
	}
	return stream, nil
}

// killLeader kills the leader of store 0 for the period of fault.
func (r *run) killLeader(ctx context.Context, fault workload.Fault) (result report.Fault, err error) {
	r.clock.SleepUntil(ctx, fault.ResolveTime)
	info, err := r.stores[0].stream.Info(ctx)
	if err != nil {
		return result, fmt.Errorf("find the leader: %w", err)
	}
	index, err := strconv.Atoi(info.Cluster.Leader)
	if err != nil {
		return result, fmt.Errorf("parse the leader's name: %w", err)
	}
	r.clock.SleepUntil(ctx, fault.Start)
	result = report.Fault{
		AtS: r.clock.Now().Seconds(), ForS: (fault.End - fault.Start).Seconds(), Action: string(fault.Action),
		Group: r.workload.Groups[0].Name, Targets: []string{string(workload.Leader)}, Nodes: []int{index},
	}
	r.nodes[index].Kill()
	r.clock.SleepUntil(ctx, min(fault.End, r.workload.Duration))
	return result, r.nodes[index].Restart()
}

// measureServers returns at the end of the load.
func (r *run) measureServers(ctx context.Context) (server report.Server, err error) {
	w := r.workload
	first, last := make([]cluster.Usage, len(r.nodes)), make([]cluster.Usage, len(r.nodes))
	for at := w.Warmup; r.clock.SleepUntil(ctx, at); at = min(at+sampleInterval, w.Duration) {
		for index, node := range r.nodes {
			usage, err := node.ReadUsage()
			if err != nil {
				return server, fmt.Errorf("measure server %d: %w", index, err)
			}
			if at == w.Warmup {
				first[index] = usage
			}
			last[index] = cluster.Usage{CPUTime: usage.CPUTime, ResidentSize: max(usage.ResidentSize, last[index].ResidentSize)}
		}
		if at == w.Duration {
			break
		}
	}
	for index, node := range r.nodes {
		server.CPUSeconds += (last[index].CPUTime - first[index].CPUTime).Seconds()
		server.PeakRSSBytes += last[index].ResidentSize
		server.MaxNodeRSSBytes = max(server.MaxNodeRSSBytes, last[index].ResidentSize)
		server.DiskBytes += node.ReadDiskSize()
	}
	server.CPUCores = server.CPUSeconds / (w.Duration - w.Warmup).Seconds()
	return server, nil
}
