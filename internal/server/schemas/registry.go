package schemas

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/storage"
)

// Registry finds the schema of a store in a node's current placement map. It is safe for concurrent use.
type Registry struct {
	getSchemas func() (_ placement.Schemas, mapVersion uint64)
	compiled   atomic.Pointer[compiledSet]
}

type compiledSet struct {
	version  uint64
	prefixes *storage.PrefixSet
	// byPrefix compiles each schema at its first use.
	byPrefix map[string]func() (*Schema, error)
}

// NewRegistry returns a Registry for the results of getSchemas.
func NewRegistry(getSchemas func() (_ placement.Schemas, mapVersion uint64)) *Registry {
	return &Registry{getSchemas: getSchemas}
}

// FindSchema returns the schema with the longest prefix of storeID, or nil. A nil Registry has none.
// The leader needs mapVersion with the events. After an error, none may be accepted or refused.
func (r *Registry) FindSchema(storeID string) (_ *Schema, mapVersion uint64, _ error) {
	if r == nil {
		return nil, 0, nil
	}
	current, mapVersion := r.getSchemas()
	schema, err := r.findSchema(current, storeID)
	return schema, mapVersion, err
}

func (r *Registry) findSchema(current placement.Schemas, storeID string) (*Schema, error) {
	if len(current.List) == 0 {
		return nil, nil
	}
	set := r.compiled.Load()
	if set == nil || set.version != current.Version {
		set = newCompiledSet(current)
		r.compiled.Store(set)
	}
	longest, isFound := "", false
	set.prefixes.VisitMatches(storeID, func(prefix string) {
		if len(prefix) >= len(longest) {
			longest, isFound = prefix, true
		}
	})
	if !isFound {
		return nil, nil
	}
	return set.byPrefix[longest]()
}

func newCompiledSet(current placement.Schemas) *compiledSet {
	set := &compiledSet{version: current.Version, byPrefix: map[string]func() (*Schema, error){}}
	var prefixes []string
	for _, listed := range current.List {
		prefixes = append(prefixes, listed.StorePrefix)
		set.byPrefix[listed.StorePrefix] = sync.OnceValues(func() (*Schema, error) {
			schema, err := Compile([]byte(listed.Document))
			if err != nil {
				// The cause is not wrapped, because the request that meets it is valid.
				return nil, fmt.Errorf("the schema of prefix %q does not compile on this node; set it again: %s", listed.StorePrefix, err.Error())
			}
			return schema, nil
		})
	}
	set.prefixes = storage.NewPrefixSet(prefixes)
	return set
}
