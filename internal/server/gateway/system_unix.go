//go:build unix

package gateway

import (
	"math"

	"golang.org/x/sys/unix"
)

func getMaxDescriptorCount() int {
	limit := unix.Rlimit{Cur: 1024}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // on failure, assume the traditional limit
	return int(min(limit.Cur, math.MaxInt32))
}
