package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
	"unicode"
)

const minLoggedStepDuration = 5 * time.Second

// injectFaults runs whole scripts for r.duration. All nodes run when it returns.
func (r *run) injectFaults(ctx context.Context, random *rand.Rand) error {
	endTime := time.Now().Add(r.duration)
	for _, node := range r.cluster.Nodes {
		if err := applyFault(ctx, random, r.cluster, node, "copy"); err != nil {
			return err
		}
	}
	if r.oldBinary != "" {
		if err := r.runFaultScript(ctx, random, generateUpgradeScript(random)); err != nil {
			return err
		}
	}
	for {
		for _, index := range random.Perm(len(r.scripts)) {
			if sleep(ctx, drawDuration(random, 2*time.Second)); ctx.Err() != nil {
				return ctx.Err()
			}
			if r.scriptCount > 0 && time.Now().After(endTime) {
				return r.runFaultScript(ctx, random, finalFaultScript)
			}
			if err := r.runFaultScript(ctx, random, r.scripts[index]); err != nil {
				return err
			}
		}
	}
}

func (r *run) runFaultScript(ctx context.Context, random *rand.Rand, script string) error {
	// A node that fails while the previous script's last one is still restarting causes K20, which has its own test.
	if strings.Contains(script, "probe:") {
		script = "heal " + script
	}
	permutation := random.Perm(r.nodeCount)
	log.Printf("node indexes %v: %s", permutation, script)
	r.scriptCount++
	for step := range strings.FieldsSeq(script) {
		start := time.Now()
		if err := r.runFaultStep(ctx, random, permutation, step); err != nil {
			return fmt.Errorf("faults %q, step %s: %w", script, step, err)
		}
		if duration := time.Since(start); duration > minLoggedStepDuration {
			log.Printf("step %s took %v", step, duration.Round(time.Millisecond))
		}
	}
	return nil
}

func (r *run) runFaultStep(ctx context.Context, random *rand.Rand, permutation []int, step string) (err error) {
	c := r.cluster
	action, operand, _ := strings.Cut(step, ":")
	indexes := resolveIndexes(operand, permutation)
	switch action {
	case "sleep":
		sleep(ctx, 200*time.Millisecond+drawDuration(random, 1500*time.Millisecond))
	case "expire":
		sleep(ctx, exclusionDelay)
	case "heal":
		return waitUntil(ctx, func() error { return c.checkHealth(ctx) })
	case "recover":
		return waitUntil(ctx, func() error { return checkRecovered(ctx, c.listURLs(indexes)) })
	case "exclude":
		return c.waitForExclusion(ctx, r.binary, c.listURLs(indexes))
	case "prepare":
		return r.prepareProbes(ctx)
	case "probe":
		r.probeAvailability(ctx, c.listURLs(indexes))
	case "overload":
		r.faultCounts[action]++
		r.startOverload(ctx, c.listURLs(indexes))
	case "relieve":
		return r.stopOverload(ctx)
	case "storm":
		r.faultCounts[action]++
		r.startStorm(ctx)
	case bucketUp, bucketDown, bucketFlaky, bucketLossy:
		r.faultCounts[action]++
		r.archive.setBucketState(action)
	case "lag":
		sleep(ctx, maxArchiveLag-time.Since(r.archive.upTime))
	case "disaster":
		return r.archive.recordDisaster(r.directory)
	case "watch":
		return r.startStalenessWatch(ctx, c.listURLs(indexes))
	case "stale":
		r.stalenessWatch.recordStaleness(ctx)
	case "cut", "delay", "limit", "block":
		r.faultCounts[action]++
		applyLinkFault(c.selectLinks(operand, permutation), random, action)
	case "reconnect", "reset":
		for _, link := range c.selectLinks("0rc>0rc", permutation) {
			if action == "reset" {
				link.resetCount.Add(1)
			}
			link.restore()
		}
	default:
		for _, index := range indexes {
			r.faultCounts[action]++
			if action == "upgrade" {
				c.Nodes[index].Command[0] = r.binary
				r.endOldNodes() // the script has stopped all of them
			} else {
				err = errors.Join(err, applyFault(ctx, random, c, c.Nodes[index], action))
			}
		}
	}
	return err
}

