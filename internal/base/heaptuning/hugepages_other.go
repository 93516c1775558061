//go:build !linux

package heaptuning

type hugePageRange struct{}

func requestHugePages(int64) hugePageRange { return hugePageRange{} }

func (*hugePageRange) populate(int) {}

func (*hugePageRange) setSuspended(bool) {}
