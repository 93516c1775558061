package rawsocket

//go:noescape
func prefetchRanges(state *writeState)
