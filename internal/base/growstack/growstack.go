// Package growstack saves a new goroutine the repeated growth of its stack.
package growstack

// size covers a flush or a read through TLS.
const size = 12 << 10

// Grow makes the runtime allocate the stack in one step. Called first in a goroutine, it
// copies one frame, where three later steps would each copy and adjust a deep stack.
//
//go:noinline
func Grow() {
	var frame [size]byte
	retain(frame[:])
}

//go:noinline
func retain([]byte) {}
