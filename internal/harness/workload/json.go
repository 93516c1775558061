package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

// maxDepth bounds the nesting of a file. Real files need about 10 levels.
const maxDepth = 48

// parseJSON decodes data into maps, slices and json.Number. Unlike json.Unmarshal,
// it refuses duplicate keys and gives the line of a syntax error.
func parseJSON(data []byte) (any, error) {
	getLine := func(offset int64) int { return 1 + bytes.Count(data[:offset], []byte("\n")) }
	if syntaxError, isFound := errors.AsType[*json.SyntaxError](json.Unmarshal(data, new(json.RawMessage))); isFound {
		return nil, fmt.Errorf("line %d: %w", getLine(max(0, syntaxError.Offset-1)), syntaxError)
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	content, err := decodeValue(decoder, 0)
	if err != nil {
		return nil, fmt.Errorf("line %d: %w", getLine(decoder.InputOffset()), err)
	}
	return content, nil
}

// decodeValue requires syntactically valid input.
func decodeValue(decoder *json.Decoder, depth int) (any, error) {
	token, err := decoder.Token()
	delimiter, isContainer := token.(json.Delim)
	if !isContainer {
		return token, err
	}
	if depth == maxDepth {
		return nil, fmt.Errorf("nesting exceeds %d levels", maxDepth)
	}
	list, members := []any{}, map[string]any{}
	for decoder.More() {
		var key string
		if delimiter == '{' {
			token, _ = decoder.Token()
			key, _ = token.(string)
			if _, isDuplicate := members[key]; isDuplicate {
				return nil, fmt.Errorf("duplicate key %q", key)
			}
		}
		element, err := decodeValue(decoder, depth+1)
		if err != nil {
			return nil, err
		}
		list, members[key] = append(list, element), element
	}
	if _, err = decoder.Token(); delimiter == '{' {
		return members, err
	}
	return list, err
}

// value is a decoded JSON value with its path. Its methods record the first error
// of the document in firstError and then return zero values.
type value struct {
	content    any
	path       string
	firstError *error
}

func (v value) check(isValid bool, format string, arguments ...any) bool {
	if !isValid && *v.firstError == nil {
		*v.firstError = fmt.Errorf("%s: %s", v.path, fmt.Sprintf(format, arguments...))
	}
	return isValid
}

func (v value) checkKind(isValid bool, expected string, arguments ...any) bool {
	if isValid {
		return true
	}
	text, _ := json.Marshal(v.content)
	return v.check(false, "found %.60s, expected %s", text, fmt.Sprintf(expected, arguments...))
}

func (v value) isNull() bool { return v.content == nil }

func (v value) readString() string {
	text, _ := v.content.(string)
	v.checkKind(text != "", "a non-empty string")
	return text
}

func (v value) readBool() bool {
	result, isBool := v.content.(bool)
	v.checkKind(isBool, "true or false")
	return result
}

func (v value) readNumber(low, high float64) float64 {
	text, _ := v.content.(json.Number)
	number, err := text.Float64()
	if !v.checkKind(err == nil && number >= low && number <= high, "a number from %g to %g", low, high) {
		return low
	}
	return number
}

func (v value) readInteger(low, high int) int {
	text, _ := v.content.(json.Number)
	number, err := text.Float64()
	isValid := err == nil && number == math.Floor(number) && number >= float64(low) && number <= float64(high)
	if !v.checkKind(isValid, "an integer from %d to %d", low, high) {
		return low
	}
	return int(number)
}

func (v value) readSeconds() time.Duration {
	return time.Duration(math.Round(v.readNumber(0, maxSeconds) * 1e9))
}

func readOption[T ~string](v value, options ...T) T {
	text, _ := v.content.(string)
	v.checkKind(slices.Contains(options, T(text)), "one of %q", options)
	return T(text)
}

func (v value) readList() []value {
	list, isList := v.content.([]any)
	v.checkKind(isList, "a list")
	elements := make([]value, len(list))
	for index, content := range list {
		elements[index] = value{content, fmt.Sprintf("%s[%d]", v.path, index), v.firstError}
	}
	return elements
}

// object is a value that holds a JSON object.
type object struct {
	value
	members map[string]any
}

// readObject refuses keys other than knownKeys, if any are given.
func (v value) readObject(knownKeys ...string) object {
	members, isObject := v.content.(map[string]any)
	v.checkKind(isObject, "an object")
	result := object{v, members}
	for _, key := range result.listKeys() {
		v.check(len(knownKeys) == 0 || slices.Contains(knownKeys, key), "unknown key %q, expected one of %q", key, knownKeys)
	}
	return result
}

func (o object) listKeys() []string { return slices.Sorted(maps.Keys(o.members)) }

func (o object) hasKey(key string) bool {
	_, isFound := o.members[key]
	return isFound
}

func (o object) getRequired(key string) value {
	o.check(o.hasKey(key), "missing key %q", key)
	return o.getOptional(key, nil)
}

// getOptional takes an int as the default of a number.
func (o object) getOptional(key string, defaultContent any) value {
	content, isFound := o.members[key]
	if !isFound {
		content = defaultContent
		if number, isNumber := content.(int); isNumber {
			content = json.Number(fmt.Sprint(number))
		}
	}
	return value{content, o.path + "." + key, o.firstError}
}

func (o object) readOptionalList(key string) []value { return o.getOptional(key, []any{}).readList() }
