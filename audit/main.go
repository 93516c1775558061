// Command audit checks Lineal's promises from the outside. It starts a cluster
// with `lineal dev`, fails its nodes, links and devices under load, records what
// every client sends and receives, and compares that record with the final log.
//
// It shares only the reservation of ports with the harness, and no code with the
// server: it uses the command line, the HTTP API and both public SDKs. The seed
// fixes each actor's random choices, but not the timing of the processes.
//
//	go run ./audit -seed 1 -duration 2m
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"
)

const maxPrintedViolationsPerPromise = 8

func main() {
	runDeviceIfRequested()

	var options options
	flag.Uint64Var(&options.seed, "seed", 1, "seed of the faults and the load")
	flag.DurationVar(&options.duration, "duration", time.Minute, "duration of the faults and the load")
	flag.IntVar(&options.storeCount, "stores", 3, "number of stores")
	flag.IntVar(&options.nodeCount, "nodes", 3, "number of nodes")
	flag.StringVar(&options.binary, "lineal", "", "path of the lineal binary (default: build it from this checkout)")
	flag.DurationVar(&options.probeTimeout, "probe-timeout", 30*time.Second, "longest wait of a write while a majority is in contact")
	flag.StringVar(&options.oldBinary, "upgrade-from", "", "path of an older lineal binary, whose cluster is stopped and upgraded under load before the faults")
	flag.StringVar(&options.oldAuditBinary, "old-audit", "", "path of this command built from an older checkout, to add devices of that SDK")
	flag.BoolVar(&options.keepsDirectory, "keep", false, "keep the logs and the records of a run without violations")
	flag.BoolVar(&options.isSecure, "secure", false, "use tokens, TLS and mutual TLS between the nodes")
	flag.BoolVar(&options.hasArchive, "archive", false, "run with an archive, and restore it after destroying all nodes (implied by -faults archive)")
	flag.BoolVar(&options.hasEviction, "evict", false, "as -archive, and the nodes evict all that they can (implied by -faults eviction)")
	flag.StringVar(&options.sdkDirectory, "typescript-sdk", "", "directory of the built TypeScript SDK (default: that of this checkout)")
	nodeFlags := flag.String("node-flags", "", "further flags of lineal serve, separated by spaces")
	flag.BoolVar(&options.hasRevivals, "revive", false, "as -archive, and one store is deleted and revived with --until again and again")
	faultClass := flag.String("faults", "all", "nodes, network, outage, overload, or all of these; archive; eviction; membership; or system, which needs root")
	script := flag.String("script", "", "one fault script to repeat instead, in the syntax of scripts.go")
	rollsBackAllDisks := flag.Bool("roll-back-all-disks", false, "leave the fault model and lose acknowledged events, to show that the audit fails")
	flag.Parse()

	var err error
	options.nodeFlags = strings.Fields(*nodeFlags)
	if options.scripts, err = selectScripts(*faultClass, options.nodeCount); err == nil {
		if *rollsBackAllDisks {
			*script = lossyFaultScript
		}
		if *script != "" {
			options.scripts = []string{*script}
		}
		err = runCommand(options)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(1)
	}
}

func runCommand(options options) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if options.directory, err = os.MkdirTemp("", "lineal-audit-"); err != nil {
		return err
	}
	histories, err := runAudit(ctx, options)
	if err != nil {
		return fmt.Errorf("seed=%d, logs in %s: %w", options.seed, options.directory, err)
	}
	violations := checkHistories(histories)
	fmt.Println(summarizeHistories(histories))
	counts := map[string]int{}
	for _, violation := range violations {
		if counts[violation.promise]++; counts[violation.promise] <= maxPrintedViolationsPerPromise {
			fmt.Println(violation)
		}
	}
	if len(violations) > 0 {
		return fmt.Errorf("seed=%d: violations %v; logs and records in %s", options.seed, counts, options.directory)
	}
	fmt.Printf("seed=%d: no violation\n", options.seed)
	if options.keepsDirectory {
		fmt.Println("logs and records in", options.directory)
		return nil
	}
	return os.RemoveAll(options.directory)
}
