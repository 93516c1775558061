package apiwire

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/wistera/lineal/internal/eventlog"
)

// decodeStrictly decodes exactly one JSON value and refuses unknown fields, which
// are usually misspelled ones.
func decodeStrictly(data []byte, value any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return describeJSONError(err)
	}
	if rest := bytes.TrimSpace(data[decoder.InputOffset():]); len(rest) > 0 {
		return newInvalidError("JSON value is followed by %.16q at byte %d", rest, decoder.InputOffset())
	}
	return nil
}

// describeJSONError replaces the Go type names in the errors of encoding/json.
func describeJSONError(err error) error {
	if errors.Is(err, eventlog.ErrInvalid) || errors.Is(err, eventlog.ErrTooLarge) {
		return err
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return newInvalidError("JSON value is incomplete")
	}
	if syntaxError, isMatch := errors.AsType[*json.SyntaxError](err); isMatch {
		return newInvalidError("malformed JSON at byte %d: %v", syntaxError.Offset, err)
	}
	if typeError, isMatch := errors.AsType[*json.UnmarshalTypeError](err); isMatch {
		if typeError.Field == "" {
			return newInvalidError("found a JSON %.64s, expected an object", typeError.Value)
		}
		return newInvalidError("field %q cannot be a JSON %.64s", typeError.Field, typeError.Value)
	}
	return newInvalidError("%.256s", strings.TrimPrefix(err.Error(), "json: "))
}

// exactString is a string that decodes without loss. encoding/json replaces invalid
// UTF-8 and unpaired surrogates with U+FFFD, which would make distinct IDs equal.
type exactString string

var escapePattern = regexp.MustCompile(`(?i)\\ud[89ab]..\\ud[c-f]..|\\ud[89a-f]|\\.`)

func (s *exactString) UnmarshalJSON(data []byte) error {
	if !utf8.Valid(data) {
		return newInvalidError("string %.64q is not UTF-8", data)
	}
	if data[0] == '"' && bytes.IndexByte(data, '\\') < 0 {
		*s = exactString(data[1 : len(data)-1])
		return nil
	}
	if err := json.Unmarshal(data, (*string)(s)); err != nil || !strings.ContainsRune(string(*s), utf8.RuneError) {
		return err
	}
	const unpairedMatchSize = len(`\ud8`)
	for match := escapePattern.FindIndex(data); match != nil; match = escapePattern.FindIndex(data) {
		if match[1]-match[0] == unpairedMatchSize {
			return newInvalidError("string %.64q has an unpaired surrogate", *s)
		}
		data = data[match[1]:]
	}
	return nil
}

// decodeList decodes a JSON array, or null as nil. It stops at maxCount elements,
// because an element takes far more memory than its shortest encoding.
func decodeList[T any](field string, data []byte, maxCount int) ([]T, error) {
	if len(data) == 0 || string(data) == "null" {
		return nil, nil
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if token, _ := decoder.Token(); token != json.Delim('[') {
		return nil, newInvalidError("%s is not an array", field)
	}
	elements := []T{}
	for index := 0; decoder.More(); index++ {
		if index == maxCount {
			return nil, fmt.Errorf("%s has more than %d elements: %w", field, maxCount, eventlog.ErrTooLarge)
		}
		elements = append(elements, *new(T))
		if err := decoder.Decode(&elements[index]); err != nil {
			return nil, fmt.Errorf("%s[%d]: %w", field, index, describeJSONError(err))
		}
	}
	return elements, nil
}

// appendString appends value, which must be UTF-8, as a JSON string. Unlike
// json.Marshal it allocates nothing, and exports call it several times per event.
func appendString(text []byte, value string) []byte {
	const hexDigits = "0123456789abcdef"
	text = append(text, '"')
	startIndex := 0
	for index := range len(value) {
		character := value[index]
		if character >= ' ' && character != '"' && character != '\\' {
			continue
		}
		text, startIndex = append(text, value[startIndex:index]...), index+1
		switch character {
		case '"', '\\':
			text = append(text, '\\', character)
		case '\n':
			text = append(text, `\n`...)
		default:
			text = append(text, '\\', 'u', '0', '0', hexDigits[character>>4], hexDigits[character&0xf])
		}
	}
	return append(append(text, value[startIndex:]...), '"')
}
