package history

import (
	"bytes"
	"encoding/json"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// Digest is a 64-bit hash. It is a hexadecimal string in JSON, because a
// JavaScript number has only 53 bits.
type Digest uint64

// MarshalText returns d in hexadecimal.
func (d Digest) MarshalText() ([]byte, error) { return strconv.AppendUint(nil, uint64(d), 16), nil }

// UnmarshalText parses the result of MarshalText.
func (d *Digest) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 16, 64)
	*d = Digest(value)
	return err
}

// Chain returns the digest of the sequence d followed by next. It is the
// SplitMix64 finalizer of a linear combination, so it depends on the order.
func (d Digest) Chain(next Digest) Digest {
	value := (d+1)*0x9e3779b97f4a7c15 + next
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// HashEvent hashes every field of event except its sequence number and its topics.
func HashEvent(event *eventlog.Event) Digest {
	hash := Digest(xxh3.Hash(event.Data))
	for _, field := range [...]string{event.ClientID, event.ID, event.Type} {
		hash = hash.Chain(Digest(xxh3.HashString(field)))
	}
	if event.ConflictKeys != nil {
		hash = hash.Chain(Digest(len(event.ConflictKeys)))
	}
	for _, key := range event.ConflictKeys {
		hash = hash.Chain(Digest(xxh3.HashString(key)))
	}
	return hash
}

// DigestEvent returns the term that event contributes, at position seq, to the
// digest of a range. Terms are summed, so ranges can be hashed in parallel.
func DigestEvent(seq uint64, event *eventlog.Event) Digest {
	return Digest(seq).Chain(HashEvent(event))
}

// describeVersion copies what it keeps, since an event shares memory with its block.
func describeVersion(event *eventlog.Event) Version {
	version := Version{ID: strings.Clone(event.ID), Hash: HashEvent(event), Condition: ParseCondition(event.Data)}
	if event.ConflictKeys != nil {
		version.Keys = make([]string, len(event.ConflictKeys))
		for index, key := range event.ConflictKeys {
			version.Keys[index] = strings.Clone(key)
		}
	}
	for _, topic := range event.Topics {
		version.Topics = append(version.Topics, strings.Clone(topic))
	}
	return version
}

// ParseCondition returns the condition in a payload, or nil if it has none.
func ParseCondition(data []byte) *Condition {
	if !bytes.Contains(data, []byte(`"expected_revision":`)) {
		return nil
	}
	condition := new(Condition)
	if json.Unmarshal(data, condition) != nil {
		return nil
	}
	return condition
}
