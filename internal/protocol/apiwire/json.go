package apiwire

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// This file parses with jsontext, not encoding/json, which matches field names in any
// case, accepts repeated fields, and turns distinct malformed IDs into equal ones.

var errUnknownField = errors.New("unknown field")

// scanner splits one JSON object or array into its raw values.
type scanner struct {
	decoder jsontext.Decoder
	buffer  bytes.Buffer
}

var scanners = sync.Pool{New: func() any { return new(scanner) }}

// scanValues calls visit with each raw value in data, which must be an object or an
// array as opening says. Names count as values. The values are slices of data.
func scanValues(data []byte, opening jsontext.Kind, visit func(value []byte) error) error {
	s := scanners.Get().(*scanner)
	// Payloads may have duplicate names and unpaired surrogates.
	s.buffer = *bytes.NewBuffer(data)
	s.decoder.Reset(&s.buffer, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	defer func() {
		s.buffer = bytes.Buffer{}
		s.decoder.Reset(&s.buffer)
		scanners.Put(s)
	}()
	token, err := s.decoder.ReadToken()
	if err == nil && token.Kind() != opening {
		return newInvalidError("found %.32q, expected %c", bytes.TrimSpace(data), opening)
	}
	for err == nil && s.decoder.PeekKind() != '}' && s.decoder.PeekKind() != ']' {
		var value jsontext.Value
		if value, err = s.decoder.ReadValue(); err == nil {
			end := int(s.decoder.InputOffset())
			if err := visit(data[end-len(value) : end : end]); err != nil {
				return err
			}
		}
	}
	if err == nil {
		_, err = s.decoder.ReadToken()
	}
	if err != nil {
		return describeSyntaxError(err)
	}
	if rest := bytes.TrimLeft(data[s.decoder.InputOffset():], " \t\r\n"); len(rest) > 0 {
		return newInvalidError("JSON value is followed by %.16q at byte %d", rest, len(data)-len(rest))
	}
	return nil
}

func describeSyntaxError(err error) error {
	syntaxError, isMatch := errors.AsType[*jsontext.SyntacticError](err)
	if !isMatch || errors.Is(err, io.ErrUnexpectedEOF) {
		return newInvalidError("JSON value is incomplete")
	}
	return newInvalidError("malformed JSON at byte %d: %v", syntaxError.ByteOffset, syntaxError.Err)
}

// scanObject calls decodeField with each field of the object in data. It returns
// errUnknownField for a name that it does not know, which is an error if isStrict.
func scanObject(data []byte, isStrict bool, decodeField func(name, value []byte) error) error {
	var name []byte
	decodedNames := make([][]byte, 0, 8)
	return scanValues(data, '{', func(value []byte) (err error) {
		if name == nil {
			name, err = unquote(value)
			return err
		}
		if slices.ContainsFunc(decodedNames, func(decoded []byte) bool { return bytes.Equal(decoded, name) }) {
			return newInvalidError("field %q is given twice", name)
		}
		switch err = decodeField(name, value); {
		case err == nil:
			decodedNames = append(decodedNames, name)
		case !errors.Is(err, errUnknownField):
			return fmt.Errorf("%s: %w", name, err)
		case isStrict:
			return newInvalidError("unknown field %.64q", name)
		}
		name = nil
		return nil
	})
}

// decodeList decodes a JSON array, or null as nil. It stops at maxCount elements,
// because an element takes far more memory than its shortest encoding.
func decodeList[T any](data []byte, maxCount int, decodeElement func([]byte) (T, error)) ([]T, error) {
	if isNull(data) {
		return nil, nil
	}
	elements := []T{}
	err := scanValues(data, '[', func(value []byte) error {
		if len(elements) == maxCount {
			return fmt.Errorf("more than %d elements: %w", maxCount, eventlog.ErrTooLarge)
		}
		element, err := decodeElement(value)
		if err != nil {
			return fmt.Errorf("index %d: %w", len(elements), err)
		}
		elements = append(elements, element)
		return nil
	})
	return elements, err
}

func isNull(value []byte) bool { return string(value) == "null" }

// unquote leaves the check for UTF-8 to the caller, unless value has escapes.
func unquote(value []byte) ([]byte, error) {
	if value[0] != '"' {
		return nil, newInvalidError("found %.32q, expected a string", value)
	}
	if bytes.IndexByte(value, '\\') < 0 {
		return value[1 : len(value)-1], nil
	}
	text, err := jsontext.AppendUnquote(nil, value)
	if err != nil {
		return nil, newInvalidError("string %.64q has an unpaired surrogate or is not UTF-8", value)
	}
	return text, nil
}

// decodeString decodes null as the empty string.
func decodeString(value []byte) (string, error) {
	if isNull(value) {
		return "", nil
	}
	text, err := unquote(value)
	return string(text), err
}

// decodeNumber decodes null as 0.
func decodeNumber(value []byte) (uint64, error) {
	number, err := strconv.ParseUint(string(value), 10, 64)
	if err != nil && !isNull(value) {
		return 0, newInvalidError("found %.32q, expected a non-negative integer", value)
	}
	return number, nil
}

// decodeCursor decodes null as nil.
func decodeCursor(value []byte) (*eventlog.SignedCursor, error) {
	token, err := decodeString(value)
	if err != nil || isNull(value) {
		return nil, err
	}
	cursor, err := eventlog.ParseSignedCursor(token)
	return &cursor, err
}

// appendString appends value, which must be UTF-8, as a JSON string.
func appendString(text []byte, value string) []byte {
	text, _ = jsontext.AppendQuote(text, value) // It fails only for invalid UTF-8.
	return text
}
