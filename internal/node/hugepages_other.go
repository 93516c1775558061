//go:build !linux

package node

func reserveHeap(int64) (requestHugePages func()) { return func() {} }
