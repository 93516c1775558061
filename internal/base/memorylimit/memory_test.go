package memorylimit

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"
)

const mebibyte = 1 << 20

func createRoot(t *testing.T, contents map[string]string) (rootPath string) {
	files := fstest.MapFS{"proc/meminfo": {Data: []byte("MemTotal: 16777216 kB\nMemFree: 1024 kB\nMemAvailable: 12582912 kB\n")}}
	for name, content := range contents {
		files[name] = &fstest.MapFile{Data: []byte(content)}
	}
	rootPath = t.TempDir()
	require.NoError(t, os.CopyFS(rootPath, files))
	require.NoError(t, os.Symlink("7", filepath.Join(rootPath, "proc/self")))
	return rootPath
}

func TestReadLimitsFindsMachineAndCgroups(t *testing.T) {
	machine := Limit{"the machine", 16 << 30, 4 << 30}
	require.Equal(t, []Limit{machine, {"cgroup /jobs", 4096, 123}}, readLimits(createRoot(t, map[string]string{
		"proc/7/cgroup":                     "0::/jobs/run\n",
		"sys/fs/cgroup/jobs/run/memory.max": "max\n",
		"sys/fs/cgroup/jobs/memory.max":     "4096\n",
		"sys/fs/cgroup/jobs/memory.stat":    "anon 100\nfile 3000\nsock 3\nshmem 20\nanon_thp 50\n",
	}), 0), "version 2, with the limit on an ancestor")

	require.Equal(t, []Limit{machine, {"cgroup /", 2048, 120}}, readLimits(createRoot(t, map[string]string{
		"proc/7/cgroup": "5:cpu:/other\n4:memory:/docker/abc\n0::/\n",
		"sys/fs/cgroup/memory/docker/memory.limit_in_bytes": "9223372036854771712\n",
		"sys/fs/cgroup/memory/memory.limit_in_bytes":        "2048\n",
		"sys/fs/cgroup/memory/memory.stat":                  "rss 7\ntotal_cache 900\ntotal_rss 100\ntotal_shmem 20\n",
	}), 0), "version 1, in a container")

	require.Empty(t, readLimits(t.TempDir(), mebibyte))
}

func TestComputeHeadroomUsesTightestLimit(t *testing.T) {
	limits := []Limit{{"the machine", 16 << 30, 14 << 30}, {"cgroup /", 2 << 30, 512 * mebibyte}}
	headroom, err := computeHeadroom(limits)
	require.NoError(t, err)
	require.EqualValues(t, 1<<30, headroom)

	limits[1].UsedSize = 2<<30 - 50*mebibyte
	_, err = computeHeadroom(limits)
	require.ErrorIs(t, err, ErrExhausted)
	require.ErrorContains(t, err, "cgroup / uses 2.0 GiB of 2.0 GiB")
}

// startGuard lets this process grow by allowedSize.
func startGuard(t *testing.T, allowedSize int64) (stop func() error) {
	debug.FreeOSMemory()
	limits := readLimits("/", 1)
	index := slices.IndexFunc(limits, func(limit Limit) bool { return limit.Name == "this process" })
	if index < 0 {
		t.Skip("the system has no /proc")
	}
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- Guard(ctx, limits[index].UsedSize+allowedSize) }()
	return func() error {
		time.Sleep(3 * pollInterval)
		cancel()
		return <-result
	}
}

func TestGuardFailsOnLiveHeap(t *testing.T) {
	stop := startGuard(t, 128*mebibyte)
	live := bytes.Repeat([]byte{1}, 96*mebibyte)
	require.ErrorIs(t, stop(), ErrExhausted)
	runtime.KeepAlive(live)
}

func TestGuardSetsAndRestoresSoftLimit(t *testing.T) {
	initialSoftLimit := debug.SetMemoryLimit(-1)
	stop := startGuard(t, 512*mebibyte)
	require.Eventually(t, func() bool { return debug.SetMemoryLimit(-1) < 512*mebibyte }, 10*time.Second, time.Millisecond)
	require.NoError(t, stop())
	require.Equal(t, initialSoftLimit, debug.SetMemoryLimit(-1))
}
