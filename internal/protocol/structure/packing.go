package structure

import "slices"

// The packings of a new value, which are the arguments of opNewValue.
const (
	packingText = iota
	packingLowerUUID
	packingUpperUUID
	packingLowerHex
	packingUpperHex
	packingBase64
	packingBase64URL
	packingCount
)

const (
	uuidSize       = 36
	uuidDigitCount = 32
	// minPackedSize excludes most words and short codes, which zstd handles better.
	minPackedSize = 12
	alphanumerics = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789"
)

var alphabets = [packingCount]string{
	packingLowerUUID: "0123456789abcdef", packingUpperUUID: "0123456789ABCDEF",
	packingLowerHex: "0123456789abcdef", packingUpperHex: "0123456789ABCDEF",
	packingBase64: alphanumerics + "+/", packingBase64URL: alphanumerics + "-_",
}

// packingMasks has a bit for each alphabet that includes a character, and symbols has its index there.
var packingMasks, symbols = func() (masks [256]byte, symbols [packingCount][256]byte) {
	for packing, alphabet := range alphabets {
		for symbol, character := range []byte(alphabet) {
			masks[character] |= 1 << packing
			symbols[packing][character] = byte(symbol)
		}
	}
	return masks, symbols
}()

func isDigit(character byte) bool { return character-'0' < 10 }

func isUUIDPacking(packing int) bool {
	return packing == packingLowerUUID || packing == packingUpperUUID
}

func hasUUIDHyphens(value []byte) bool {
	return len(value) == uuidSize && value[8] == '-' && value[13] == '-' && value[18] == '-' && value[23] == '-'
}

func computePackingMask(value []byte) byte {
	mask := byte(0xff)
	for index := 0; index < len(value) && mask != 0; index++ {
		mask &= packingMasks[value[index]]
	}
	return mask
}

func removeHyphens(uuid []byte) (digits [uuidDigitCount]byte) {
	copy(digits[:8], uuid[:8])
	copy(digits[8:12], uuid[9:13])
	copy(digits[12:16], uuid[14:18])
	copy(digits[16:20], uuid[19:23])
	copy(digits[20:], uuid[24:36])
	return digits
}

// choosePacking returns packingText unless value appears to be random.
func choosePacking(value []byte) int {
	if len(value) < minPackedSize {
		return packingText
	}
	if hasUUIDHyphens(value) {
		digits := removeHyphens(value)
		if mask := computePackingMask(digits[:]); mask&(1<<packingLowerUUID) != 0 {
			return packingLowerUUID
		} else if mask&(1<<packingUpperUUID) != 0 {
			return packingUpperUUID
		}
	}
	mask := computePackingMask(value)
	for packing := packingLowerHex; packing < packingCount; packing++ {
		if mask&(1<<packing) != 0 && (packing < packingBase64 || hasMixedClasses(value)) {
			return packing
		}
	}
	return packingText
}

// hasMixedClasses reports whether value changes between digits, upper case and lower case
// more often than an identifier does.
func hasMixedClasses(value []byte) bool {
	if len(value) > maxValueSize {
		return true
	}
	changeCount := 0
	for index := 1; index < len(value); index++ {
		if previous, current := value[index-1], value[index]; isDigit(previous) != isDigit(current) {
			changeCount += 2
		} else if previous>>5 != current>>5 && previous != '_' && previous != '-' {
			changeCount++
		}
	}
	return 5*changeCount >= 2*len(value)
}

func getPackedSize(packing, characterCount int) int {
	if packing < packingBase64 {
		return (characterCount + 1) / 2
	}
	return (3*characterCount + 3) / 4
}

// appendPacked appends the symbols of value, most significant bit first, padded with 0 bits.
func appendPacked(packed, value []byte, packing int) []byte {
	symbolOf := &symbols[packing]
	if isUUIDPacking(packing) {
		digits := removeHyphens(value)
		value = digits[:]
	}
	width := 6
	if packing < packingBase64 {
		for width = 4; len(value) >= 2; value = value[2:] {
			packed = append(packed, symbolOf[value[0]]<<4|symbolOf[value[1]])
		}
	}
	bits, bitCount := uint(0), 0
	for _, character := range value {
		bits = bits<<width | uint(symbolOf[character])
		if bitCount += width; bitCount >= 8 {
			bitCount -= 8
			packed = append(packed, byte(bits>>bitCount))
		}
	}
	if bitCount > 0 {
		packed = append(packed, byte(bits<<(8-bitCount)))
	}
	return packed
}

// uuidOffsets holds the position of each byte of a UUID in its text.
var uuidOffsets = [16]byte{0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34}

// appendUnpacked is the inverse of appendPacked.
func appendUnpacked(plain, packed []byte, packing, characterCount int) []byte {
	alphabet := alphabets[packing]
	if isUUIDPacking(packing) {
		uuid := [uuidSize]byte{8: '-', 13: '-', 18: '-', 23: '-'}
		for index, offset := range uuidOffsets {
			uuid[offset], uuid[offset+1] = alphabet[packed[index]>>4], alphabet[packed[index]&15]
		}
		return append(plain, uuid[:]...)
	}
	width, endOffset := 6, len(plain)+characterCount
	if packing < packingBase64 {
		width = 4
	}
	plain = slices.Grow(plain, characterCount+1)
	bits, bitCount := 0, 0
	for _, octet := range packed {
		bits = bits<<8 | int(octet)
		for bitCount += 8; bitCount >= width; {
			bitCount -= width
			plain = append(plain, alphabet[bits>>bitCount&(len(alphabet)-1)])
		}
	}
	return plain[:endOffset]
}
