package atomicfile

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSyncParentAcceptsAnUnreadableDirectory(t *testing.T) {
	parent := t.TempDir()
	directory := filepath.Join(parent, "backup")
	require.NoError(t, os.Mkdir(directory, 0o700))
	require.NoError(t, os.Chmod(parent, 0o300))
	t.Cleanup(func() { require.NoError(t, os.Chmod(parent, 0o700)) })
	// Without capabilities, modes apply to root too. The locked thread ends with the test.
	runtime.LockOSThread()
	var capabilities [2]unix.CapUserData
	require.NoError(t, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &capabilities[0]))

	require.ErrorIs(t, SyncDirectory(parent), os.ErrPermission)
	require.NoError(t, SyncParent(directory))
}
