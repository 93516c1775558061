package client

import (
	"bytes"
	"sync"
)

const (
	arenaCallCount = 32
	// arenaBufferSize is also what an app holds in memory if it keeps one small payload.
	arenaBufferSize = 8 << 10
)

// callArena allocates the arguments of many calls of a Reducer at once. It hands out no
// memory twice, because the app may keep an event. See journal/sdk-parity.md.
type callArena struct {
	calls  []reducerCall
	buffer []byte
}

var callArenas = sync.Pool{New: func() any { return new(callArena) }}

func (a *callArena) allocateCall() *reducerCall {
	if len(a.calls) == 0 {
		a.calls = make([]reducerCall, arenaCallCount)
	}
	call := &a.calls[0]
	a.calls = a.calls[1:]
	return call
}

// cloneBytes limits the capacity of the copy, so that an append cannot overwrite the next one.
func (a *callArena) cloneBytes(data []byte) []byte {
	size := len(data)
	if size == 0 || size > arenaBufferSize/8 {
		return bytes.Clone(data)
	}
	if size > len(a.buffer) {
		a.buffer = make([]byte, arenaBufferSize)
	}
	clone := a.buffer[:size:size]
	a.buffer = a.buffer[size:]
	copy(clone, data)
	return clone
}
