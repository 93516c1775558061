package sequencer

import (
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func (s *testStore) runLine(t *testing.T, line string) string {
	command, arguments, err := datadriven.ParseLine(line)
	require.NoError(t, err)
	return s.runCommand(t, &datadriven.TestData{Cmd: command, CmdArgs: arguments})
}

func TestExcludedEventHidesNoEarlierConflict(t *testing.T) {
	for otherKey, expected := range map[string]string{"job": "a: offer", "other": "confirmed 4 a2"} {
		store := newTestStore()
		store.runLine(t, "push client=b events=(b1:"+otherKey+")")
		store.runLine(t, "push client=a base=1 events=(a1:job)")
		store.runLine(t, "push client=a chain=2 events=(a0:none)")
		store.sequencer.chains.byOrigin[store.getOrigin("a")].ownSeqs.Add(2)
		require.Contains(t, store.runLine(t, "push client=a chain=2 index=1 events=(a2:job)"), expected)
	}
}

func TestExactDuplicateHasTheSameBytes(t *testing.T) {
	for _, firstPush := range []string{"push client=a events=(a0=drop, a1=1)", "push client=a events=(a0=drop, a1=1) hold"} {
		store := newTestStore()
		store.runLine(t, firstPush)
		store.runLine(t, "stall-disk")
		store.runLine(t, "push client=a chain=2 events=(a1=1)")
		store.sequencer.CompleteLookup(nil)
		for text, isExact := range map[string]bool{"a1=1": true, "a1=2": false} {
			record, err := eventlog.DecodeRecord(parseEvent("a", text))
			require.NoError(t, err)
			require.Equal(t, isExact, store.sequencer.index.isExactDuplicate(&record))
		}
	}
}
