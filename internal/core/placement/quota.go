package placement

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/storage"
)

// MaxQuotaCount bounds the quotas of a cluster, which are part of every version of its Map.
const MaxQuotaCount = 2000

// QuotaKind says which stores a Quota limits.
type QuotaKind string

// A store is limited by every QuotaPrefix that matches it, and by its QuotaStore or else the longest QuotaPerStore.
const (
	// QuotaStore limits the store whose ID is Quota.Name.
	QuotaStore QuotaKind = "store"
	// QuotaPerStore limits each store whose ID starts with Quota.Name.
	QuotaPerStore QuotaKind = "per_store"
	// QuotaPrefix limits the sum of those stores.
	QuotaPrefix QuotaKind = "prefix"
)

// Quota limits storage.Head.QuotaSize.
type Quota struct {
	Kind     QuotaKind `json:"kind"`
	Name     string    `json:"name"`
	MaxBytes uint64    `json:"max_bytes"`
}

// DescribeScope names the stores of q.
func (q Quota) DescribeScope() string {
	switch q.Kind {
	case QuotaPerStore:
		return fmt.Sprintf("each store with the prefix %q", q.Name)
	case QuotaPrefix:
		return fmt.Sprintf("all stores with the prefix %q together", q.Name)
	}
	return fmt.Sprintf("store %q", q.Name)
}

func compareQuotas(a, b Quota) int {
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Name, b.Name))
}

// Quotas is an immutable set of quotas. Nil is the empty set.
type Quotas struct {
	// version is that of the Map that last changed them. list is ordered by compareQuotas.
	version                       uint64
	list                          []Quota
	perStorePrefixes, sumPrefixes *storage.PrefixSet
}

var noPrefixes storage.PrefixSet

func newQuotas(version uint64, list []Quota) *Quotas {
	names := map[QuotaKind][]string{}
	for _, quota := range list {
		names[quota.Kind] = append(names[quota.Kind], quota.Name)
	}
	return &Quotas{version, list, storage.NewPrefixSet(names[QuotaPerStore]), storage.NewPrefixSet(names[QuotaPrefix])}
}

// Quotas returns the quotas of the cluster. Later versions of the Map return the same pointer until one changes.
func (m *Map) Quotas() *Quotas { return m.quotas }

func (q *Quotas) getVersion() uint64 {
	if q == nil {
		return 0
	}
	return q.version
}

// List returns the quotas by kind and name. The caller must not change the result.
func (q *Quotas) List() []Quota {
	if q == nil {
		return nil
	}
	return q.list
}

// SumPrefixes returns the names of the quotas of kind QuotaPrefix.
func (q *Quotas) SumPrefixes() *storage.PrefixSet {
	if q == nil {
		return &noPrefixes
	}
	return q.sumPrefixes
}

func (q *Quotas) findQuota(kind QuotaKind, name string) (Quota, bool) {
	if index, isFound := slices.BinarySearchFunc(q.List(), Quota{Kind: kind, Name: name}, compareQuotas); isFound {
		return q.list[index], true
	}
	return Quota{}, false
}

// FindStoreQuota returns the quota that limits a store by itself.
func (q *Quotas) FindStoreQuota(storeID string) (quota Quota, isFound bool) {
	if quota, isFound = q.findQuota(QuotaStore, storeID); q != nil {
		q.perStorePrefixes.VisitMatches(storeID, func(prefix string) {
			if !isFound {
				quota, isFound = q.findQuota(QuotaPerStore, prefix)
			}
		})
	}
	return quota, isFound
}

// FindReachedQuota returns a quota that forbids a store of the given size to grow.
func (m *Manager) FindReachedQuota(storeID string, size uint64) (reached Quota, isReached bool) {
	quotas := m.current.quotas
	if own, isFound := quotas.FindStoreQuota(storeID); isFound && size >= own.MaxBytes {
		return own, true
	}
	quotas.SumPrefixes().VisitMatches(storeID, func(prefix string) {
		if shared, _ := quotas.findQuota(QuotaPrefix, prefix); max(size, m.fullPrefixSizes[prefix]) >= shared.MaxBytes {
			reached, isReached = shared, true
		}
	})
	return reached, isReached
}

type encodedQuotas struct {
	Version uint64  `json:"version"`
	List    []Quota `json:"list"`
}

// MarshalJSON implements json.Marshaler.
func (q *Quotas) MarshalJSON() ([]byte, error) { return json.Marshal(encodedQuotas{q.version, q.list}) }

// UnmarshalJSON implements json.Unmarshaler.
func (q *Quotas) UnmarshalJSON(data []byte) error {
	var encoded encodedQuotas
	err := json.Unmarshal(data, &encoded)
	*q = *newQuotas(encoded.Version, encoded.List)
	return err
}

// changeQuota executes ActionSetQuota and ActionRemoveQuota.
func (c *controller) changeQuota(next *Map, request Request) *response {
	quota, list := request.Quota, slices.Clone(next.quotas.List())
	if err := checkQuota(request); err != nil {
		return &response{Refusal: fmt.Sprintf("%s: %v", request.Action, err)}
	}
	switch index, isFound := slices.BinarySearchFunc(list, quota, compareQuotas); {
	case request.Action == ActionRemoveQuota && isFound:
		list = slices.Delete(list, index, index+1)
	case request.Action == ActionRemoveQuota:
	case isFound:
		list[index] = quota
	case len(list) >= MaxQuotaCount:
		return &response{Refusal: fmt.Sprintf("%s: the cluster has %d quotas, the maximum; one of kind %q can replace those of many stores", request.Action, len(list), QuotaPerStore)}
	default:
		list = slices.Insert(list, index, quota)
	}
	if version := next.quotas.getVersion(); version > request.BaseVersion && !slices.Equal(list, next.quotas.list) {
		return &response{Refusal: fmt.Sprintf("%s: the quotas have version %d, but base_version is %d", request.Action, version, request.BaseVersion), IsOutdated: true}
	}
	// Even a request without effect outdates those that are still in transit.
	next.quotas = newQuotas(next.Version, list)
	return &response{}
}

func checkQuota(request Request) error {
	switch quota := request.Quota; {
	case quota.Kind != QuotaStore && quota.Kind != QuotaPerStore && quota.Kind != QuotaPrefix:
		return fmt.Errorf("kind is %.32q, expected %q, %q or %q", quota.Kind, QuotaStore, QuotaPerStore, QuotaPrefix)
	case request.Action == ActionSetQuota && quota.MaxBytes == 0:
		return fmt.Errorf("max_bytes of %s is 0, expected at least 1", quota.DescribeScope())
	case quota.Kind == QuotaStore || quota.Name != "":
		return eventlog.ValidateName("name", quota.Name)
	}
	return nil
}
