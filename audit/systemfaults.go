package main

// Faults below the process: they need Linux, root and strace.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	ext4ShutdownRequest = 0x8004587d // EXT4_IOC_SHUTDOWN
	ext4NoLogFlush      = 2          // EXT4_GOING_FLAGS_NOLOGFLUSH
	loopDeviceMajor     = 7
	volumeSize          = "2G"
)

func runProgram(command ...string) error {
	if output, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w: %s", command, err, output)
	}
	return nil
}

// moveToVolume gives a stopped node a file system of its own, on a loop device.
func (n *node) moveToVolume() error {
	n.volume = n.basePath + ".volume"
	if err := errors.Join(os.Mkdir(n.volume, 0o700), runProgram("mkfs.ext4", "-q", "-m", "0", n.volume+".img", volumeSize), n.mountVolume()); err != nil {
		return err
	}
	peerFiles, _ := filepath.Glob(n.DataDirectory + ".peers*") // the pattern is valid
	err := runProgram(append([]string{"mv", "-t", n.volume, n.DataDirectory}, peerFiles...)...)
	n.DataDirectory = filepath.Join(n.volume, filepath.Base(n.DataDirectory))
	n.setFlag("--data-dir", n.DataDirectory)
	return errors.Join(err, runProgram("sync", "-f", n.volume))
}

// mountVolume disables the periodic journal commit and the flush at a rename, which would hide a missing fsync.
func (n *node) mountVolume() error {
	return runProgram("mount", "-o", "loop,commit=600,noauto_da_alloc,noinit_itable,discard", n.volume+".img", n.volume)
}

// discardUnsyncedWrites makes the file system of a stopped node lose its dirty pages and its uncommitted journal.
func (n *node) discardUnsyncedWrites() error {
	directory, err := os.Open(n.volume)
	if err != nil {
		return err
	}
	defer directory.Close()
	var status unix.Stat_t
	if err := unix.Fstat(int(directory.Fd()), &status); err != nil {
		return err
	}
	// On an unmounted volume, the request would shut down the machine's own file system.
	device := uint64(status.Dev) //nolint:unconvert // the type depends on the platform
	backingFile, _ := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/loop/backing_file", unix.Major(device), unix.Minor(device)))
	if unix.Major(device) != loopDeviceMajor || string(backingFile) != n.volume+".img\n" {
		return fmt.Errorf("volume %q is not mounted from its image", n.volume)
	}
	if err := errors.Join(unix.IoctlSetPointerInt(int(directory.Fd()), ext4ShutdownRequest, ext4NoLogFlush), directory.Close()); err != nil {
		return err
	}
	return errors.Join(runProgram("umount", n.volume), n.mountVolume())
}

// fillVolume leaves at most freeSize bytes.
func (n *node) fillVolume(freeSize int64) error {
	var statistics unix.Statfs_t
	if err := unix.Statfs(n.volume, &statistics); err != nil {
		return err
	}
	size := int64(statistics.Bavail)*int64(statistics.Bsize) - freeSize //nolint:unconvert // the type depends on the platform
	// A failure for lack of space has filled the volume too.
	err := runProgram("fallocate", "-l", strconv.FormatInt(size, 10), filepath.Join(n.volume, "filler"))
	if errors.Is(err, exec.ErrNotFound) {
		return err
	}
	return nil
}

// injectIntoCalls delays or fails system calls of the node until the step "detach".
func (n *node) injectIntoCalls(ctx context.Context, calls, effect string) (err error) {
	n.tracer, err = startProcess(n.basePath+".strace.log", "strace", "-f", "-qq", "-o", os.DevNull,
		"-p", strconv.Itoa(n.process.Pid), "-e", "trace="+calls, "-e", "inject="+calls+":"+effect)
	if err != nil {
		return err
	}
	return waitUntil(ctx, func() error {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.process.Pid))
		if n.isRunning() && !bytes.Contains(status, fmt.Appendf(nil, "TracerPid:\t%d\n", n.tracer.Process.Pid)) {
			return fmt.Errorf("strace has not attached to pid=%d", n.process.Pid)
		}
		return nil
	})
}

const detachTimeout = 10 * time.Second

func (n *node) detachTracer() {
	if n.tracer != nil {
		_ = n.tracer.Process.Signal(syscall.SIGTERM) // it ends with the node too
		// strace can wait for ever for the threads of a node that exits while it detaches.
		process := n.tracer.Process
		defer time.AfterFunc(detachTimeout, func() { _ = process.Kill() }).Stop()
		_ = n.tracer.Wait()
		n.tracer = nil
	}
}

func applySystemFault(ctx context.Context, random *rand.Rand, n *node, action string) error {
	switch action {
	case "unsync":
		return n.discardUnsyncedWrites()
	case "fill":
		return n.fillVolume(pickOne(random, []int64{0, 1 << 20, 100 << 20}))
	case "free":
		return os.Remove(filepath.Join(n.volume, "filler"))
	case "slowsync":
		return n.injectIntoCalls(ctx, "fsync,fdatasync", fmt.Sprint("delay_enter=", pickOne(random, []int{50_000, 400_000, 4_000_000})))
	case "slowread":
		return n.injectIntoCalls(ctx, "pread64", fmt.Sprint("delay_enter=", pickOne(random, []int{50_000, 400_000, 2_000_000})))
	case "failsync":
		return n.injectIntoCalls(ctx, "fsync,fdatasync", fmt.Sprint("error=EIO:when=", 1+random.IntN(20)))
	case "detach":
		n.detachTracer()
		return nil
	case "shift":
		return n.shiftClocks(pickOne(random, []int64{0, -86400, -600, -5, 5, 600}), pickOne(random, []int64{0, 1, 4, 70, 400, 4000}))
	}
	return fmt.Errorf("unknown fault action %q", action)
}
