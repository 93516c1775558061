package cluster

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayedWritesStayInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var node Node
		var target bytes.Buffer
		writer, startTime := shapedWriter{target: &target, sender: &node.network, receiver: new(networkInterface)}, time.Now()
		end := node.Delay(time.Second)
		fmt.Fprint(&writer, "a")
		fmt.Fprint(&writer, "b")
		end()
		fmt.Fprint(&writer, "c")
		writer.drain()
		require.Equal(t, "abc", target.String())
		require.Equal(t, time.Second, time.Since(startTime))
	})
}

func TestConnectionsShareTheBandwidthOfEachDirection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var node, other Node
		defer node.LimitBandwidth(8)()
		var group sync.WaitGroup
		startTime := time.Now()
		for _, ends := range [][2]*Node{{&node, &other}, {&node, &other}, {&other, &node}} {
			group.Go(func() {
				writer := shapedWriter{target: io.Discard, sender: &ends[0].network, receiver: &ends[1].network}
				for range 100 {
					_, _ = writer.Write(make([]byte, 10_000))
				}
			})
		}
		group.Wait()
		require.InDelta(t, 2, time.Since(startTime).Seconds(), 0.01)
	})
}

func TestInterceptedSyncIsDelayed(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("slow_disk requires Linux")
	}
	const delay = 300 * time.Millisecond
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	p, startTime := &process{Cmd: NewChildCommand("sync", path), exited: make(chan struct{})}, time.Now()
	defer close(p.exited)
	require.NoError(t, startIntercepted(p, func() time.Duration { return delay }))
	require.NoError(t, p.Wait())
	require.GreaterOrEqual(t, time.Since(startTime), delay)
}
