//go:build unix

package main

import (
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// postgres is a real server that listens only on a socket in its directory.
type postgres struct {
	t                           *testing.T
	programDirectory, directory string
	credential                  *syscall.Credential
	process                     *exec.Cmd
}

func startPostgres(t *testing.T) *postgres {
	// Debian keeps the server's programs outside PATH.
	candidates, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb")
	path, err := exec.LookPath("initdb")
	if err != nil && len(candidates) > 0 {
		path, err = candidates[len(candidates)-1], nil
	}
	if err != nil && os.Getenv("CI") == "" {
		t.Skip("PostgreSQL is not installed")
	}
	require.NoError(t, err)
	// Another user cannot enter t.TempDir, and its path may be too long for a socket.
	directory, err := os.MkdirTemp("/tmp", "lineal-postgres-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	p := &postgres{t: t, programDirectory: filepath.Dir(path), directory: directory}
	if os.Getuid() == 0 { // PostgreSQL refuses to run as root.
		account, err := user.Lookup("nobody")
		require.NoError(t, err)
		userID, _ := strconv.Atoi(account.Uid)
		groupID, _ := strconv.Atoi(account.Gid)
		require.NoError(t, os.Chown(directory, userID, groupID))
		p.credential = &syscall.Credential{Uid: uint32(userID), Gid: uint32(groupID)}
	}
	output, err := p.newCommand("initdb", "-D", "data", "-U", "postgres", "-A", "trust", "-E", "UTF8", "--no-locale", "--no-sync").CombinedOutput()
	require.NoError(t, err, "%s", output)
	p.start()
	t.Cleanup(p.crash)
	return p
}

func (p *postgres) newCommand(program string, arguments ...string) *exec.Cmd {
	command := exec.Command(filepath.Join(p.programDirectory, program), arguments...)
	command.Dir, command.SysProcAttr = p.directory, &syscall.SysProcAttr{Credential: p.credential}
	return command
}

func (p *postgres) getURL() string { return "postgres:///postgres?user=postgres&host=" + p.directory }

func (p *postgres) start() {
	p.process = p.newCommand("postgres", "-D", "data", "-k", p.directory, "-h", "")
	require.NoError(p.t, p.process.Start())
}

// crash ends every process of the server without a checkpoint, so that its next start runs crash recovery.
func (p *postgres) crash() {
	require.NoError(p.t, p.process.Process.Signal(syscall.SIGQUIT))
	_ = p.process.Wait() // The exit status depends on how far the server had started.
}
