package rawsocket

import (
	"crypto/tls"
	"reflect"
)

// memoryRange is only ever prefetched, so it need not keep its memory alive.
type memoryRange struct{ address, size uintptr }

// writeState locates the objects that a write through TLS reads, one after the other.
type writeState [5]memoryRange

// Prefetch loads what the next TryWrite reads into the processor's cache, without waiting for it. A
// connection's state is cold at each flush, and these misses would be up to an eighth of the cost of a write through
// TLS (journal/cost-of-an-epoch.md). Calling it before the write to another socket hides them.
func (w *Writer) Prefetch() {
	if w.secure != nil {
		prefetchRanges(&w.state)
	}
}

// locateWriteState leaves out what it does not find in this version of crypto/tls. It reads only addresses.
func locateWriteState(secure *tls.Conn, transport *tlsTransport) writeState {
	conn := reflect.ValueOf(secure)
	cipher := followField(conn, "out", "cipher")
	var state writeState
	for index, pointer := range []reflect.Value{conn, cipher, followField(cipher, "aead"), reflect.ValueOf(transport), reflect.ValueOf(transport.Conn)} {
		if pointer.Kind() == reflect.Pointer {
			state[index] = memoryRange{pointer.Pointer(), pointer.Type().Elem().Size()}
		}
	}
	return state
}

// followField returns the content of the interface at path below pointer, or the zero Value.
func followField(pointer reflect.Value, path ...string) reflect.Value {
	value := reflect.Indirect(pointer)
	for _, name := range path {
		if value.Kind() != reflect.Struct {
			return reflect.Value{}
		}
		value = value.FieldByName(name)
	}
	if value.Kind() != reflect.Interface {
		return reflect.Value{}
	}
	return value.Elem()
}
