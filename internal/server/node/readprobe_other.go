//go:build !linux

package node

func bypassPageCache(uintptr) {}
