//go:build unix

package main

import (
	"os"
	"syscall"

	"github.com/wistera/lineal/internal/base/filemode"
)

func checkNodePlatform() error { return nil }

// restrictNewFiles exists because Pebble has no option for the modes of its files.
func restrictNewFiles() { syscall.Umask(filemode.GroupAndOthers) }

// requestExit also works on a paused process. It fails only if the process has already exited.
func requestExit(process *os.Process) {
	_ = process.Signal(syscall.SIGTERM)
	_ = process.Signal(syscall.SIGCONT)
}

// createTransientFile returns a file that disappears with the process.
func createTransientFile(prefix string) (*os.File, error) {
	file, err := os.CreateTemp("", prefix)
	if err != nil {
		return nil, err
	}
	return file, os.Remove(file.Name())
}
