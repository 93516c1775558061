package syncstate_test

import (
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/base/knownbug"
)

// startBlockedRecovery returns a function that runs scenario steps. Its device has recovered the claim a.1, which
// the new log does not admit. The lost log had b.2, which released the job before.
func startBlockedRecovery(t *testing.T) (runStep func(input string) string) {
	s := newScenario()
	runStep = func(input string) string { return s.runStep(t, &datadriven.TestData{Input: input}) }
	runStep("connect\nwelcome\nframe reset=1\n" + `confirm bob/b.1:claim:"job"@job bob/b.2:release:"job"@job me/a.1:claim:"job"@job` + "\nframe")
	require.Contains(t, runStep("recover hours=24\ntruncate seq=1\nconnect\nwelcome\nblock to=1\nframe reset=1"), "awaiting_recovery")
	return runStep
}

func TestKnownBugRecoveredEventWaitsForADependencyThatReturnsAfterTwoHours(t *testing.T) {
	knownbug.ExpectFailure(t, "K13")
	runStep := startBlockedRecovery(t)
	runStep("commit me/a.2:note:0@")
	require.NotContains(t, runStep("wait ms=7200000"), "me/a.1::", "the device has withdrawn the event")
	require.Contains(t, runStep(`confirm bob/b.2:release:"job"@job`+"\nframe"), `me/a.1:claim:"job"@job`)
}

func TestKnownBugRealConflictInARecoveryDelaysNoLaterCommit(t *testing.T) {
	knownbug.ExpectFailure(t, "K30")
	// Bob never recovers, so the conflict is real.
	require.Contains(t, startBlockedRecovery(t)("commit me/a.2:note:0@"), "me/a.2:note:0@", "the device has not pushed the commit")
}
