package report

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
)

const (
	// A bucket holds the values that share an exponent and 6 mantissa bits, so its
	// midpoint is within 0.8% of each.
	bucketShift = 52 - 6
	// Smaller and larger values count in the first and the last bucket.
	minValue, maxValue = 1.0 / 1024, 1 << 32
)

var minBucket, maxBucket = findBucket(minValue), findBucket(maxValue)

func findBucket(value float64) int {
	// The bits of positive numbers have their order, and those of negative ones are negative.
	bits := int64(math.Float64bits(value))
	return int(min(max(bits, int64(math.Float64bits(minValue))), int64(math.Float64bits(maxValue))) >> bucketShift)
}

// Distribution is a mergeable histogram. Its JSON form has the fields p50, p99,
// max and count, and the encoded buckets. The zero value is empty.
type Distribution struct {
	firstBucket int
	counts      []uint64
	count       uint64
	maximum     float64
}

// Sample is a value with its bucket, for adding it to several distributions.
type Sample struct {
	value  float64
	bucket int
}

// NewSample returns the sample for value. A negative value counts as 0.
func NewSample(value float64) Sample { return Sample{value, findBucket(value)} }

// Add adds one sample.
func (d *Distribution) Add(value float64) { d.AddRepeated(value, 1) }

// AddRepeated adds sampleCount samples of value.
func (d *Distribution) AddRepeated(value float64, sampleCount uint64) {
	d.addToBucket(findBucket(value), sampleCount)
	d.maximum = max(d.maximum, value)
}

// AddSample is Add for a hot path.
func (d *Distribution) AddSample(sample Sample) {
	if index := uint(sample.bucket - d.firstBucket); index < uint(len(d.counts)) && sample.value <= d.maximum {
		d.counts[index]++
		d.count++
		return
	}
	d.Add(sample.value)
}

func (d *Distribution) addToBucket(bucket int, sampleCount uint64) {
	switch {
	case len(d.counts) == 0:
		d.firstBucket = bucket
	case bucket < d.firstBucket:
		d.counts, d.firstBucket = append(make([]uint64, d.firstBucket-bucket), d.counts...), bucket
	}
	index := bucket - d.firstBucket
	if index >= len(d.counts) {
		d.counts = append(d.counts, make([]uint64, index+1-len(d.counts))...)
	}
	d.counts[index] += sampleCount
	d.count += sampleCount
}

// Merge adds the samples of other to d.
func (d *Distribution) Merge(other *Distribution) {
	for index, sampleCount := range other.counts {
		d.addToBucket(other.firstBucket+index, sampleCount)
	}
	d.maximum = max(d.maximum, other.maximum)
}

// Count returns the number of samples.
func (d *Distribution) Count() uint64 { return d.count }

// Max returns the largest sample, or 0 if there is none.
func (d *Distribution) Max() float64 { return d.maximum }

// Quantile returns the smallest value that is not below the given fraction of the
// samples, or 0 if there is none.
func (d *Distribution) Quantile(fraction float64) float64 {
	rank := max(1, uint64(math.Ceil(fraction*float64(d.count))))
	for index, sampleCount := range d.counts {
		if rank <= sampleCount {
			return min(d.maximum, math.Float64frombits(uint64(d.firstBucket+index)<<bucketShift|1<<(bucketShift-1)))
		}
		rank -= sampleCount
	}
	return 0
}

type distributionJSON struct {
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
	Count uint64  `json:"count"`
	// Deltas holds a varint for each bucket from FirstBucket on: its count less that of the previous one.
	FirstBucket int    `json:"first_bucket,omitempty"`
	Deltas      []byte `json:"deltas,omitempty"`
	// Buckets is from format 2. It holds two uvarints for each bucket with samples: its
	// distance from the previous one, or from bucket 0, and its count.
	Buckets []byte `json:"buckets,omitempty"`
}

func roundFigure(value float64) float64 { return math.Round(value*100) / 100 }

// MarshalJSON implements json.Marshaler.
func (d Distribution) MarshalJSON() ([]byte, error) {
	encoded := distributionJSON{P50: roundFigure(d.Quantile(0.5)), P99: roundFigure(d.Quantile(0.99)), Max: roundFigure(d.maximum), Count: d.count}
	encoded.FirstBucket = d.firstBucket
	var previousCount uint64
	for _, sampleCount := range d.counts {
		encoded.Deltas, previousCount = binary.AppendVarint(encoded.Deltas, int64(sampleCount-previousCount)), sampleCount
	}
	return json.Marshal(encoded)
}

func newBucketError(rest []byte) error {
	return fmt.Errorf("distribution has a malformed bucket %d bytes before the end", len(rest))
}

// UnmarshalJSON implements json.Unmarshaler.
func (d *Distribution) UnmarshalJSON(data []byte) error {
	var encoded distributionJSON
	if err := json.Unmarshal(data, &encoded); err != nil {
		return err
	}
	*d = Distribution{maximum: encoded.Max}
	for rest, bucket, sampleCount := encoded.Deltas, encoded.FirstBucket, int64(0); len(rest) > 0; bucket++ {
		delta, size := binary.Varint(rest)
		if sampleCount += delta; size <= 0 || sampleCount < 0 || bucket < minBucket || bucket > maxBucket {
			return newBucketError(rest)
		}
		d.addToBucket(bucket, uint64(sampleCount))
		rest = rest[size:]
	}
	for rest, bucket := encoded.Buckets, 0; len(rest) > 0; {
		distance, distanceSize := binary.Uvarint(rest)
		sampleCount, countSize := binary.Uvarint(rest[max(distanceSize, 0):])
		if bucket += int(distance); distanceSize <= 0 || countSize <= 0 || bucket < minBucket || bucket > maxBucket {
			return newBucketError(rest)
		}
		d.addToBucket(bucket, sampleCount)
		rest = rest[distanceSize+countSize:]
	}
	return nil
}
