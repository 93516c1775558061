package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func TestTextCacheSharesOnlyTheSameSmallBlock(t *testing.T) {
	cache, encodeCount := newTextCache(), 0
	getText := func(storeID string, block eventlog.Block) []byte {
		text, err := cache.getText(textKey{rangeKey: rangeKey{eventlog.LogID{StoreID: storeID}, block.Start, block.End}}, block, func() ([]byte, error) {
			encodeCount++
			return append(make([]byte, 0, 64), storeID...), nil
		})
		require.NoError(t, err)
		return text
	}
	block := eventlog.Block{End: eventlog.Cursor{Seq: 2}}
	require.Equal(t, []string{"a", "a"}, []string{string(getText("a", block)), string(getText("a", block))})
	require.Equal(t, 1, encodeCount)

	require.Equal(t, "b", string(getText("b", block)))
	block.Start.Seq = 1
	getText("a", block)
	require.Equal(t, 3, encodeCount)

	block.PlainSize = maxCachedPlainSize + 1
	getText("a", block)
	require.Equal(t, 4, encodeCount)
}
