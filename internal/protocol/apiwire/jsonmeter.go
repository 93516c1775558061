package apiwire

import (
	"fmt"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// JSONMeter is an io.Writer that measures untrusted JSON before encoding/json decodes it,
// because an element takes far more memory than its shortest encoding.
type JSONMeter struct {
	// MaxElementCount bounds the elements of all arrays and the members of all objects together.
	MaxElementCount int

	size, commaCount      int
	isInString, isEscaped bool
}

// Write fails with eventlog.ErrTooLarge beyond MaxElementCount.
func (m *JSONMeter) Write(data []byte) (int, error) {
	for _, character := range data {
		switch {
		case m.isEscaped:
			m.isEscaped = false
		case character == '"':
			m.isInString = !m.isInString
		case m.isInString:
			m.isEscaped = character == '\\'
		case character == ',':
			m.commaCount++
		}
	}
	if m.commaCount >= m.MaxElementCount {
		return 0, fmt.Errorf("JSON value has more than %d elements and members: %w", m.MaxElementCount, eventlog.ErrTooLarge)
	}
	m.size += len(data)
	return len(data), nil
}

// EstimateDecodedSize returns the memory of the text together with its decoded value, whose elements have up to 48 bytes.
func (m *JSONMeter) EstimateDecodedSize() int {
	// A list has two arrays while it grows, and a string triples if it is not UTF-8.
	const elementSize, textFactor = 128, 4
	return textFactor*m.size + elementSize*(m.commaCount+1)
}
