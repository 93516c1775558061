package schemas

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
)

// The validator computes exactly, so a number such as 1e999999 would take it milliseconds.
const (
	maxNumberLength = 400
	maxExponent     = 400
	// A long number counts as several values.
	digitsPerValue = 32
)

// valueDecoder builds the values that the validator takes. Unlike json.Unmarshal, it keeps numbers
// exact and bounds them, and refuses repeated members, on which devices might disagree.
type valueDecoder struct {
	jsontext.Decoder
	source                    bytes.Buffer
	valueCount, maxValueCount int
}

var valueDecoders = sync.Pool{New: func() any { return new(valueDecoder) }}

func decodeValue(text []byte, maxValueCount int) (value any, valueCount int, err error) {
	d := valueDecoders.Get().(*valueDecoder)
	defer valueDecoders.Put(d)
	// The decoder reads a bytes.Buffer in place.
	d.source, d.valueCount, d.maxValueCount = *bytes.NewBuffer(text), 0, maxValueCount
	d.Reset(&d.source, jsontext.AllowInvalidUTF8(true))
	value, err = d.readValue()
	return value, d.valueCount, err
}

func (d *valueDecoder) readValue() (any, error) {
	if d.valueCount++; d.valueCount > d.maxValueCount {
		return nil, fmt.Errorf("it has more than %d values", d.maxValueCount)
	}
	token, err := d.ReadToken()
	if err != nil {
		return nil, err
	}
	switch token.Kind() {
	case '{':
		return d.readObject()
	case '[':
		return d.readArray()
	case '"':
		return token.String(), nil
	case '0':
		return d.parseNumber(token.String())
	case 'n':
		return nil, nil
	}
	return token.Bool(), nil
}

func (d *valueDecoder) readObject() (any, error) {
	members := map[string]any{}
	for {
		token, err := d.ReadToken()
		if err != nil || token.Kind() == '}' {
			return members, err
		}
		name := token.String()
		if members[name], err = d.readValue(); err != nil {
			return nil, err
		}
	}
}

func (d *valueDecoder) readArray() (any, error) {
	elements := []any{}
	for d.PeekKind() != ']' {
		element, err := d.readValue()
		if err != nil {
			return nil, err
		}
		elements = append(elements, element)
	}
	_, err := d.ReadToken()
	return elements, err
}

func (d *valueDecoder) parseNumber(text string) (any, error) {
	exponent, err := 0, error(nil)
	if index := strings.IndexAny(text, "eE"); index >= 0 {
		exponent, err = strconv.Atoi(text[index+1:])
	}
	if err != nil || len(text) > maxNumberLength || exponent > maxExponent || exponent < -maxExponent {
		return nil, fmt.Errorf("number %.32s exceeds %d characters or an exponent of %d", text, maxNumberLength, maxExponent)
	}
	d.valueCount += (len(text) + max(exponent, -exponent)) / digitsPerValue
	return json.Number(text), nil
}
