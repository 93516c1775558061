package main

// Volumes that lose their unsynced writes.

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	ext4ShutdownRequest = 0x8004587d // EXT4_IOC_SHUTDOWN
	ext4NoLogFlush      = 2          // EXT4_GOING_FLAGS_NOLOGFLUSH
	loopDeviceMajor     = 7
)

func createLoopVolume(volume string) {
	exitOnError(exec.Command("mkfs.ext4", "-q", "-m", "0", volume+".img", "2G").Run())
	mountLoopVolume(volume)
}

// mountLoopVolume disables the periodic journal commit and the flush at a rename, which would hide a missing fsync.
func mountLoopVolume(volume string) {
	if output, err := exec.Command("mount", "-o", "loop,commit=600,noauto_da_alloc,noinit_itable,discard", volume+".img", volume).CombinedOutput(); err != nil {
		exitOnError(fmt.Errorf("mount volume=%s: %w: %s", volume, err, output))
	}
}

// shutDownVolume makes the file system discard its dirty pages and its uncommitted journal.
func shutDownVolume(volume string) {
	directory, err := os.Open(volume)
	exitOnError(err)
	defer directory.Close()
	var status unix.Stat_t
	exitOnError(unix.Fstat(int(directory.Fd()), &status))
	// On an unmounted volume, the request would shut down the machine's own file system.
	backingFile, _ := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/loop/backing_file", loopDeviceMajor, unix.Minor(status.Dev)))
	if unix.Major(status.Dev) != loopDeviceMajor || string(backingFile) != volume+".img\n" {
		exitOnError(fmt.Errorf("volume=%s is not mounted from its image", volume))
	}
	exitOnError(unix.IoctlSetPointerInt(int(directory.Fd()), ext4ShutdownRequest, ext4NoLogFlush))
}

// injectPowerLoss kills nodes and discards their unsynced writes.
func injectPowerLoss(nodes ...*node) {
	for _, n := range nodes {
		n.sendSignal(syscall.SIGKILL)
	}
	for _, n := range nodes {
		shutDownVolume(n.volume)
	}
	for _, n := range nodes {
		<-n.exited
		exitOnError(syscall.Unmount(n.volume, 0))
		mountLoopVolume(n.volume)
	}
}
