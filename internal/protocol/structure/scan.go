package structure

import (
	"bytes"
	"encoding/binary"
)

// record holds the parts of the canonical encoding of an event. Package eventlog
// defines that encoding, and imports this package.
type record struct {
	clientID, id, eventType []byte
	scopeTag                int
	// keys holds the conflict keys, each with its length prefix.
	keys, data []byte
}

// cutLength accepts only a minimal uvarint, because a Decoder produces no other.
func cutLength(data []byte) (length int, rest []byte, isValid bool) {
	value, size := binary.Uvarint(data)
	if size <= 0 || value > uint64(len(data)-size) || size > 1 && data[size-1] == 0 {
		return 0, nil, false
	}
	return int(value), data[size:], true
}

func cutString(data []byte) (value, rest []byte, isValid bool) {
	length, rest, isValid := cutLength(data)
	return rest[:length], rest[length:], isValid
}

// cutRecord checks only its last step, because a failed step leaves no input for the next.
func cutRecord(data []byte) (r record, rest []byte, isValid bool) {
	r.clientID, rest, _ = cutString(data)
	r.id, rest, _ = cutString(rest)
	r.eventType, rest, _ = cutString(rest)
	r.scopeTag, rest, _ = cutLength(rest)
	r.keys = rest
	for index := 1; index < r.scopeTag && len(rest) > 0; index++ {
		_, rest, _ = cutString(rest)
	}
	r.keys = r.keys[:len(r.keys)-len(rest)]
	r.data, rest, isValid = cutString(rest)
	return r, rest, isValid
}

// minIDKeySize is the size from which the key of a JSON object may be an ID.
const minIDKeySize = 20

// isDelimiter marks the characters that end a number, true, false or null.
var isDelimiter = [256]bool{
	'"': true, ',': true, ':': true, '[': true, ']': true, '{': true, '}': true, ' ': true, '\t': true, '\r': true, '\n': true,
}

// encodeJSON encodes each value in data, with the text before it as the literal of its field.
// It returns the text after the last value. data need not be valid JSON.
func (e *Encoder) encodeJSON(data []byte) (trailer []byte) {
	literalOffset := 0
	for offset := 0; offset < len(data); {
		switch character := data[offset]; {
		case character == '"':
			startOffset := offset + 1
			endOffset := findClosingQuote(data, startOffset)
			value := data[startOffset:endOffset]
			offset = endOffset + 1
			if isKey := offset < len(data) && data[offset] == ':'; isKey && (len(value) < minIDKeySize || choosePacking(value) == packingText) {
				continue
			}
			// The padding of base64 joins the next literal.
			for range 2 {
				if len(value) > minPackedSize && value[len(value)-1] == '=' {
					value = value[:len(value)-1]
				}
			}
			if len(value) == 0 {
				// Every instruction needs output, so the opening quote stands in for the value.
				startOffset--
				value = data[startOffset:endOffset]
			}
			e.encodeString(e.findField(data[literalOffset:startOffset]), value)
			literalOffset = startOffset + len(value)
		case isDelimiter[character]:
			offset++
		default:
			startOffset := offset
			for offset < len(data) && !isDelimiter[data[offset]] {
				offset++
			}
			field, token := e.findField(data[literalOffset:startOffset]), data[startOffset:offset]
			if number, scale, isValid := parseDecimal(token); isValid {
				e.encodeNumber(field, scale, number)
			} else {
				e.encodeValue(field, token)
			}
			literalOffset = offset
		}
	}
	return data[literalOffset:]
}

// findClosingQuote returns the end of the string whose content starts at startOffset.
func findClosingQuote(data []byte, startOffset int) int {
	for offset := startOffset; ; offset++ {
		distance := bytes.IndexByte(data[offset:], '"')
		if distance < 0 {
			return len(data)
		}
		offset += distance
		backslashCount := 0
		for data[offset-1-backslashCount] == '\\' {
			backslashCount++
		}
		if backslashCount%2 == 0 {
			return offset
		}
	}
}

// parseDecimal returns the digits of text as a number, and how many follow the point.
// It accepts only what Decoder.appendNumber produces. text must not be empty.
func parseDecimal(text []byte) (number int64, scale int, isValid bool) {
	isNegative := text[0] == '-'
	if isNegative {
		text = text[1:]
	}
	if len(text) == 0 || len(text) > maxDigitCount+1 || len(text) > 1 && text[0] == '0' && text[1] != '.' {
		return 0, 0, false
	}
	for index, character := range text {
		switch {
		case isDigit(character):
			number = 10*number + int64(character-'0')
		case character == '.' && scale == 0 && index > 0 && index < len(text)-1:
			scale = len(text) - 1 - index
		default:
			return 0, 0, false
		}
	}
	if isNegative {
		return -number, scale, number != 0 && number <= maxNumber
	}
	return number, scale, number <= maxNumber
}

// A pattern, such as a timestamp, has a size within these bounds, and more digits than other characters.
const (
	minPatternSize = 10
	maxPatternSize = 35
)

// extractDigits moves the last digits of value to number, and leaves zeros in pattern, which uses buffer.
func extractDigits(buffer *[maxPatternSize]byte, value []byte) (pattern []byte, number int64, isValid bool) {
	if len(value) < minPatternSize || len(value) > maxPatternSize || !isDigit(value[0]) || !isDigit(value[1]) {
		return nil, 0, false
	}
	pattern = buffer[:copy(buffer[:], value)]
	digitCount, letterCount, weight := 0, 0, int64(1)
	for index := len(value) - 1; index >= 0; index-- {
		if value[index] >= 'A' {
			letterCount++
		} else if isDigit(value[index]) {
			if digitCount++; digitCount <= maxDigitCount {
				pattern[index], number, weight = '0', number+weight*int64(value[index]-'0'), 10*weight
			}
		}
	}
	// A hexadecimal ID can have few letters too, but would need a new pattern each time.
	isID := computePackingMask(value)&(1<<packingLowerHex|1<<packingUpperHex) != 0 && (letterCount > 0 || digitCount > maxDigitCount)
	return pattern, number, 2*digitCount > len(value) && letterCount <= 2 && !isID
}

// isSeparator marks the characters that end the prefix of an ID.
var isSeparator = [256]bool{'.': true, '/': true, ':': true, '-': true, '_': true, '#': true}

// maxLabelSize bounds the prefix of a random value, such as "sha256:".
const maxLabelSize = 8

// findSuffix returns the offset of the counter or random value that ends value after a prefix, or 0.
func findSuffix(value []byte) int {
	if offset := len(value) - uuidSize; offset >= 0 && hasUUIDHyphens(value[offset:]) {
		return offset
	}
	offset := len(value)
	for offset > 0 && isDigit(value[offset-1]) {
		offset--
	}
	if offset > 0 && offset < len(value) && len(value)-offset <= maxDigitCount && isSeparator[value[offset-1]] && value[offset] != '0' {
		return offset
	}
	for offset := 1; offset <= min(maxLabelSize, len(value)-minPackedSize); offset++ {
		if isSeparator[value[offset-1]] {
			if packing := choosePacking(value[offset:]); packing != packingText && packing != choosePacking(value) {
				return offset
			}
			break
		}
	}
	return 0
}
