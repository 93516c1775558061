package main

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/windows"
)

// checkNodePlatform fails, because a node's durability and privacy rest on directory syncs and file modes.
func checkNodePlatform() error {
	return errors.New("nodes do not run on Windows; start them in WSL 2 or a Linux container. The commands other than serve and dev work here")
}

func restrictNewFiles() {}

func requestExit(process *os.Process) { _ = process.Kill() }

func createTransientFile(prefix string) (*os.File, error) {
	return os.OpenFile(filepath.Join(os.TempDir(), prefix+rand.Text()), os.O_RDWR|os.O_CREATE|os.O_EXCL|windows.O_FILE_FLAG_DELETE_ON_CLOSE, 0o600)
}
