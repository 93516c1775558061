package export

import (
	"bytes"
	"compress/zlib"
	"encoding/base64"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/memory"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func compressCursor(t *testing.T, text string) string {
	var data bytes.Buffer
	writer := zlib.NewWriter(&data)
	_, err := writer.Write([]byte(text))
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return base64.RawURLEncoding.EncodeToString(data.Bytes())
}

func reserveAnySize(int) error { return nil }

func TestCursorOfReleasedNodeKeepsItsPositionWithoutForeignStores(t *testing.T) {
	token := compressCursor(t, `{"version":1,"is_feed":true,"prefix":"b/","partitions":[`+
		`{"l":7,"c":3,"d":true},{"l":7,"c":3,"a":"a/1"},{"l":7,"c":3,"a":"b/1"},{"l":7,"c":3,"a":"c/1"},{"l":7,"c":3}]}`)
	cursor := storeCursor{IsFeed: true, Prefix: "b/", Partitions: make([]partitionPosition, 5)}
	require.NoError(t, cursor.resumeAt(token, reserveAnySize))
	assert.Equal(t, []partitionPosition{{7, 3, true, ""}, {7, 3, false, findPrecedingID("b/")}, {7, 3, false, "b/1"}, {7, 3, true, ""}, {}}, cursor.Partitions)
}

func TestPrecedingIDSeparatesThePrefixFromEarlierStores(t *testing.T) {
	for prefix, earlier := range map[string]string{"b/": "b.", "b": "a", "\ue000": "\ud7ff", "é": "è"} {
		longest := earlier + strings.Repeat("\U0010ffff", (eventlog.MaxNameSize-len(earlier))/4)
		assert.Less(t, longest, findPrecedingID(prefix))
		assert.Less(t, findPrecedingID(prefix), prefix)
	}
}

func TestCursorOfALargeClusterFitsARequestLine(t *testing.T) {
	const nodeCount, maxRequestLineSize = 128, 8 << 10
	random := rand.New(rand.NewPCG(1, 2))
	var leaders []partitionPosition
	for range nodeCount {
		leaders = append(leaders, partitionPosition{LeaderID: random.Uint64(), ChangeID: 1_800_000_000_000_000 + random.Uint64N(1_000_000), IsListed: true})
	}
	cursor := storeCursor{IsFeed: true}
	for partition := range placement.MaxDefaultPartitionCount {
		position := leaders[random.IntN(nodeCount)]
		for partition < maxPartlyListedCount && len(position.AfterStoreID) < eventlog.MaxNameSize {
			position.IsListed, position.AfterStoreID = false, position.AfterStoreID+string(rune('!'+random.IntN(94)))
		}
		cursor.Partitions = append(cursor.Partitions, position)
	}
	assert.Less(t, len(cursor.String()), maxRequestLineSize-1000)
	parsed := storeCursor{IsFeed: true, Partitions: make([]partitionPosition, len(cursor.Partitions))}
	require.NoError(t, parsed.resumeAt(cursor.String(), reserveAnySize))
	assert.Equal(t, cursor, parsed)
}

func TestMalformedCursorIsRefusedBeforeItIsDecoded(t *testing.T) {
	formatCursor := func(partitionCount int) string {
		return compressCursor(t, `{"version":1,"partitions":[`+strings.Repeat("{},", partitionCount)+`{}]}`)
	}
	cursor, token := storeCursor{Partitions: make([]partitionPosition, 8)}, formatCursor(1_390_000)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.ErrorIs(t, cursor.resumeAt(token, reserveAnySize), eventlog.ErrInvalid)
	runtime.ReadMemStats(&after)
	assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(maxCursorJSONSize))

	reserveOneMegabyte := func(size int) error {
		if size > 1<<20 {
			return memory.ErrExhausted
		}
		return nil
	}
	require.NoError(t, cursor.resumeAt(formatCursor(1000), reserveOneMegabyte))
	require.ErrorIs(t, cursor.resumeAt(formatCursor(50_000), reserveOneMegabyte), memory.ErrExhausted)
	for _, text := range []string{"", "{", `{"version":3}`, `{"version":2,"partitions":[{}],"indexes":"AAE="}`} {
		assert.ErrorIs(t, cursor.resumeAt(compressCursor(t, text), reserveAnySize), eventlog.ErrInvalid, text)
	}
}