// resolveIndexes translates the names of a script. The clients have the index after the last node.
func resolveIndexes(names string, permutation []int) (indexes []int) {
	for _, name := range names {
		switch {
		case name == 'c':
			indexes = append(indexes, len(permutation))
		case name == 'r':
			indexes = append(indexes, permutation[1:]...)
		case unicode.IsDigit(name):
			indexes = append(indexes, permutation[name-'0'])
		}
	}
	return indexes
}

func (c *cluster) selectLinks(operand string, permutation []int) (links []*link) {
	separatorIndex := strings.IndexAny(operand, "->")
	for _, source := range resolveIndexes(operand[:separatorIndex], permutation) {
		for _, target := range resolveIndexes(operand[separatorIndex+1:], permutation) {
			links = append(links, &c.links[source][target])
			if operand[separatorIndex] == '-' {
				links = append(links, &c.links[target][source])
			}
		}
	}
	return links
}

func applyLinkFault(links []*link, random *rand.Rand, action string) {
	delay, bytesPerSecond := 50*time.Millisecond+drawDuration(random, 400*time.Millisecond), int64(32<<10)<<random.IntN(4)
	for _, link := range links {
		switch action {
		case "cut":
			link.isCut.Store(true)
		case "block":
			link.blockedCount.Store(link.connectionCount.Load())
		case "delay":
			link.delay.Store(int64(delay))
		case "limit":
			link.bytesPerSecond.Store(bytesPerSecond)
		}
	}
}

func applyFault(ctx context.Context, random *rand.Rand, c *cluster, n *node, action string) error {
	oldCopy := n.basePath + ".copy"
	switch action {
	case "start":
		return n.start()
	case "kill":
		return n.stop(syscall.SIGKILL)
	case "terminate":
		return n.stop(syscall.SIGTERM)
	case "pause":
		return n.sendSignal(syscall.SIGSTOP)
	case "resume":
		return n.sendSignal(syscall.SIGCONT)
	case "copy":
		if err := n.sendSignal(syscall.SIGSTOP); err != nil {
			return err
		}
		sleep(ctx, 50*time.Millisecond) // the signal is asynchronous
		return errors.Join(replaceDirectory(oldCopy, n.DataDirectory), n.sendSignal(syscall.SIGCONT))
	case "rollback":
		return replaceDirectory(n.DataDirectory, oldCopy)
	case "wipe":
		return os.RemoveAll(n.DataDirectory)
	case "forget":
		return os.RemoveAll(n.DataDirectory + ".peers.watermarks")
	case "assert":
		return c.runLineal(ctx, n.Command[0], []string{n.URL}, "admin", "assert-disk-current")
	case "truncate":
		return truncateLargestFile(filepath.Join(n.DataDirectory, "db"))
	case "corrupt":
		return corruptTables(filepath.Join(n.DataDirectory, "db"))
	case "drain", "activate":
		arguments := []string{"admin", action, n.getFlag("--node-id")}
		if action == "drain" {
			arguments = append(arguments, "--no-wait")
		}
		return c.runLineal(ctx, n.Command[0], c.urls, arguments...)
	case "remove":
		return c.removeNode(ctx, n)
	case "join":
		return c.joinNode(n)
	case "supervise": // a node with a damaged file may exit, and its supervisor restarts it
		return waitUntil(ctx, func() error {
			if !n.isRunning() {
				return errors.Join(errors.New("node has exited"), n.start())
			}
			return c.checkHealth(ctx)
		})
	}
	return applySystemFault(ctx, random, n, action)
}

func replaceDirectory(destination, source string) error {
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	return os.CopyFS(destination, os.DirFS(source))
}

// corruptTables inverts one byte in each table and write-ahead log.
func corruptTables(directory string) error {
	paths, err := filepath.Glob(filepath.Join(directory, "[0-9]*.*"))
	if err != nil {
		return err
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err == nil && len(content) > 0 {
			content[len(content)/3] ^= 0xff
			err = os.WriteFile(path, content, 0o600)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func truncateLargestFile(directory string) error {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	var files []os.FileInfo
	for _, entry := range entries {
		file, err := entry.Info()
		if err != nil {
			return err
		}
		files = append(files, file)
	}
	largest := slices.MaxFunc(files, func(a, b os.FileInfo) int { return int(a.Size() - b.Size()) })
	return os.Truncate(filepath.Join(directory, largest.Name()), largest.Size()/2)
}
