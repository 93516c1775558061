package structure

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
)

// ErrMalformed marks a message that no Encoder produces.
var ErrMalformed = errors.New("malformed structured data")

// reader consumes a section or a template. After a failure it returns zeros.
type reader struct {
	data      []byte
	offset    int
	hasFailed bool
}

func (r *reader) isAtEnd() bool { return r.offset >= len(r.data) }

// readUvarint accepts at most 8 bytes and 53 bits, which a float64 holds.
func (r *reader) readUvarint() int64 {
	var value int64
	for shift := 0; shift < 56 && r.offset < len(r.data); shift += 7 {
		octet := r.data[r.offset]
		r.offset++
		if value |= int64(octet&0x7f) << shift; octet < 0x80 && value < 1<<53 {
			return value
		}
	}
	r.hasFailed = true
	return 0
}

// readIndex returns a uvarint that is less than count.
func (r *reader) readIndex(count int) int {
	if value := r.readUvarint(); value < int64(count) {
		return int(value)
	}
	r.hasFailed = true
	return 0
}

func (r *reader) readVarint() int64 {
	value := r.readUvarint()
	return value>>1 ^ -(value & 1)
}

func (r *reader) readBytes(size int) []byte {
	if size > len(r.data)-r.offset {
		r.hasFailed = true
		return nil
	}
	r.offset += size
	return r.data[r.offset-size : r.offset]
}

// readTerminated returns the bytes before the next 0.
func (r *reader) readTerminated() []byte {
	text, rest, isFound := bytes.Cut(r.data[r.offset:], []byte{0})
	r.offset, r.hasFailed = len(r.data)-len(rest), r.hasFailed || !isFound
	return text
}

// maxOperand bounds sizes, indexes and arguments.
const maxOperand = 1 << 28

// Decoder decodes the messages of one Encoder, in order. After an error it must be Reset.
type Decoder struct {
	state
	sections [sectionCount]reader
	plain    []byte
	// markOffset is the start of the bytes that opLengthPrefix counts.
	markOffset int
	author     []byte
	hasFailed  bool
}

// NewDecoder returns a Decoder in the initial state.
func NewDecoder() *Decoder {
	d := &Decoder{}
	d.Reset()
	return d
}

// Reset returns to the initial state.
func (d *Decoder) Reset() { d.reset() }

var decoders = sync.Pool{New: func() any { return &Decoder{} }}

// Decode decodes a message that was encoded in the initial state.
func Decode(message []byte, plainSize int) ([]byte, error) {
	d := decoders.Get().(*Decoder)
	defer decoders.Put(d)
	d.Reset()
	return d.Decode(message, plainSize)
}

// Decode returns the plainSize bytes that message encodes. Its time and memory are
// linear in len(message) and plainSize, which the caller must bound.
func (d *Decoder) Decode(message []byte, plainSize int) ([]byte, error) {
	header := reader{data: message}
	for index := range binarySection {
		d.sections[index] = reader{data: header.readBytes(header.readIndex(maxOperand))}
	}
	d.sections[binarySection] = reader{data: message[header.offset:]}
	// The spare byte is for appendUnpacked.
	d.plain, d.hasFailed = make([]byte, 0, plainSize+1), header.hasFailed
	defer func() { d.sections, d.plain, d.author = [sectionCount]reader{}, nil, nil }()
	for !d.hasFailed && !d.sections[numberSection].isAtEnd() {
		d.decodeItem(plainSize)
	}
	isInvalid := func(section reader) bool { return section.hasFailed || !section.isAtEnd() }
	if d.hasFailed || len(d.plain) != plainSize || slices.ContainsFunc(d.sections[:], isInvalid) {
		return nil, fmt.Errorf("message of %d bytes, at byte %d of plain_size=%d: %w", len(message), len(d.plain), plainSize, ErrMalformed)
	}
	return d.plain, nil
}

func (d *Decoder) readOperand() int { return d.sections[numberSection].readIndex(maxOperand) }

func (d *Decoder) readText() []byte { return d.sections[textSection].readBytes(d.readOperand()) }

func (d *Decoder) getEntry(t *table, index int64) []byte {
	if index < 0 || index >= int64(t.getCount()) {
		d.hasFailed = true
		return nil
	}
	return t.get(int(index))
}

func (d *Decoder) decodeItem(plainSize int) {
	var template reader
	switch code := d.readOperand(); code {
	case itemField:
		d.addField(d.readText())
	case itemNewTemplate:
		templates := &d.sections[templateSection]
		template.data = templates.readBytes(templates.readIndex(maxOperand))
		d.templates.add(template.data, templateLimit)
	default:
		template.data = d.getEntry(&d.templates, int64(code-itemFirstTemplate))
	}
	d.markOffset = len(d.plain)
	for !d.hasFailed && !template.isAtEnd() {
		startOffset := len(d.plain)
		code := opcode(template.readIndex(int(opAuthorIncrement) + 1))
		field, argument := template.readIndex(d.fields.getCount()), template.readIndex(maxOperand)
		d.plain = append(d.plain, d.fields.get(field)...)
		d.runInstruction(code, field, argument)
		// Each instruction must produce output, so plainSize bounds their number.
		if template.hasFailed || len(d.plain) == startOffset || len(d.plain) > plainSize {
			d.hasFailed = true
		}
	}
}

