package sequencer

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// The key index forgets every key at once, and another event commits during each lookup.
func TestConflictCheckIsExactWhileTheIndexForgetsKeys(t *testing.T) {
	for name, test := range map[string]struct {
		conflictingScope string
		isConfirmed      bool
		expected         string
	}{
		"no conflict":                 {":other", true, "tested: committed"},
		"no conflict among proposals": {":other", false, "tested: committed"},
		"same key":                    {":k", true, "tested: server_ahead"},
		"same key in a proposal":      {":k", false, "tested: server_ahead"},
		"whole store":                 {"", true, "tested: server_ahead"},
	} {
		for conflictRound := range 2 {
			t.Run(fmt.Sprint(name, "/", conflictRound), func(t *testing.T) {
				store := newTestStore()
				store.config.MaxKeyIndexSize = 0
				store.startTerm(1)
				store.runLine(t, "append client=busy events=(first:other)")
				store.runLine(t, "stall-disk")
				output := store.runLine(t, "append client=tested events=(e:k)")
				for round := 0; store.lookup != nil; round++ {
					require.Less(t, round, 10)
					scope := ":other"
					if round == conflictRound {
						scope = test.conflictingScope
					}
					store.proposeEvent(t, "busy", fmt.Sprint("e", round, scope))
					if test.isConfirmed || round > 0 {
						output += store.runLine(t, "confirm")
					}
					store.lookup = nil
					store.sequencer.CompleteLookup(nil)
					output += store.runLine(t, "confirm")
				}
				require.Contains(t, output, test.expected)
			})
		}
	}
}

func TestLookupDoesNotClearKeysThatAReplayAddsDuringIt(t *testing.T) {
	store := newTestStore()
	store.runLine(t, "append client=other events=(o1:y)")
	store.runLine(t, "fail-over")
	store.runLine(t, "push client=a events=(a.1:none) lagging")
	store.runLine(t, "stall-disk")
	store.runLine(t, "push client=a index=1 events=(a.2:x) lagging")
	require.NotNil(t, store.lookup)
	c := store.sequencer.chains.byOrigin[store.getOrigin("a")]
	store.sequencer.chains.applyLogReplay(c, 0, []replacement{{0, &version{record: decodeEvent(t, "a", "a.2:y"), scope: []string{"y"}}}})
	output := store.runLine(t, "resume-disk")
	require.NotContains(t, output, "confirmed")
	require.Contains(t, output, "a: log offer index=1 min_seq=1")
}
