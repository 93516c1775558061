package syncstate

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/device/keyvalue"
)

func TestScanAndCountEqualModel(t *testing.T) {
	random, bottom, stored := rand.New(rand.NewPCG(1, 2)), &layer{stored: new(keyvalue.Table)}, map[string]bool{}
	top := &layer{base: bottom}
	drawKey := func(maxLength int) string {
		key := make([]byte, random.IntN(maxLength+1))
		for index := range key {
			key[index] = "\x00ab\xfe\xff"[random.IntN(5)]
		}
		return string(key)
	}
	editKeys := func(target *layer, expected map[string]bool, deletionShare float64) {
		for range []int{0, 3, 150}[random.IntN(3)] {
			if key := drawKey(4); random.Float64() > deletionShare {
				target.Set(key, nil)
				expected[key] = true
			} else {
				target.Delete(key)
				delete(expected, key)
			}
		}
	}
	for step := range 1000 {
		if editKeys(bottom, stored, []float64{0.1, 0.95}[step/100%2]); random.IntN(3) == 0 {
			bottom.mergeIntoStored()
		}
		expected := maps.Clone(stored)
		editKeys(top, expected, 0.7)

		prefix, options := drawKey(1), []ScanOption{}
		keys := slices.DeleteFunc(slices.Sorted(maps.Keys(expected)), func(key string) bool { return !strings.HasPrefix(key, prefix) })
		addBound := func(newOption func(string) ScanOption, excludedOrders ...int) {
			if bound := drawKey(3); random.IntN(4) == 0 {
				options = append(options, newOption(bound))
				keys = slices.DeleteFunc(keys, func(key string) bool { return slices.Contains(excludedOrders, strings.Compare(key, bound)) })
			}
		}
		addBound(From, -1)
		addBound(After, -1, 0)
		addBound(Before, 0, 1)
		keyCount := len(keys)
		if random.IntN(2) == 0 {
			options = append(options, Reverse())
			slices.Reverse(keys)
		}
		if limit := []int{-1, 0, 1, 70}[random.IntN(4)]; limit >= 0 {
			options, keys = append(options, Limit(limit)), keys[:min(limit, len(keys))]
		}
		var actual []string
		for key := range top.Scan(prefix, options...) {
			actual = append(actual, key)
		}
		require.Equal(t, fmt.Sprintf("%q", keys), fmt.Sprintf("%q", actual), "step %d", step)
		require.Equal(t, keyCount, top.Count(prefix, options...), "step %d", step)
		top.rollBack(0)
	}
}

// BenchmarkScan adds one key, finds the last ten below a bound, and counts all.
func BenchmarkScan(b *testing.B) {
	for _, keyCount := range []int{100_000, 1_000_000} {
		b.Run(strconv.Itoa(keyCount), func(b *testing.B) {
			view := &layer{stored: new(keyvalue.Table)}
			for index := range keyCount {
				view.stored.Apply([]keyvalue.Entry{{Key: fmt.Sprintf("job/%d/%d", index/10, index%10), Value: []byte{}}})
			}
			view.Scan("job/0/")(func(string, []byte) bool { return false })
			for index := 0; b.Loop(); index++ {
				view.Set("note/"+strconv.Itoa(index), nil)
				view.mergeIntoStored()
				require.Len(b, maps.Collect(view.Scan("job/", Before(fmt.Sprintf("job/%d", 1+rand.IntN(keyCount))), Limit(10), Reverse())), 10)
				require.Equal(b, keyCount, view.Count("job/"))
			}
		})
	}
}
