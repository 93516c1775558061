package main

// Faults of nodes and their disks, and membership changes. One goroutine injects all of them.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

var maxOutageMs int

func waitDuringFault(ctx context.Context) {
	sleepRandomly(ctx, 0, min(maxOutageMs, chooseItem(300, 2500, maxOutageMs)))
}

func copyDirectory(source, target string) {
	exitOnError(os.RemoveAll(target))
	exitOnError(exec.Command("cp", "-a", "--sparse=always", source, target).Run())
}

func (r *run) getOldCopyPath(n *node) string {
	return filepath.Join(r.directory, fmt.Sprint("node", n.memberID, ".old"))
}

func (r *run) injectNodeFault(ctx context.Context, name string) {
	r.restartExitedNodes()
	r.removeDrainedNode()
	n, startTime, detail := chooseItem(r.listMembers()...), getTime(), ""
	switch name {
	case "kill", "terminate":
		if !n.stopProcess(map[string]syscall.Signal{"kill": syscall.SIGKILL, "terminate": syscall.SIGTERM}[name]) {
			r.faults.writeViolation("O16 shutdown", "node %d was running 40 s after SIGTERM", n.memberID)
		}
		_, dataErr := os.Stat(n.dataDirectory)
		if _, err := os.Stat(r.getOldCopyPath(n)); strings.Contains(r.nodeFaults, "restore") && dataErr == nil && (err != nil || rand.IntN(2) == 0) {
			copyDirectory(n.dataDirectory, r.getOldCopyPath(n))
		}
		waitDuringFault(ctx)
		r.startNode(n)
	case "power-loss":
		injectPowerLoss(n)
		waitDuringFault(ctx)
		r.startNode(n)
	case "clock-jump":
		// The wall clock stays within the tokens' lifetime.
		wallSeconds, monotonicSeconds := chooseItem[int64](0, -86400, -600, -5, 5, 600), chooseItem[int64](0, 0, 1, 4, 70, 400, 4000)
		detail = fmt.Sprintf("wall %+d s, monotonic %+d s, error: %v", wallSeconds, monotonicSeconds, n.shiftClocks(wallSeconds, monotonicSeconds))
		if waitDuringFault(ctx); wallSeconds > 0 {
			_ = n.shiftClocks(-wallSeconds, 0)
		}
	case "kill-all", "power-loss-all":
		members := r.listMembers()
		if name == "power-loss-all" {
			injectPowerLoss(members...)
		}
		for _, other := range members {
			other.sendSignal(syscall.SIGKILL)
		}
		for _, index := range rand.Perm(len(members)) {
			<-members[index].exited
			sleepRandomly(ctx, 0, 500)
			r.startNode(members[index])
		}
	case "pause":
		n.sendSignal(syscall.SIGSTOP)
		waitDuringFault(ctx)
		n.sendSignal(syscall.SIGCONT)
	case "drain":
		if n.isRetiring {
			return
		}
		_, _ = r.runCommand(time.Duration(200+rand.IntN(chooseItem(1000, 8000)))*time.Millisecond, "admin", "drain", fmt.Sprint(n.memberID))
		r.injectNodeFault(ctx, chooseItem("kill", "pause"))
		_, _ = r.runCommand(30*time.Second, "admin", "activate", fmt.Sprint(n.memberID))
	case "join":
		index := slices.IndexFunc(r.nodes, func(spare *node) bool { return !spare.isMember.Load() })
		if index < 0 {
			return
		}
		n = r.nodes[index]
		r.lastMemberID++
		n.memberID, n.identityFlags, n.isRetiring, n.hasDataLoss = r.lastMemberID, nil, false, false
		exitOnError(os.RemoveAll(n.dataDirectory))
		r.assignPeerAddress(n)
		r.startNode(n)
		n.isMember.Store(true)
	case "retire":
		if members := r.listMembers(); len(members) <= r.nodeCount || slices.ContainsFunc(members, func(member *node) bool { return member.isRetiring }) {
			return
		}
		n.isRetiring = true
		r.removeDrainedNode()
	case "remove-dead":
		if len(r.listMembers()) <= r.nodeCount || !r.permitDataLoss(ctx, n) {
			return
		}
		n.stopProcess(syscall.SIGKILL)
		n.isRetiring = true
		for deadline := time.Now().Add(20 * time.Second); n.isMember.Load() && time.Now().Before(deadline); time.Sleep(300 * time.Millisecond) {
			if _, err := r.runCommand(5*time.Second, "admin", "remove", fmt.Sprint(n.memberID)); err == nil {
				n.isMember.Store(false)
			}
		}
		if detail = fmt.Sprint("removed: ", !n.isMember.Load()); n.isMember.Load() {
			r.startNode(n)
		}
	case "change-address":
		// The documents permit one change at a time.
		if !r.waitWithoutNetworkFaults(30 * time.Second) {
			return
		}
		n.stopProcess(chooseItem(syscall.SIGKILL, syscall.SIGTERM))
		r.assignPeerAddress(n)
		waitDuringFault(ctx)
		r.startNode(n)
	case "fill-disk":
		detail = r.fillDisk(ctx, n)
	case "slow-disk", "slow-read", "sync-error", "write-error", "read-error":
		if name == "read-error" && !r.permitDataLoss(ctx, n) {
			return
		}
		detail = r.injectSystemCallFault(ctx, n, name)
	case "corrupt":
		if !r.permitDataLoss(ctx, n) {
			return
		}
		detail = r.corruptFile(n)
	case "wipe", "restore":
		if _, err := os.Stat(r.getOldCopyPath(n)); name == "restore" && err != nil || !r.permitDataLoss(ctx, n) {
			return
		}
		startTime = getTime()
		n.stopProcess(syscall.SIGKILL)
		exitOnError(os.RemoveAll(n.dataDirectory))
		if name == "restore" {
			copyDirectory(r.getOldCopyPath(n), n.dataDirectory)
		}
		waitDuringFault(ctx)
		r.startNode(n)
	default:
		exitOnError(fmt.Errorf("unknown node fault %q", name))
	}
	r.faults.writeEntry(Entry{Kind: "fault", Source: "node " + name, Node: n.number, StartTime: startTime, Text: fmt.Sprint("ID ", n.memberID, " ", detail)})
	r.restartExitedNodes()
}

