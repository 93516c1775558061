package workload

import (
	"encoding/binary"
	"encoding/hex"
	"math"
	"math/bits"
	"strconv"
)

const (
	fnvOffsetBasis    = 14695981039346656037
	fnvPrime          = 1099511628211
	splitMixIncrement = 0x9e3779b97f4a7c15
	// normalP99 is the standard normal quantile of 0.99 as the format rounds it.
	normalP99 = 2.3263
)

// streamKey is the FNV-1a hash of the prefix of a stream's key. Unlike hash/fnv,
// it can be copied and extended without an allocation.
type streamKey uint64

func (k streamKey) addText(text string) streamKey {
	for index := range len(text) {
		k = (k ^ streamKey(text[index])) * fnvPrime
	}
	return k
}

// addIndex extends the key by a slash and index.
func (k streamKey) addIndex(index int) streamKey {
	buffer := [24]byte{'/'}
	for _, character := range strconv.AppendInt(buffer[:1], int64(index), 10) {
		k = (k ^ streamKey(character)) * fnvPrime
	}
	return k
}

// Stream is the state of a SplitMix64 generator. A copy is an independent stream.
type Stream uint64

// DrawBits returns the next 64-bit output.
func (s *Stream) DrawBits() uint64 {
	*s += splitMixIncrement
	value := uint64(*s)
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// Draw returns a number in [0, 1).
func (s *Stream) Draw() float64 { return float64(s.DrawBits()>>11) / (1 << 53) }

// Skip discards drawCount draws in constant time.
func (s *Stream) Skip(drawCount int) { *s += Stream(drawCount) * splitMixIncrement }

// DrawExponential returns a gap for rate, which is infinite if rate is 0.
func (s *Stream) DrawExponential(rate float64) float64 {
	u := s.Draw()
	if rate == 0 {
		return math.Inf(1)
	}
	return -math.Log(1-u) / rate
}

// UUIDSize is the length of a UUID's text.
const UUIDSize = 36

// appendUUID draws a UUID and appends its text.
func (s *Stream) appendUUID(text []byte) []byte {
	var data [16]byte
	binary.BigEndian.PutUint64(data[:], s.DrawBits())
	binary.BigEndian.PutUint64(data[8:], s.DrawBits())
	text = append(hex.AppendEncode(text, data[:4]), '-')
	text = append(hex.AppendEncode(text, data[4:6]), '-')
	text = append(hex.AppendEncode(text, data[6:8]), '-')
	text = append(hex.AppendEncode(text, data[8:10]), '-')
	return hex.AppendEncode(text, data[10:])
}

func (s *Stream) drawUUID() string {
	var buffer [UUIDSize]byte
	return string(s.appendUUID(buffer[:0]))
}

// Distribution is a constant, uniform or log-normal distribution. The zero value is
// the constant 0.
type Distribution struct {
	// A sample is base + u*spread, or min(limit, base * exp(z*spread)) if isLogNormal.
	base, spread, limit float64
	isLogNormal         bool
}

// NewConstant returns the distribution that always gives value.
func NewConstant(value float64) Distribution { return Distribution{base: value} }

// NewUniform returns the uniform distribution on [low, high).
func NewUniform(low, high float64) Distribution { return Distribution{base: low, spread: high - low} }

// NewLogNormal returns a log-normal distribution that is truncated at limit.
func NewLogNormal(median, p99, limit float64) Distribution {
	return Distribution{base: median, spread: math.Log(p99/median) / normalP99, limit: limit, isLogNormal: true}
}

// Draw returns a sample. It always consumes exactly one draw of stream.
func (d Distribution) Draw(stream *Stream) float64 {
	u := stream.Draw()
	switch {
	case !d.isLogNormal:
		// The conversion prevents a fused multiply-add, which only some processors have.
		return d.base + float64(u*d.spread)
	case d.spread == 0:
		return min(d.limit, d.base)
	default:
		return min(d.limit, d.base*math.Exp(math.Sqrt2*math.Erfinv(2*u-1)*d.spread))
	}
}

// DrawCount returns a sample that is rounded down.
func (d Distribution) DrawCount(stream *Stream) int { return int(math.Floor(d.Draw(stream))) }

// GetRange returns bounds for the samples.
func (d Distribution) GetRange() (low, high float64) {
	if d.isLogNormal {
		return 0, d.limit
	}
	return d.base, d.base + d.spread
}

// choice is a weighted choice that takes constant time on average.
type choice struct {
	cumulativeWeights []float64
	// firstIndexes[k] is the result for the draw k/len(firstIndexes), at which the
	// search starts. The length is a power of two, so that this quotient is exact.
	firstIndexes []int32
}

func newChoice(entryCount int, getWeight func(index int) float64) choice {
	if entryCount == 0 {
		return choice{}
	}
	c, total := choice{make([]float64, entryCount), make([]int32, max(256, 1<<bits.Len(uint(entryCount))))}, 0.0
	for index := range entryCount {
		total += getWeight(index)
		c.cumulativeWeights[index] = total
	}
	for cell, index := 0, 0; cell < len(c.firstIndexes); cell++ {
		index = c.findIndex(index, float64(cell)/float64(len(c.firstIndexes)))
		c.firstIndexes[cell] = int32(index)
	}
	return c
}

func newZipfChoice(entryCount int, skew float64) choice {
	return newChoice(entryCount, func(index int) float64 { return getZipfWeight(index, skew) })
}

func newMixChoice[T any](mix []Weighted[T]) choice {
	return newChoice(len(mix), func(index int) float64 { return mix[index].Weight })
}

func getZipfWeight(index int, skew float64) float64 { return math.Pow(float64(index+1), -skew) }

func (c *choice) drawIndex(stream *Stream) int {
	u := stream.Draw()
	return c.findIndex(int(c.firstIndexes[int(u*float64(len(c.firstIndexes)))]), u)
}

// findIndex returns the result for the draw u, which is at least index.
func (c *choice) findIndex(index int, u float64) int {
	lastIndex := len(c.cumulativeWeights) - 1
	for threshold := u * c.cumulativeWeights[lastIndex]; index < lastIndex && c.cumulativeWeights[index] <= threshold; {
		index++
	}
	return index
}
