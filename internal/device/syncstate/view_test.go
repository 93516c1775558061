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

func TestScanFindsExactlyTheKeysWithItsPrefix(t *testing.T) {
	random, bottom, expected := rand.New(rand.NewPCG(1, 2)), &layer{stored: new(keyvalue.Table)}, map[string]bool{}
	drawKey := func() string { return strconv.FormatInt(random.Int64N(300), 5) }
	for range 2000 {
		if key := drawKey(); random.IntN(3) > 0 {
			bottom.Set(key, nil)
			expected[key] = true
		} else {
			bottom.Delete(key)
			delete(expected, key)
		}
		if random.IntN(3) == 0 {
			bottom.mergeIntoStored()
		}
		prefix := drawKey()
		prefix = prefix[:random.IntN(len(prefix)+1)]
		keys := []string{}
		for key := range (&layer{base: bottom}).Scan(prefix) {
			keys = append(keys, key)
		}
		expectedKeys := slices.DeleteFunc(slices.Sorted(maps.Keys(expected)), func(key string) bool { return !strings.HasPrefix(key, prefix) })
		require.Equal(t, fmt.Sprint(expectedKeys), fmt.Sprint(keys), prefix)
	}
}

// BenchmarkScan adds one key and then finds ten.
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
				require.Len(b, maps.Collect(view.Scan(fmt.Sprintf("job/%d/", rand.IntN(keyCount/10)))), 10)
			}
		})
	}
}
