package sequencer

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/wire"
)

// encodeGroup returns an atomic group whose events have keyCount keys each, all distinct.
func encodeGroup(eventCount, keyCount, dataSize int) (messages []*wire.Version) {
	for index := range eventCount {
		var keys []string
		for keyIndex := range keyCount {
			keys = append(keys, fmt.Sprintf("%d/%d", index, keyIndex))
		}
		record := parseEvent("client", fmt.Sprintf("e%d:%s=%s", index, strings.Join(keys, "+"), strings.Repeat("1", dataSize)))
		messages = append(messages, &wire.Version{Index: uint64(index) | wire.SuccessorFlag, Record: record})
	}
	messages[eventCount-1].Index &^= wire.SuccessorFlag
	return messages
}

func TestGroupWithManyKeysGetsWholeStoreScope(t *testing.T) {
	versions, err := decodeVersions(encodeGroup(256, 4, 1))
	require.NoError(t, err)
	require.Len(t, versions[0].scope, maxGroupKeyCount)

	versions, err = decodeVersions(encodeGroup(205, 5, 1))
	require.NoError(t, err)
	require.True(t, versions[0].scope.IsWholeStore())
}

func TestInvalidGroupsAreRefused(t *testing.T) {
	withGap := encodeGroup(2, 1, 1)
	withGap[1].Index++
	for expected, messages := range map[string][]*wire.Version{
		"257 events, maximum 256": encodeGroup(257, 1, 1),
		"bytes, maximum 1048576":  encodeGroup(2, 1, 1<<19),
		"has a gap":               withGap,
	} {
		_, err := decodeVersions(messages)
		require.ErrorContains(t, err, expected)
	}
}
