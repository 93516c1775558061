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
)

// faultScripts are sequences of "action:nodes". The digits index a fresh
// permutation of the nodes. Only node 0 ever loses data, and "heal" waits until
// it has caught up, as the fault model requires.
var faultScripts = []string{
	"kill:0 sleep start:0",
	"kill:01 sleep start:0 sleep start:1",
	"kill:012 start:0 sleep start:12",
	"terminate:0 start:0",
	"pause:0 sleep sleep resume:0",
	"pause:01 sleep resume:0 sleep resume:1",
	"pause:0 sleep sleep pause:12 resume:0 sleep resume:12",
	"kill:0 wipe:0 start:0 heal",
	"kill:0 wipe:0 start:0 sleep kill:0 start:0 kill:1 start:1 heal",
	"kill:0 rollback:0 start:0 heal",
	"kill:0 truncate:0 start:0 supervise:0",
	// Only nodes 0 and 2 have the newest events. Node 0 loses them while node 2 is away.
	"pause:1 sleep sleep kill:02 wipe:0 resume:1 start:0 sleep sleep start:2 heal",
	"kill:1 copy:0 sleep sleep kill:02 rollback:0 start:01 sleep sleep start:2 heal",
	"pause:1 copy:0 sleep sleep pause:2 kill:0 rollback:0 start:0 resume:1 sleep sleep resume:2 heal",
	// The leader may still count node 0's acknowledgements.
	"copy:0 sleep kill:0 rollback:0 start:0 sleep pause:1 sleep resume:1 heal",
}

// moveScripts need a spare node. They fail nodes while replicas move.
var moveScripts = []string{
	"copy:0 drain:0 sleep sleep sleep sleep sleep activate:0 kill:0 rollback:0 start:0 heal",
	"drain:0 sleep kill:1 sleep start:1 sleep kill:012 start:012 sleep activate:0",
	"drain:1 sleep sleep kill:0 wipe:0 start:0 heal activate:1",
	"drain:0 sleep pause:1 sleep sleep resume:1 pause:0 sleep resume:0 activate:0",
}

// finalFaultScript runs last, because a node finds this damage only when it
// reads the data. Until then, no other replica may lose any.
const finalFaultScript = "kill:0 corrupt:0 start:0 supervise:0 sleep kill:1 start:1 sleep supervise:0"

// lossyFaultScript is outside the fault model: every replica loses data.
const lossyFaultScript = "sleep copy:012 sleep sleep sleep kill:012 rollback:012 start:012 heal"

// injectFaults runs whole scripts until endTime. All nodes run when it returns.
func injectFaults(ctx context.Context, c *cluster, random *rand.Rand, scripts []string, endTime time.Time) error {
	for _, node := range c.Nodes {
		if err := applyFault(ctx, c, node, "copy"); err != nil {
			return err
		}
	}
	for {
		for _, index := range random.Perm(len(scripts)) {
			if sleep(ctx, drawDuration(random, 2*time.Second)); ctx.Err() != nil {
				return ctx.Err()
			}
			if time.Now().After(endTime) {
				return runFaultScript(ctx, c, random, finalFaultScript)
			}
			if err := runFaultScript(ctx, c, random, scripts[index]); err != nil {
				return err
			}
		}
	}
}

func runFaultScript(ctx context.Context, c *cluster, random *rand.Rand, script string) error {
	permutation := random.Perm(len(c.Nodes))
	log.Printf("node indexes %v: %s", permutation, script)
	for step := range strings.FieldsSeq(script) {
		action, digits, _ := strings.Cut(step, ":")
		var err error
		switch action {
		case "sleep":
			sleep(ctx, 200*time.Millisecond+drawDuration(random, 1500*time.Millisecond))
		case "heal":
			err = waitUntil(ctx, func() error { return c.checkHealth(ctx) })
		}
		for _, digit := range digits {
			err = errors.Join(err, applyFault(ctx, c, c.Nodes[permutation[digit-'0']], action))
		}
		if err != nil {
			return fmt.Errorf("faults %q, step %s: %w", script, step, err)
		}
	}
	return nil
}

func applyFault(ctx context.Context, c *cluster, n *node, action string) error {
	oldCopy := n.DataDirectory + ".copy"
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
	case "truncate":
		return truncateLargestFile(filepath.Join(n.DataDirectory, "db"))
	case "corrupt":
		return corruptTables(filepath.Join(n.DataDirectory, "db"))
	case "drain", "activate":
		nodeID := n.Command[slices.Index(n.Command, "--node-id")+1]
		arguments := []string{"admin", action, nodeID}
		if action == "drain" {
			arguments = append(arguments, "--no-wait")
		}
		return runLineal(ctx, n.Command[0], c.urls, arguments...)
	case "supervise": // a node with a damaged file may exit, and its supervisor restarts it
		return waitUntil(ctx, func() error {
			if !n.isRunning() {
				return errors.Join(errors.New("node has exited"), n.start())
			}
			return c.checkHealth(ctx)
		})
	}
	return fmt.Errorf("unknown fault action %q", action)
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
