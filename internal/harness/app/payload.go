package app

import (
	"bytes"
	"slices"

	"github.com/wistera/lineal/internal/harness/workload"
)

// The keys of a payload, each with the character before it. A quote inside a JSON
// string is escaped, so these patterns match only keys. device_id sorts before all
// of them, so each follows a comma.
var (
	idKey       = []byte(`,"id":`)
	jobKey      = []byte(`,"job_id":`)
	revisionKey = []byte(`,"expected_revision":`)
	typeKey     = []byte(`,"type":`)
)

// findValue returns the offset of the value of a top-level key, or -1.
func findValue(payload, key []byte) int {
	offset := bytes.Index(payload, key)
	if offset < 0 {
		return -1
	}
	// Objects are nested only in arrays.
	if bytes.IndexByte(payload[:offset], '[') < 0 {
		return offset + len(key)
	}
	depth := 0
	for offset = 0; offset < len(payload); offset++ {
		switch payload[offset] {
		case '"':
			offset = findStringEnd(payload, offset)
		case '[':
			depth++
		case ']':
			depth--
		case ',':
			if depth == 0 && bytes.HasPrefix(payload[offset:], key) {
				return offset + len(key)
			}
		}
	}
	return -1
}

// findStringEnd returns the offset of the quote that closes the string at offset.
func findStringEnd(payload []byte, offset int) int {
	for offset++; offset < len(payload) && payload[offset] != '"'; offset++ {
		if payload[offset] == '\\' {
			offset++
		}
	}
	return offset
}

// findUUID returns the UUID under a top-level key, or nil if there is none.
func findUUID(payload, key []byte) []byte {
	offset := findValue(payload, key)
	if offset < 0 || len(payload) < offset+workload.UUIDSize+2 || payload[offset] != '"' {
		return nil
	}
	return payload[offset+1 : offset+1+workload.UUIDSize]
}

// FindPayloadID returns the id in a payload, or nil if it has none. Every version
// of an event has the same id.
func FindPayloadID(payload []byte) []byte { return findUUID(payload, idKey) }

// cutRevision returns the payload before the key expected_revision and after its value.
func cutRevision(payload []byte) (before, after []byte) {
	offset, size := findValue(payload, revisionKey), len("null")
	if payload[offset] == '"' {
		size = workload.UUIDSize + 2
	}
	return payload[:offset-len(revisionKey)], payload[offset+size:]
}

func replaceRevision(payload, revision []byte) []byte {
	before, after := cutRevision(payload)
	return slices.Concat(before, revisionKey, workload.AppendRevision(nil, revision), after)
}

// rejectPayload removes expected_revision and adds the suffix to the type.
func rejectPayload(payload []byte) []byte {
	before, after := cutRevision(payload)
	typeEnd := findStringEnd(after, findValue(after, typeKey))
	return slices.Concat(before, after[:typeEnd], []byte(workload.RejectedSuffix), after[typeEnd:])
}
