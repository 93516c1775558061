package structure

// maxKeySegmentCount bounds the fields that the segments of keys use.
const maxKeySegmentCount = 8

// AddEntries adds concatenated entries of a view, each a key and a value with length prefixes.
// It adds whatever follows the last well-formed entry like AddBytes.
func (e *Encoder) AddEntries(entries []byte) {
	var segmentFields []int
	for {
		key, rest, _ := cutString(entries)
		value, rest, isValid := cutString(rest)
		if !isValid {
			e.AddBytes(entries)
			return
		}
		// A key is usually a path, whose segments recur in other keys and in values.
		for index := 0; len(key) > 0; index++ {
			if index == len(segmentFields) {
				segmentFields = append(segmentFields, e.defineField(nil))
			}
			size := len(key)
			if index < maxKeySegmentCount-1 {
				size = measureSegment(key)
			}
			e.encodeString(segmentFields[index], key[:size])
			key = key[size:]
		}
		e.addInstruction(opLengthPrefix, 0, 0)
		e.addInstruction(opLengthPrefix, e.findField(e.encodeJSON(value)), 0)
		e.finishItem()
		entries = rest
	}
}

var isPathSeparator = [256]bool{'/': true, ':': true}

// measureSegment returns the size of the leading run of separators, or of other bytes. key must not be empty.
func measureSegment(key []byte) int {
	size := 1
	for size < len(key) && isPathSeparator[key[size]] == isPathSeparator[key[0]] {
		size++
	}
	return size
}
