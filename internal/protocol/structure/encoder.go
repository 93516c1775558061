package structure

import (
	"encoding/binary"
	"sync"
	"unsafe"
)

// Encoder encodes a sequence of messages, each of which may refer to the earlier ones.
type Encoder struct {
	state
	authorIndex, fieldIndex, templateIndex, valueIndex hashIndex
	// statistics has an element for each field.
	statistics []fieldStatistics
	// The fields of the parts of a record before its data, or 0 before the first record.
	idField, typeField, keyField int

	sections [sectionCount][]byte
	// template holds the instructions of the current item, and operands its part of
	// numberSection. That follows the item's code, which depends on the whole template.
	template, operands []byte
	// text is its part of textSection, which follows that of the definitions that it needs.
	text   []byte
	author []byte
	output []byte
}

// NewEncoder returns an Encoder in the initial state.
func NewEncoder() *Encoder {
	e := &Encoder{}
	e.Reset()
	return e
}

// Reset returns to the initial state. It must not be called within a message.
func (e *Encoder) Reset() {
	e.reset()
	for _, index := range []*hashIndex{&e.authorIndex, &e.fieldIndex, &e.templateIndex, &e.valueIndex} {
		index.reset()
	}
	e.statistics = append(e.statistics[:0], fieldStatistics{})
	e.idField, e.typeField, e.keyField = 0, 0, 0
}

// IsFull reports whether e has stopped learning values, so that a Reset is due.
func (e *Encoder) IsFull() bool { return !e.values.hasCapacity(maxValueSize, valueLimit) }

// GetSize returns the memory that e holds, in bytes.
func (e *Encoder) GetSize() int {
	size := 8*(cap(e.authorRegisters)+cap(e.fieldRegisters)) + cap(e.statistics)*int(unsafe.Sizeof(fieldStatistics{}))
	for _, t := range []*table{&e.authors, &e.fields, &e.templates, &e.values} {
		size += cap(t.data) + 4*cap(t.offsets)
	}
	for _, index := range []*hashIndex{&e.authorIndex, &e.fieldIndex, &e.templateIndex, &e.valueIndex} {
		size += 4 * cap(index.slots)
	}
	for _, section := range e.sections {
		size += cap(section)
	}
	return size + cap(e.template) + cap(e.operands) + cap(e.text) + cap(e.output)
}

// Message is an encoded message. It is valid until the next use of its Encoder.
type Message struct {
	Data []byte
	// Parts divides Data into the pieces that compress best with separate entropy tables.
	// Some may be empty.
	Parts [sectionCount][]byte
}

// minPartSize is the size from which an entropy table for a section is worth its bytes.
const minPartSize = 192

// Finish returns the message of everything that was added since the previous one.
func (e *Encoder) Finish() Message {
	var endOffsets [sectionCount]int
	e.output, e.author = e.output[:0], nil
	for index, section := range e.sections {
		if index != binarySection {
			e.output = binary.AppendUvarint(e.output, uint64(len(section)))
		}
		e.output = append(e.output, section...)
		e.sections[index], endOffsets[index] = section[:0], len(e.output)
	}
	message, startOffset := Message{Data: e.output}, 0
	for index, endOffset := range endOffsets {
		if endOffset-startOffset >= minPartSize || index == binarySection {
			message.Parts[index], startOffset = e.output[startOffset:endOffset], endOffset
		}
	}
	return message
}

var encoders = sync.Pool{New: func() any { return &Encoder{} }}

// BorrowEncoder calls use with an Encoder in the initial state, which use must not retain.
func BorrowEncoder(use func(*Encoder)) {
	e := encoders.Get().(*Encoder)
	e.Reset()
	use(e)
	encoders.Put(e)
}

// AddBytes adds data, which has no known structure, to the message.
func (e *Encoder) AddBytes(data []byte) {
	if len(data) > 0 {
		e.encodeBytes(0, data)
		e.finishItem()
	}
}

// AddRecords adds concatenated records to the message. It adds whatever follows the last
// well-formed record like AddBytes.
func (e *Encoder) AddRecords(records []byte) {
	for {
		record, rest, isValid := cutRecord(records)
		if !isValid {
			e.AddBytes(records)
			return
		}
		e.encodeRecord(&record)
		records = rest
	}
}

// AddTopicLists adds concatenated topic lists, whose names share the values of keys and payloads. It adds a malformed rest like AddBytes.
func (e *Encoder) AddTopicLists(lists []byte) {
	for e.defineNameFields(); len(lists) > 0; e.finishItem() {
		topicCount, rest, isValid := cutLength(lists)
		names := rest
		for index := 0; index < topicCount && isValid; index++ {
			_, rest, isValid = cutString(rest)
		}
		if !isValid {
			e.AddBytes(lists)
			return
		}
		e.addInstruction(opUvarint, 0, topicCount)
		for lists = rest; len(names) > len(rest); {
			var name []byte
			name, names, _ = cutString(names)
			e.encodeName(e.keyField, name)
		}
	}
}

