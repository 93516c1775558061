//go:build !linux

package datadir

func bypassPageCache(uintptr) {}
