package checker_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/harness/checker"
	"github.com/wistera/lineal/internal/harness/history"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func TestInstalledViewMustEqualAFullReplay(t *testing.T) {
	check := func(startSeq, seq uint64, lastID string) []checker.Violation {
		s := newScenario(3)
		s.store.Reduce = func(transaction history.Transaction, event *eventlog.Event) error {
			transaction.Set("last", []byte(event.ID))
			return nil
		}
		s.store.AddDevice("new", "new", startSeq).RecordSnapshot(time.Second, seq, history.DigestEntry("last", []byte(lastID)))
		log := s.store.BeginLog("node", true)
		for _, event := range s.log {
			log.Add(event)
		}
		log.Finish()
		return checker.CheckStore(s.store.Snapshot()).Violations
	}
	require.Empty(t, check(0, 2, "1"))
	for expected, violations := range map[string][]checker.Violation{
		"differs from a full replay": check(0, 2, "2"), "no replay": check(0, 4, "2"), "back to seq 2": check(3, 2, "1"),
	} {
		require.Len(t, violations, 1)
		require.Equal(t, checker.P2, violations[0].Rule)
		require.Contains(t, violations[0].Message, expected)
	}
}
