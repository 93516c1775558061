//go:build !amd64

package rawsocket

func prefetchRanges(*writeState) {}
