package cluster

import (
	"os/exec"
	"syscall"
)

// NewChildCommand returns a command whose process does not outlive this one, and
// does not get the terminal's interrupt before this one has handled it.
func NewChildCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(arguments[0], arguments[1:]...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	return command
}
