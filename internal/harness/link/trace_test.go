package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSilentOutageIsSplitIntoConditions(t *testing.T) {
	const s = time.Second
	l := &Link{model: &Model{downtime: timeline{{Start: 10 * s, End: 14 * s}}, stalls: timeline{{Start: 21 * s, End: 22 * s}}}}
	l.trace.recordRead(10*s, 10*s, 50)
	l.trace.recordDial(16 * s)
	l.trace.recordDial(17 * s)
	l.trace.recordRead(18*s, 18*s, 1)
	l.trace.recordRead(19*s, 19*s, 2)
	l.RecordLag(10*s, 25*s)

	expected := [ConditionCount]time.Duration{Interrupted: 5 * s, Detecting: 2 * s, Connecting: 3 * s, Lagging: 5 * s, Normal: 6 * s}
	require.Equal(t, expected, l.SplitPeriod(9*s, 30*s))
}

func TestUnneededDialIsNoReconnect(t *testing.T) {
	l := &Link{model: &Model{}}
	l.trace.recordDial(1)
	l.trace.recordRead(2, 2, 50)
	l.trace.recordRead(3, 3, 2)
	require.Equal(t, [ConditionCount]time.Duration{Normal: 10}, l.SplitPeriod(0, 10))
}
