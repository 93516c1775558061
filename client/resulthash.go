package client

import (
	"hash/maphash"
	"math/rand/v2"
	"reflect"
)

var resultSeed = maphash.MakeSeed()

// hashResult covers what reflect.DeepEqual compares. Unlike the result itself, its hash cannot be modified by the app.
func hashResult(result any) uint64 {
	return resultHasher{}.hashValue(reflect.ValueOf(result))
}

// resultHasher has the hash of each visited reference, which ends a cycle.
type resultHasher map[resultReference]uint64

type resultReference struct {
	valueType reflect.Type
	address   uintptr
	length    int
}

func combineHashes(first, second uint64) uint64 {
	return maphash.Comparable(resultSeed, [2]uint64{first, second})
}

func (h resultHasher) hashValue(value reflect.Value) uint64 {
	reference := resultReference{}
	switch value.Kind() {
	case reflect.Slice, reflect.Map:
		reference.length = value.Len()
	case reflect.Pointer:
	default:
		return h.hashContent(value)
	}
	if value.IsNil() {
		return 0
	}
	reference.valueType, reference.address = value.Type(), value.Pointer()
	if _, isVisited := h[reference]; !isVisited {
		h[reference] = 0
		h[reference] = combineHashes(1, h.hashContent(value))
	}
	return h[reference]
}

func (h resultHasher) hashContent(value reflect.Value) (hash uint64) {
	switch kind := value.Kind(); {
	case value.CanInt():
		return uint64(value.Int())
	case value.CanUint():
		return value.Uint()
	case value.CanFloat():
		return maphash.Comparable(resultSeed, value.Float())
	case value.CanComplex():
		return maphash.Comparable(resultSeed, value.Complex())
	case kind == reflect.Bool:
		return maphash.Comparable(resultSeed, value.Bool())
	case kind == reflect.String:
		return maphash.String(resultSeed, value.String())
	case kind == reflect.Slice && value.Type().Elem().Kind() == reflect.Uint8:
		return maphash.Bytes(resultSeed, value.Bytes())
	case kind == reflect.Slice || kind == reflect.Array:
		for index := range value.Len() {
			hash = combineHashes(hash, h.hashValue(value.Index(index)))
		}
	case kind == reflect.Struct:
		for index := range value.NumField() {
			hash = combineHashes(hash, h.hashValue(value.Field(index)))
		}
	case kind == reflect.Map:
		for key, element := range value.Seq2() {
			hash += combineHashes(h.hashValue(key), h.hashValue(element))
		}
	case value.IsNil():
	case kind == reflect.Pointer || kind == reflect.Interface:
		return combineHashes(maphash.Comparable(resultSeed, value.Elem().Type()), h.hashValue(value.Elem()))
	case kind == reflect.Func:
		return rand.Uint64() // Closures of one function may differ.
	default:
		return uint64(value.Pointer())
	}
	return hash
}
