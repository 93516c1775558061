// Command audit checks Lineal's promises from the outside. It starts a cluster
// with `lineal dev`, fails its nodes and devices under load, records what every
// client sends and receives, and compares that record with the final log.
//
// It shares only the reservation of ports with the harness, and no code with the
// server: it uses the command line, the HTTP API and the public Go SDK. The seed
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
	flag.BoolVar(&options.rollsBackAllDisks, "roll-back-all-disks", false, "leave the fault model and lose acknowledged events, to show that the audit fails")
	flag.Parse()

	if err := runCommand(options); err != nil {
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
	return os.RemoveAll(options.directory)
}
