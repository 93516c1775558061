package wire

import "hash/fnv"

// MaxURLHashCount bounds Hello.url_hashes. A node ignores further ones.
const MaxURLHashCount = 128

// HashURL returns the element of Hello.url_hashes for url, which has no trailing slash.
func HashURL(url string) uint32 {
	hash := fnv.New32a()
	_, _ = hash.Write([]byte(url)) // A hash never returns an error.
	return hash.Sum32()
}
