package textfile

import (
	"encoding/binary"
	"fmt"
	"unicode/utf16"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// NewDecoder removes a byte order mark. If that says UTF-16, it converts the text to UTF-8.
func NewDecoder() transform.Transformer {
	return transform.Chain(&surrogateCheck{}, unicode.BOMOverride(transform.Nop))
}

// surrogateCheck fails on an unpaired surrogate in UTF-16, which the library's decoder would silently replace.
type surrogateCheck struct {
	hasStarted bool
	// order is nil for other encodings.
	order          binary.ByteOrder
	lineBreakCount int
}

func (c *surrogateCheck) Reset() { *c = surrogateCheck{} }

func (c *surrogateCheck) Transform(destination, source []byte, atEOF bool) (destinationSize, sourceSize int, err error) {
	if !c.hasStarted {
		if len(source) < 2 && !atEOF {
			return 0, 0, transform.ErrShortSrc
		}
		orders := map[string]binary.ByteOrder{"\xff\xfe": binary.LittleEndian, "\xfe\xff": binary.BigEndian}
		c.hasStarted, c.order = true, orders[string(source[:min(len(source), 2)])]
	}
	if c.order == nil {
		return transform.Nop.Transform(destination, source, atEOF)
	}
	for sourceSize < len(source) && err == nil {
		rest, size := source[sourceSize:], 2
		if len(rest) >= 2 && utf16.IsSurrogate(rune(c.order.Uint16(rest))) {
			size = 4
		}
		switch {
		case len(rest) < size && !atEOF:
			err = transform.ErrShortSrc
		case len(rest) < size || (size == 4 && utf16.DecodeRune(rune(c.order.Uint16(rest)), rune(c.order.Uint16(rest[2:]))) == '\uFFFD'):
			err = fmt.Errorf("line %d: the UTF-16 text has an unpaired surrogate or half a code unit", c.lineBreakCount+1)
		case sourceSize+size > len(destination):
			err = transform.ErrShortDst
		default:
			if sourceSize += size; c.order.Uint16(rest) == '\n' {
				c.lineBreakCount++
			}
		}
	}
	return copy(destination, source[:sourceSize]), sourceSize, err
}
