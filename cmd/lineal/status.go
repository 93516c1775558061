package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/wistera/lineal/internal/core/health"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/server/node/inspection"
)

type statusCommand struct {
	Client clientFlags `embed:"" set:"retry_timeout=3s"`
	Store  string      `arg:"" optional:"" help:"Show this store's leader, replicas, rebase queue and devices instead of the cluster."`
	JSON   bool        `name:"json" env:"-" help:"Print JSON."`
}

func (c *statusCommand) Run(ctx context.Context) error {
	if c.Store != "" {
		return printStatus(ctx, c, apiclient.FormatPathWithStore("stores/", c.Store, ""), printStoreDetails)
	}
	return printStatus(ctx, c, "cluster", printClusterStatus)
}

func printStatus[S any](ctx context.Context, command *statusCommand, path string, printText func(io.Writer, *S)) error {
	var status S
	if err := command.Client.callAdmin(ctx, http.MethodGet, path, nil, &status); err != nil {
		return err
	}
	if command.JSON {
		encoder := json.NewEncoder(os.Stdout)
		encoder.SetIndent("", "  ")
		return encoder.Encode(status)
	}
	output := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	printText(output, &status)
	return output.Flush()
}

func printClusterStatus(output io.Writer, status *inspection.ClusterStatus) {
	fmt.Fprintf(output, "Cluster %s: %d nodes, %d partitions, %d unavailable, %d at risk",
		status.ClusterID, len(status.Nodes), status.PartitionCount, len(status.UnavailablePartitions), len(status.PartitionsAtRisk))
	if count := len(status.UnknownPartitions); count > 0 {
		fmt.Fprintf(output, ", %d unknown", count)
	}
	fmt.Fprint(output, "\n\n")
	fmt.Fprintln(output, "NODE\tSTATE\tURL\tDOMAIN\tDEVICES\tLEADERS\tREPLICAS\tDISK\tFREE\tUPTIME\tSET")
	for _, member := range status.Nodes {
		domain, set := cmp.Or(member.FailureDomain, "-"), "-"
		if member.SetID != 0 {
			set = strconv.FormatUint(member.SetID, 10)
		}
		if member.Status == nil {
			fmt.Fprintf(output, "%d\t%s\t-\t%s\t-\t-\t-\t-\t-\t-\t%s\n", member.NodeID, describeNodeState(member), domain, set)
			continue
		}
		fmt.Fprintf(output, "%d\t%s\t%s\t%s\t%d\t%d\t%d\t%s\t%s\t%v\t%s\n", member.NodeID, describeNodeState(member), member.URL, domain,
			member.ConnectionCount, len(member.LedPartitions), member.Replicas.Total,
			humanize.IBytes(member.Disk.UsedBytes), humanize.IBytes(member.Disk.FreeBytes), time.Duration(member.UptimeSeconds)*time.Second, set)
	}
	if len(status.BusiestStores) > 0 {
		fmt.Fprintln(output, "\nBUSIEST STORES\tEVENTS/S\tHEAD\tQUEUED")
	}
	for _, store := range status.BusiestStores {
		fmt.Fprintf(output, "%s\t%.1f\t%d\t%d\n", store.StoreID, store.EventsPerSecond, store.HeadSeq, store.QueueDepth)
	}
	printArchiveStatus(output, status.Nodes)
	if status.CutPartitionCount > 0 {
		fmt.Fprintf(output, "\nSince a restore or an accepted loss, %d partitions need cursors for later positions; see lineal admin trust-sequence-numbers --help\n", status.CutPartitionCount)
	}
	if len(status.Problems) > 0 {
		fmt.Fprintln(output, "\nPROBLEMS")
	}
	for _, problem := range status.Problems {
		fmt.Fprintln(output, "-", problem)
	}
}

func describeNodeState(member inspection.MemberStatus) string {
	switch {
	case member.Status == nil:
		return "unreachable"
	case member.State == placement.NodeDraining && member.AssignedReplicaCount == 0:
		return "drained"
	case member.State == placement.NodeDraining:
		return "draining"
	case member.IsStopping:
		return "stopping"
	case member.Health.Reason != "" && member.Health.State != health.Healthy:
		return strings.ReplaceAll(string(member.Health.State), "_", " ")
	case !member.IsReady:
		return "not ready"
	}
	return "ready"
}

func printStoreStatus(output io.Writer, status *inspection.StoreStatus) {
	leader := "none"
	if status.Leader != 0 {
		leader = "node " + strconv.FormatUint(status.Leader, 10)
	}
	fmt.Fprintf(output, "Store %q: partition %d, head %d, leader %s\n\n", status.StoreID, status.Partition, status.HeadSeq, leader)
	fmt.Fprintln(output, "NODE\tTERM\tHEAD\tON DISK\tUNCOMPRESSED\tSTATE")
	for _, replica := range status.Copies {
		state := "follower"
		switch {
		case replica.Error != "":
			fmt.Fprintf(output, "%d\t-\t-\t-\t%s\n", replica.NodeID, replica.Error)
			continue
		case replica.IsDeleted:
			state = "deleted"
		case replica.Queue != nil:
			state = fmt.Sprintf("leader; %d events in the rebase queue, %d waiting", replica.Queue.QueuedEventCount, replica.Queue.WaitingEventCount)
		}
		diskSize := "-"
		if replica.DiskBytes > 0 {
			diskSize = humanize.IBytes(replica.DiskBytes)
		}
		fmt.Fprintf(output, "%d\t%d\t%d\t%s\t%s\t%s\n", replica.NodeID, replica.Term, replica.HeadSeq, diskSize, humanize.IBytes(replica.SizeBytes), state)
	}
	for _, replica := range status.Copies {
		if replica.NodeID == status.Leader && replica.MaxBytes > 0 {
			fmt.Fprintf(output, "\nQuota: %s of %s used\n", humanize.IBytes(replica.QuotaBytes), humanize.IBytes(replica.MaxBytes))
		}
	}
}
