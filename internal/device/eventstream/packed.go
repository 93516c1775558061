package eventstream

import "math"

// A filter makes a range of each shown event if the types alternate, and every message has a
// cursor. So a token with many ranges has them as bitmaps.
const (
	// maxPlainRangeCount is the number of ranges in a list beyond which a token is packed.
	maxPlainRangeCount = 16
	// maxPackedGap is the number of absent counters whose bits take about the space of another packedRange.
	maxPackedGap = 256
)

// packedRange is an idRange of which, if Bitmap is not empty, only the IDs with a set bit are
// present. Bit i%8 of byte i/8 stands for the counter First+i.
type packedRange struct {
	idRange
	Bitmap []byte `json:"b,omitempty"`
}

func (l IDList) pack() (packed []packedRange) {
	for len(l) > 0 {
		first, end, rangeCount := l[0], l[0].First+l[0].Count, 1
		for ; first.First != noCounter && rangeCount < len(l); rangeCount++ {
			next := l[rangeCount]
			if next.Prefix != first.Prefix || next.First < end || next.First > end+maxPackedGap {
				break
			}
			end = next.First + next.Count
		}
		joined := packedRange{idRange: idRange{first.Prefix, first.First, end - first.First}}
		if rangeCount > 1 {
			joined.Bitmap = make([]byte, (joined.Count+7)/8)
			for _, part := range l[:rangeCount] {
				for bit := part.First - first.First; bit < part.First+part.Count-first.First; bit++ {
					joined.Bitmap[bit/8] |= 1 << (bit % 8)
				}
			}
		}
		packed, l = append(packed, joined), l[rangeCount:]
	}
	return packed
}

// unpackRanges is the inverse of IDList.pack. The caller must validate the resulting ranges.
func unpackRanges(packed []packedRange) (list IDList, isValid bool) {
	for _, part := range packed {
		if len(part.Bitmap) == 0 {
			list = append(list, part.idRange)
			continue
		}
		if part.First < 0 || part.First > math.MaxInt64/2 || part.Count > 8*int64(len(part.Bitmap)) {
			return nil, false
		}
		wasSet := false
		for bit := range part.Count {
			isSet := part.Bitmap[bit/8]>>(bit%8)&1 == 1
			if isSet && wasSet {
				list[len(list)-1].Count++
			} else if isSet {
				list = append(list, idRange{part.Prefix, part.First + bit, 1})
			}
			wasSet = isSet
		}
	}
	return list, true
}
