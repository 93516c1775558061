package sequencer

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"
)

// The faulty device answers every probe at once, and no offer that others wait for.
func TestFaultyDeviceGetsBoundedShare(t *testing.T) {
	s := newTestStore()
	runLine := func(format string, arguments ...any) {
		name, parsed, err := datadriven.ParseLine(fmt.Sprintf(format, arguments...))
		require.NoError(t, err)
		s.runCommand(t, &datadriven.TestData{Cmd: name, CmdArgs: parsed})
	}
	runLine("add-fast-links")
	for _, name := range []string{"first", "faulty", "a", "b"} {
		runLine("push client=%s events=(%[1]s)", name)
	}
	const stepCount = 30_000
	faulty, blockedCount := s.sequencer.chains.byOrigin[s.getOrigin("faulty")], 0
	for step := range stepCount {
		runLine("sleep ms=20")
		name := []string{"a", "b"}[step%2]
		fast := s.sequencer.chains.byOrigin[s.getOrigin(name)]
		if len(fast.offers) > 0 {
			runLine("replay client=%s", name)
		}
		if len(fast.items) == 0 {
			runLine("push client=%s events=(e%d) index=%d", name, step, fast.getNextIndex())
		}
		if faulty.queuedCount > 0 {
			blockedCount++
		} else if len(faulty.offers) > 0 {
			runLine("replay client=faulty")
		}
	}
	require.Greater(t, faulty.link.missCount, 10, "the device must keep getting positions")
	require.Less(t, blockedCount, stepCount/4)
}