// GetValueCount returns the number of values that e has learned since its Reset.
func (e *Encoder) GetValueCount() int { return e.values.getCount() }

func (e *Encoder) defineNameFields() {
	if e.idField == 0 {
		e.idField, e.typeField, e.keyField = e.defineField(nil), e.defineField(nil), e.defineField(nil)
	}
}

func (e *Encoder) encodeRecord(record *record) {
	e.defineNameFields()
	e.encodeAuthor(record.clientID)
	e.encodeName(e.idField, record.id)
	e.encodeName(e.typeField, record.eventType)
	e.addInstruction(opUvarint, 0, record.scopeTag)
	for keys := record.keys; len(keys) > 0; {
		var key []byte
		key, keys, _ = cutString(keys)
		e.encodeName(e.keyField, key)
	}
	e.addInstruction(opLengthPrefix, e.findField(e.encodeJSON(record.data)), 0)
	e.finishItem()
}

func (e *Encoder) encodeAuthor(author []byte) {
	hash := computeHash(author)
	index := e.authorIndex.find(&e.authors, author, hash)
	if index >= 0 {
		e.addInstruction(opKnownAuthor, 0, 0)
		e.addOperand(index)
	} else {
		index = e.authors.add(author, authorLimit)
		e.authorIndex.insert(&e.authors, index, hash)
		e.addInstruction(opNewAuthor, 0, 0)
		e.addText(author)
	}
	e.author = author
	e.selectAuthor(index)
}

func (e *Encoder) encodeName(field int, name []byte) {
	if len(name) > 0 {
		e.encodeString(field, name)
	}
	e.addInstruction(opLengthPrefix, 0, 0)
}

func (e *Encoder) encodeBytes(field int, data []byte) {
	e.addInstruction(opBytes, field, 0)
	e.addText(data)
}

func (e *Encoder) addInstruction(code opcode, field, argument int) {
	e.template = binary.AppendUvarint(binary.AppendUvarint(append(e.template, byte(code)), uint64(field)), uint64(argument))
}

func (e *Encoder) addOperand(operand int) {
	e.operands = binary.AppendUvarint(e.operands, uint64(operand))
}

func (e *Encoder) addText(text []byte) {
	e.addOperand(len(text))
	e.text = append(e.text, text...)
}

func (e *Encoder) writeUvarint(section, value int) {
	e.sections[section] = binary.AppendUvarint(e.sections[section], uint64(value))
}

func (e *Encoder) writeBytes(section int, data []byte) {
	e.sections[section] = append(e.sections[section], data...)
}

// writeDefinition writes an item that precedes the current one.
func (e *Encoder) writeDefinition(code int, text []byte) {
	e.writeUvarint(numberSection, code)
	e.writeUvarint(numberSection, len(text))
	e.writeBytes(textSection, text)
}

func (e *Encoder) finishItem() {
	hash := computeHash(e.template)
	if index := e.templateIndex.find(&e.templates, e.template, hash); index >= 0 {
		e.writeUvarint(numberSection, itemFirstTemplate+index)
	} else {
		e.templateIndex.insert(&e.templates, e.templates.add(e.template, templateLimit), hash)
		e.writeUvarint(numberSection, itemNewTemplate)
		e.writeUvarint(templateSection, len(e.template))
		e.writeBytes(templateSection, e.template)
	}
	e.writeBytes(numberSection, e.operands)
	e.writeBytes(textSection, e.text)
	e.template, e.operands, e.text = e.template[:0], e.operands[:0], e.text[:0]
}

// defineField returns a new field. If the table is full, it encodes literal and returns field 0.
func (e *Encoder) defineField(literal []byte) int {
	field := e.addField(literal)
	if field < 0 {
		if len(literal) > 0 {
			e.encodeBytes(0, literal)
		}
		return 0
	}
	e.statistics = append(e.statistics, fieldStatistics{})
	e.writeDefinition(itemField, literal)
	return field
}

// findField returns the field for the next instruction, whose output must start with literal.
func (e *Encoder) findField(literal []byte) int {
	if len(literal) == 0 {
		return 0
	}
	hash := computeHash(literal)
	field := e.fieldIndex.find(&e.fields, literal, hash)
	if field < 0 {
		if field = e.defineField(literal); field != 0 {
			e.fieldIndex.insert(&e.fields, field, hash)
		}
	}
	return field
}
