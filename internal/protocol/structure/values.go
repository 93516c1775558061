package structure

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

// maxConstantCount is the number of distinct values up to which a field counts as an
// enumeration, whose values become part of templates.
const maxConstantCount = 24

// fieldStatistics guides the choice of instructions. A choice that rarely changes
// keeps the number of templates small.
type fieldStatistics struct {
	constants     [maxConstantCount]uint16
	distinctCount int
	// costs holds moving averages of the operand's bits with opNumber, opFieldDelta and opAuthorDelta.
	costs [3]int32
	// predictor is the index in costs of the instruction in use.
	predictor int
	// suffixField is the field for the second half of a string, or 0.
	suffixField int
}

// recordValue reports whether the field is still an enumeration.
func (s *fieldStatistics) recordValue(index int) bool {
	if s.distinctCount <= maxConstantCount && !slices.Contains(s.constants[:s.distinctCount], uint16(index)) {
		if s.distinctCount < maxConstantCount {
			s.constants[s.distinctCount] = uint16(index)
		}
		s.distinctCount++
	}
	return s.distinctCount <= maxConstantCount
}

// choosePredictor returns the index of the residual to encode.
func (s *fieldStatistics) choosePredictor(residuals *[3]int64) int {
	// A cost converges to 256 times the bits, so a change needs a gain of 2 bits.
	const costPerBit, decayDivisor, minGain = 16, 16, 512
	for index, residual := range residuals {
		s.costs[index] += int32(costPerBit*bits.Len64(uint64(max(residual, -residual)))) - s.costs[index]/decayDivisor
	}
	for index, cost := range s.costs {
		if cost+minGain < s.costs[s.predictor] {
			s.predictor = index
		}
	}
	return s.predictor
}

func (e *Encoder) encodeNumber(field, argument int, number int64) {
	register := e.getAuthorRegister(field)
	residuals := [3]int64{number, number - e.fieldRegisters[field], number - *register}
	e.fieldRegisters[field], *register = number, number
	predictor := e.statistics[field].choosePredictor(&residuals)
	code := opNumber + opcode(predictor)
	// A small number often follows its predecessor by chance.
	if residuals[2] == 1 && (code == opAuthorDelta || number > 1000) {
		e.addInstruction(opAuthorIncrement, field, argument)
		return
	}
	e.addInstruction(code, field, argument)
	e.operands = binary.AppendVarint(e.operands, residuals[predictor])
}

// encodeString encodes value, which must not be empty.
func (e *Encoder) encodeString(field int, value []byte) {
	if bytes.Equal(value, e.author) {
		e.addInstruction(opCurrentAuthor, field, 0)
		return
	}
	var buffer [maxPatternSize]byte
	if pattern, number, isValid := extractDigits(&buffer, value); isValid && e.fields.hasCapacity(len(pattern), fieldLimit) {
		e.encodeNumber(field, firstPatternArgument+e.findField(pattern), number)
		return
	}
	offset := findSuffix(value)
	if offset == 0 {
		e.encodeValue(field, value)
		return
	}
	e.encodeValue(field, value[:offset])
	suffixField := e.statistics[field].suffixField
	if suffixField == 0 {
		suffixField = e.defineField(nil)
		e.statistics[field].suffixField = suffixField
	}
	if number, scale, isValid := parseDecimal(value[offset:]); isValid {
		e.encodeNumber(suffixField, scale, number)
	} else {
		e.encodeValue(suffixField, value[offset:])
	}
}

// encodeValue encodes value as a whole, through the value table.
func (e *Encoder) encodeValue(field int, value []byte) {
	hash := computeHash(value[:min(len(value), maxValueSize+1)])
	index, register := e.valueIndex.find(&e.values, value, hash), e.getAuthorRegister(field)
	switch {
	case index < 0 && bytes.IndexByte(value, 0) >= 0:
		e.encodeBytes(field, value)
		return
	case index < 0:
		e.encodeNewValue(field, value)
		index = e.addValue(value)
		e.valueIndex.insert(&e.values, index, hash)
		e.statistics[field].recordValue(index)
	case e.statistics[field].recordValue(index):
		e.addInstruction(opConstant, field, index)
	case *register == int64(index):
		e.addInstruction(opAuthorValue, field, 0)
	case *register+1 == int64(index):
		e.addInstruction(opAuthorValue, field, 1)
	default:
		e.addInstruction(opReference, field, 0)
		e.addOperand(e.values.getCount() - 1 - index)
	}
	*register = int64(index)
}

func (e *Encoder) encodeNewValue(field int, value []byte) {
	packing := choosePacking(value)
	e.addInstruction(opNewValue, field, packing)
	if packing == packingText {
		e.text = append(append(e.text, value...), 0)
		return
	}
	if !isUUIDPacking(packing) {
		e.addOperand(len(value))
	}
	e.sections[binarySection] = appendPacked(e.sections[binarySection], value, packing)
}
