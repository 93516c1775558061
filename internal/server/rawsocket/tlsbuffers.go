package rawsocket

import (
	"bytes"
	"crypto/tls"
	"net"
	"reflect"
	"sync"
	"unsafe"
)

// A tls.Conn keeps its read buffers for life: 4 KB after a handshake, and up to 40 KB after an
// upload. It has no method to release them, so this file replaces them while they are empty. If
// a release of Go changes the fields, it does nothing, and a test fails. See journal/tls-connections.md.

// recordBufferSize holds the largest record, and the room that crypto/tls wants after it.
const recordBufferSize = 18 << 10

var recordBuffers = sync.Pool{New: func() any { return new([recordBufferSize]byte) }}

// The offsets in a tls.Conn of the received records, the unread plaintext among them, and the received handshake messages.
var (
	recordsOffset   = findTLSField[bytes.Buffer]("rawInput")
	plaintextOffset = findTLSField[bytes.Reader]("input")
	handshakeOffset = findTLSField[bytes.Buffer]("hand")
)

// findTLSField returns -1 unless tls.Conn has a field with name and the type T.
func findTLSField[T any](name string) (offset int) {
	if field, isFound := reflect.TypeFor[tls.Conn]().FieldByName(name); isFound && len(field.Index) == 1 && field.Type == reflect.TypeFor[T]() {
		return int(field.Offset)
	}
	return -1
}

type readBuffers struct {
	records, handshake *bytes.Buffer
	plaintext          *bytes.Reader
}

// findEmptyBuffers reports false if conn has no TLS, or has input that it has not returned.
func findEmptyBuffers(conn net.Conn) (buffers readBuffers, isFound bool) {
	secure, isTLS := conn.(*tls.Conn)
	if !isTLS || min(recordsOffset, plaintextOffset, handshakeOffset) < 0 {
		return buffers, false
	}
	base := unsafe.Pointer(secure)
	buffers = readBuffers{
		records: (*bytes.Buffer)(unsafe.Add(base, recordsOffset)), handshake: (*bytes.Buffer)(unsafe.Add(base, handshakeOffset)),
		plaintext: (*bytes.Reader)(unsafe.Add(base, plaintextOffset)),
	}
	return buffers, buffers.records.Len()+buffers.handshake.Len()+buffers.plaintext.Len() == 0
}

// LendReadBuffer spares the next reads of a TLS connection the allocation of a buffer. It must not overlap a read.
func LendReadBuffer(conn net.Conn) {
	if buffers, isFound := findEmptyBuffers(conn); isFound && buffers.records.Cap() == 0 {
		*buffers.records = *bytes.NewBuffer(recordBuffers.Get().(*[recordBufferSize]byte)[:0])
	}
}

// ReclaimReadBuffers frees the buffers of a TLS connection that has no unread input. It must not overlap a read.
func ReclaimReadBuffers(conn net.Conn) {
	buffers, isFound := findEmptyBuffers(conn)
	if !isFound {
		return
	}
	buffers.records.Reset()
	released := buffers.records.Bytes()
	*buffers.records, *buffers.handshake, *buffers.plaintext = bytes.Buffer{}, bytes.Buffer{}, bytes.Reader{}
	if cap(released) == recordBufferSize {
		recordBuffers.Put((*[recordBufferSize]byte)(released[:recordBufferSize]))
	}
}
