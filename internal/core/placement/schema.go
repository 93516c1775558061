package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// MaxTotalSchemaSize bounds the schemas of a cluster, which are part of every version of its Map, in bytes.
const MaxTotalSchemaSize = 1 << 20

// Schema holds the rules for the events of the stores with a prefix. The server's package schemas interprets Document.
type Schema struct {
	StorePrefix string `json:"store_prefix"`
	Document    string `json:"document,omitempty"`
}

// Schemas is an immutable set of schemas. Nil is the empty set.
type Schemas struct {
	// Version is that of the Map that last changed them. List is ordered by prefix.
	Version uint64   `json:"version"`
	List    []Schema `json:"list"`
}

// Schemas returns the schemas of the cluster.
func (m *Map) Schemas() Schemas {
	if m.schemas == nil {
		return Schemas{}
	}
	return *m.schemas
}

// changeSchema executes ActionSetSchema and ActionRemoveSchema.
func changeSchema(next *Map, request Request) *response {
	schema, current := request.Schema, next.Schemas()
	if err := eventlog.ValidateName("store_prefix", schema.StorePrefix); err != nil && schema.StorePrefix != "" {
		return &response{Refusal: fmt.Sprintf("%s: %v", request.Action, err)}
	}
	list := slices.DeleteFunc(slices.Clone(current.List), func(listed Schema) bool { return listed.StorePrefix == schema.StorePrefix })
	if request.Action == ActionSetSchema {
		list = append(list, schema)
		slices.SortFunc(list, func(a, b Schema) int { return cmp.Compare(a.StorePrefix, b.StorePrefix) })
	}
	totalSize := 0
	for _, listed := range list {
		totalSize += len(listed.StorePrefix) + len(listed.Document)
	}
	if totalSize > MaxTotalSchemaSize {
		return &response{Refusal: fmt.Sprintf("%s: the schemas of all prefixes would have %d bytes, maximum %d", request.Action, totalSize, MaxTotalSchemaSize)}
	}
	if current.Version > request.BaseVersion && !slices.Equal(list, current.List) {
		return &response{Refusal: fmt.Sprintf("%s: the schemas have version %d, but base_version is %d", request.Action, current.Version, request.BaseVersion), IsOutdated: true}
	}
	// Even a request without effect outdates those that are still in transit.
	next.schemas = &Schemas{next.Version, list}
	return &response{}
}