func (d *Decoder) runInstruction(code opcode, field, argument int) {
	switch code {
	case opLengthPrefix:
		d.insertLengthPrefix()
	case opUvarint:
		d.plain = binary.AppendUvarint(d.plain, uint64(argument))
		d.markOffset = len(d.plain)
	case opNewAuthor:
		author := d.readText()
		d.appendAuthor(author, d.authors.add(author, authorLimit))
	case opKnownAuthor:
		index := d.readOperand()
		d.appendAuthor(d.getEntry(&d.authors, int64(index)), index)
	case opCurrentAuthor:
		d.plain = append(d.plain, d.author...)
	case opBytes:
		d.plain = append(d.plain, d.readText()...)
	case opNewValue:
		d.appendNewValue(field, argument)
	case opConstant:
		d.appendKnownValue(field, int64(argument))
	case opReference:
		d.appendKnownValue(field, int64(d.values.getCount()-1-d.readOperand()))
	case opAuthorValue:
		d.appendKnownValue(field, *d.getAuthorRegister(field)+int64(argument))
	case opNumber:
		d.appendNumber(field, argument, d.sections[numberSection].readVarint())
	case opFieldDelta:
		d.appendNumber(field, argument, d.fieldRegisters[field]+d.sections[numberSection].readVarint())
	case opAuthorDelta:
		d.appendNumber(field, argument, *d.getAuthorRegister(field)+d.sections[numberSection].readVarint())
	case opAuthorIncrement:
		d.appendNumber(field, argument, *d.getAuthorRegister(field)+1)
	}
}

func (d *Decoder) insertLengthPrefix() {
	var buffer [binary.MaxVarintLen64]byte
	prefix := binary.AppendUvarint(buffer[:0], uint64(len(d.plain)-d.markOffset))
	d.plain = append(d.plain, prefix...)
	copy(d.plain[d.markOffset+len(prefix):], d.plain[d.markOffset:])
	copy(d.plain[d.markOffset:], prefix)
	d.markOffset = len(d.plain)
}

func (d *Decoder) appendAuthor(author []byte, index int) {
	d.author, d.plain = author, append(d.plain, author...)
	d.selectAuthor(index)
	d.insertLengthPrefix()
}

func (d *Decoder) appendKnownValue(field int, index int64) {
	d.plain = append(d.plain, d.getEntry(&d.values, index)...)
	*d.getAuthorRegister(field) = index
}

func (d *Decoder) appendNewValue(field, packing int) {
	startOffset := len(d.plain)
	if packing == packingText {
		d.plain = append(d.plain, d.sections[textSection].readTerminated()...)
	} else {
		characterCount := uuidDigitCount
		if !isUUIDPacking(packing) {
			characterCount = d.readOperand()
		}
		packed := d.sections[binarySection].readBytes(getPackedSize(packing, characterCount))
		if packing >= packingCount || d.sections[binarySection].hasFailed {
			d.hasFailed = true
			return
		}
		d.plain = appendUnpacked(d.plain, packed, packing, characterCount)
	}
	*d.getAuthorRegister(field) = int64(d.addValue(d.plain[startOffset:]))
}

func (d *Decoder) appendNumber(field, argument int, number int64) {
	d.fieldRegisters[field], *d.getAuthorRegister(field) = number, number
	magnitude := uint64(max(number, -number))
	if magnitude > maxNumber {
		d.hasFailed = true
		return
	}
	if number < 0 {
		d.plain = append(d.plain, '-')
	}
	if argument >= firstPatternArgument {
		startOffset := len(d.plain)
		d.plain = append(d.plain, d.getEntry(&d.fields, int64(argument-firstPatternArgument))...)
		for offset := len(d.plain) - 1; offset >= startOffset && magnitude > 0; offset-- {
			if d.plain[offset] == '0' {
				d.plain[offset], magnitude = '0'+byte(magnitude%10), magnitude/10
			}
		}
		return
	}
	var text [firstPatternArgument + 1]byte
	offset := len(text)
	for digitCount := 0; magnitude > 0 || digitCount <= argument; digitCount++ {
		if digitCount == argument && argument > 0 {
			offset--
			text[offset] = '.'
		}
		offset--
		text[offset], magnitude = '0'+byte(magnitude%10), magnitude/10
	}
	d.plain = append(d.plain, text[offset:]...)
}
