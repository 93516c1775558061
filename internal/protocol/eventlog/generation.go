package eventlog

import (
	"fmt"
	"strconv"
)

// StoreGeneration names a period in which a store's log only grows, so that a sequence number names one
// event, with its topics and its commit time. Every revival of the store changes it, and so does every restore
// and accepted loss in its partition. Generations are opaque and unordered. The zero value names none.
type StoreGeneration uint64

// String returns 16 hexadecimal digits.
func (g StoreGeneration) String() string { return fmt.Sprintf("%016x", uint64(g)) }

// MarshalText returns String, because a JSON number would lose precision.
func (g StoreGeneration) MarshalText() ([]byte, error) { return []byte(g.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (g *StoreGeneration) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 16, 64)
	if err != nil {
		return fmt.Errorf("generation is %.32q, expected up to 16 hexadecimal digits: %w", text, ErrInvalid)
	}
	*g = StoreGeneration(value)
	return nil
}

// LogID names the log of one generation of a store. Every read and every cache of events takes one.
type LogID struct {
	StoreID    string
	Generation StoreGeneration
}
