// Package structure encodes event records by their structure, ahead of zstd.
//
// Each record becomes a template, which is a list of instructions, and the operands of
// those instructions. Templates, JSON keys and values are sent once and then named by
// index. Everything is learned from the data, and any input is restored byte for byte.
// spec/encoding.md specifies the format.
//
// The package does no I/O. Its types are not safe for concurrent use.
package structure

// Version is the version of the format.
const Version = 1

// The sections of a message. Each holds bytes with similar statistics.
const (
	templateSection = iota
	textSection
	numberSection
	binarySection
	sectionCount
)

// The codes that start an item.
const (
	itemField = iota
	itemNewTemplate
	itemFirstTemplate
)

type opcode byte

const (
	opLengthPrefix opcode = iota
	opUvarint
	opNewAuthor
	opKnownAuthor
	opCurrentAuthor
	opBytes
	opNewValue
	opConstant
	opReference
	opAuthorValue
	opNumber
	opFieldDelta
	opAuthorDelta
	opAuthorIncrement
)

const (
	// maxValueSize bounds an entry of the value table, in bytes.
	maxValueSize = 128
	// A number has at most maxDigitCount digits, so that a float64 holds any difference.
	maxDigitCount = 15
	maxNumber     = 999_999_999_999_999
	// firstPatternArgument is the argument of a number instruction that names field 0 as
	// its pattern. A lower argument is the number of decimal places.
	firstPatternArgument = 16
	// The dimensions of the registers of authors. Indexes beyond them wrap around.
	registerRowCount    = 512
	registerColumnCount = 128
)

// limit bounds a table. A full table ignores further entries.
type limit struct{ entryCount, size int }

var (
	authorLimit   = limit{4096, 128 << 10}
	fieldLimit    = limit{2048, 64 << 10}
	templateLimit = limit{4096, 256 << 10}
	valueLimit    = limit{65536, 2 << 20}
)

// state is what an Encoder and its Decoder both know.
type state struct {
	authors, fields, templates, values table
	// fieldRegisters holds the latest number of each field.
	fieldRegisters []int64
	// authorRegisters holds the latest number or value index of each author and field.
	authorRegisters []int64
	// authorOffset is the start of the current author's row of authorRegisters.
	authorOffset int
}

// reset leaves only field 0, whose literal is empty.
func (s *state) reset() {
	for _, t := range []*table{&s.authors, &s.fields, &s.templates, &s.values} {
		t.reset()
	}
	s.fieldRegisters, s.authorRegisters = s.fieldRegisters[:0], s.authorRegisters[:0]
	s.addField(nil)
	s.selectAuthor(0)
}

func (s *state) addField(literal []byte) int {
	index := s.fields.add(literal, fieldLimit)
	if index >= 0 {
		s.fieldRegisters = append(s.fieldRegisters, 0)
	}
	return index
}

// selectAuthor treats the index -1, of an author that is not in the table, like 0.
func (s *state) selectAuthor(index int) {
	s.authorOffset = max(index, 0) % registerRowCount * registerColumnCount
	if missingCount := s.authorOffset + registerColumnCount - len(s.authorRegisters); missingCount > 0 {
		s.authorRegisters = append(reserve(s.authorRegisters, missingCount), make([]int64, missingCount)...)
	}
}

func (s *state) getAuthorRegister(field int) *int64 {
	return &s.authorRegisters[s.authorOffset+field%registerColumnCount]
}

// addValue returns the index of the new entry, or -1.
func (s *state) addValue(value []byte) int {
	if len(value) > maxValueSize {
		return -1
	}
	return s.values.add(value, valueLimit)
}