func (r *run) waitWithoutNetworkFaults(timeout time.Duration) bool {
	r.networkMutex.Lock()
	defer r.networkMutex.Unlock()
	return r.waitUntilHealthy(timeout)
}

// permitDataLoss waits until the previous loss is repaired: E1 permits one replica at a time.
func (r *run) permitDataLoss(ctx context.Context, n *node) bool {
	if r.hasRecentDataLoss && (!r.waitWithoutNetworkFaults(30*time.Second) || !sleepRandomly(ctx, 500, 2500)) {
		return false
	}
	// Damage to a file can stay undetected, so only its node may lose data afterwards.
	if r.corruptedNode != nil && r.corruptedNode != n || !n.isMember.Load() {
		return false
	}
	r.hasRecentDataLoss, n.hasDataLoss = true, true
	return true
}

// removeDrainedNode advances a retirement by one step, so that other faults fall into it.
func (r *run) removeDrainedNode() {
	for _, n := range r.listMembers() {
		if !n.isRetiring {
			continue
		}
		if _, err := r.runCommand(700*time.Millisecond, "admin", "drain", fmt.Sprint(n.memberID)); err != nil {
			continue
		}
		if _, err := r.runCommand(2*time.Second, "admin", "remove", fmt.Sprint(n.memberID)); err == nil {
			n.isMember.Store(false)
			r.faults.writeEntry(Entry{Kind: "fault", Source: "node remove", Node: n.number, Text: fmt.Sprint("ID ", n.memberID)})
			n.stopProcess(syscall.SIGTERM)
		}
	}
}

func (r *run) finishRetirements(timeout time.Duration) {
	for deadline := time.Now().Add(timeout); slices.ContainsFunc(r.listMembers(), func(n *node) bool { return n.isRetiring }); time.Sleep(300 * time.Millisecond) {
		if time.Now().After(deadline) {
			output, _ := r.runCommand(5*time.Second, "status")
			r.faults.writeViolation("R13 retirement", "a node was not removed %v after the last fault: %s", timeout, output)
			return
		}
		r.restartExitedNodes()
		r.removeDrainedNode()
	}
}

