package sequencer

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"
)

func TestTurnIsValidAfterALongWait(t *testing.T) {
	store := newTestStore()
	runLine := func(format string, arguments ...any) string {
		command, commandArguments, err := datadriven.ParseLine(fmt.Sprintf(format, arguments...))
		require.NoError(t, err)
		return store.runCommand(t, &datadriven.TestData{Cmd: command, CmdArgs: commandArguments})
	}
	runLine("append client=first events=(e)")
	// Each of these misses its turn, so the last request waits through two sweeps of idle clients.
	absentCount := int(2*idleTimeout/defaultTurnTimeout) + 1
	for index := range absentCount {
		runLine("append client=absent%d events=(e) wait", index)
	}
	runLine("append client=last events=(e) wait")
	require.Contains(t, runLine("sleep ms=%d", int64(absentCount)*defaultTurnTimeout.Milliseconds()), "queue [last/turn]")
	require.Contains(t, runLine("append client=last base=1 events=(e) turn"), "last: committed")
}
