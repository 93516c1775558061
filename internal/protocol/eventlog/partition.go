package eventlog

import "github.com/zeebo/xxh3"

// FindPartition returns the partition of a store in a cluster with partitionCount partitions.
func FindPartition(storeID string, partitionCount int) uint64 {
	return xxh3.HashString(storeID) % uint64(partitionCount)
}
