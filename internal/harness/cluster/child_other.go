//go:build !linux

package cluster

import "os/exec"

// NewChildCommand returns a command whose process gets the terminal's signals too.
func NewChildCommand(arguments ...string) *exec.Cmd {
	return exec.Command(arguments[0], arguments[1:]...)
}