// fillDisk needs the volume to be a tmpfs. The node may exit, and is also started on the full disk.
func (r *run) fillDisk(ctx context.Context, n *node) string {
	var statistics syscall.Statfs_t
	exitOnError(syscall.Statfs(n.volume, &statistics))
	file, err := os.Create(filepath.Join(n.volume, "filler"))
	exitOnError(err)
	freeSize := chooseItem[int64](0, 0, 100<<10, 1<<20, 100<<20)
	_ = syscall.Fallocate(int(file.Fd()), 0, 0, int64(statistics.Bavail)*statistics.Bsize-freeSize-1<<20) // The node may have written meanwhile.
	if freeSize == 0 {
		_, _ = file.Seek(0, 2)
		_, _ = file.Write(make([]byte, 2<<20))
	}
	file.Close()
	sleepRandomly(ctx, 1000, 6000)
	hasExited := n.hasExited()
	if hasExited || rand.IntN(2) == 0 {
		n.stopProcess(syscall.SIGKILL)
		r.startNode(n)
		sleepRandomly(ctx, 1000, 3000)
	}
	exitOnError(os.Remove(file.Name()))
	if time.Sleep(500 * time.Millisecond); n.hasExited() {
		r.startNode(n)
	}
	return fmt.Sprintf("free size %d, exited: %t", freeSize, hasExited)
}

// injectSystemCallFault attaches strace to the node for a while.
func (r *run) injectSystemCallFault(ctx context.Context, n *node, name string) string {
	calls, effect := "fsync,fdatasync", fmt.Sprint("error=EIO:when=", 1+rand.IntN(20))
	var filters []string
	switch name {
	case "slow-disk":
		effect = fmt.Sprint("delay_enter=", chooseItem(50_000, 400_000, 4_000_000))
	case "slow-read":
		calls, effect = "pread64", fmt.Sprint("delay_enter=", chooseItem(50_000, 400_000, 2_000_000))
	case "read-error":
		calls, effect = "pread64", "error=EIO:when=1+5"
	case "write-error":
		calls = "write,pwrite64"
		for _, path := range listDatabaseFiles(n) {
			filters = append(filters, "-P", path)
		}
	}
	tracer := startProcess(filepath.Join(r.directory, "strace.log"), append([]string{"strace", "-f", "-qq", "-o", "/dev/null", "-p", fmt.Sprint(n.command.Process.Pid), "-e", "trace=" + calls, "-e", "inject=" + calls + ":" + effect}, filters...)...)
	sleepRandomly(ctx, 1000, 6000)
	tracer.stopProcess(syscall.SIGTERM)
	time.Sleep(500 * time.Millisecond)
	hasExited := n.hasExited()
	if hasExited && !strings.HasPrefix(name, "slow-") {
		r.startNode(n)
	}
	return fmt.Sprintf("%s, exited: %t", effect, hasExited)
}

func listDatabaseFiles(n *node) (paths []string) {
	_ = filepath.Walk(filepath.Join(n.dataDirectory, "db"), func(path string, information os.FileInfo, err error) error {
		if err == nil && information.Mode().IsRegular() && information.Size() > 0 {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

// corruptFile damages one file of a stopped node.
func (r *run) corruptFile(n *node) string {
	n.stopProcess(chooseItem(syscall.SIGKILL, syscall.SIGTERM))
	defer r.startNode(n)
	paths := listDatabaseFiles(n)
	if len(paths) == 0 {
		return ""
	}
	r.corruptedNode = n
	path, mode := chooseItem(paths...), chooseItem("flip", "flip", "zero", "truncate", "delete")
	data, err := os.ReadFile(path)
	exitOnError(err)
	offset := rand.IntN(max(1, len(strings.TrimRight(string(data), "\x00"))))
	switch mode {
	case "flip":
		data[offset] ^= 1 << rand.IntN(8)
	case "zero":
		clear(data[offset&^4095 : min(len(data), offset&^4095+4096)])
	case "truncate":
		data = data[:offset]
	}
	if exitOnError(os.WriteFile(path, data, 0o600)); mode == "delete" {
		exitOnError(os.Remove(path))
	}
	return fmt.Sprint(mode, " ", filepath.Base(path), " at offset ", offset)
}
