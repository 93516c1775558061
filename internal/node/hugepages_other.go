//go:build !linux

package node

func reserveHeap(int64) (setHugePages func(isEnabled bool)) { return func(bool) {} }
