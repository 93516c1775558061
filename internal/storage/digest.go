package storage

import "github.com/zeebo/xxh3"

// Digest summarizes a state machine. Replicas with equal Applied have equal digests.
type Digest struct {
	Applied EntryID
	// StoreCount excludes deleted stores.
	StoreCount, EventCount uint64
	// LogSize is the uncompressed size of all records and topics in bytes.
	LogSize uint64
	// Hash covers the store heads, whose hashes cover the events, and the opaque values.
	Hash uint64
}

// ComputeDigest reads the heads of all stores of group, but no events.
func (db *DB) ComputeDigest(group uint64) (Digest, error) {
	snapshot, err := db.OpenSnapshot(group)
	if err != nil {
		return Digest{}, err
	}
	defer snapshot.Close()
	return snapshot.ComputeDigest()
}

// ComputeDigest is DB.ComputeDigest in the view.
func (s *Snapshot) ComputeDigest() (Digest, error) {
	digest, hasher := Digest{Applied: s.Applied}, xxh3.New()
	var buffer []byte
	err := s.reader.scanHeads("", func(storeID string, head headRecord) bool {
		if !head.IsDeleted {
			digest.StoreCount++
		}
		digest.EventCount, digest.LogSize = digest.EventCount+head.Seq, digest.LogSize+head.LogSize
		buffer = appendUints(head.appendEncoding(appendBytes(buffer[:0], storeID)), uint64(head.CommitTimeMs), head.RevivalIndex)
		_, _ = hasher.Write(buffer) // A hash never fails.
		return true
	})
	if err != nil {
		return Digest{}, s.wrapError(err)
	}
	values, err := s.ReadValues()
	for _, value := range values {
		_, _ = hasher.Write(appendBytes(appendBytes(buffer[:0], value.Key), value.Data))
	}
	digest.Hash = hasher.Sum64()
	return digest, err
}
