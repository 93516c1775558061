package sequencer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/eventlog"
)

func TestComparisonWithTheQueueIsLinearInTheKeys(t *testing.T) {
	formatKeys := func(prefix string, keyCount int) (keys eventlog.Scope) {
		for index := range keyCount {
			keys = append(keys, fmt.Sprint(prefix, "/", index))
		}
		return keys
	}
	s := newTestStore()
	turns, queue := s.sequencer.appends.turns, s.sequencer.appends.queue
	used := &turn{link: &link{}, scopes: scopeSet{hasAny: true, hasWholeStore: true}}
	used.position = &item{turn: used}
	queue.appendItem(used.position)
	for index := range 8 * eventlog.MaxPushEventCount {
		queue.appendItem(&item{scope: formatKeys(fmt.Sprint("queued", index), eventlog.MaxKeyCount)})
	}
	scope := formatKeys("pushed", eventlog.MaxPushEventCount*eventlog.MaxKeyCount)

	// Each step takes milliseconds. Comparing every pair of keys takes 34 billion steps, or about a minute.
	startTime := time.Now()
	isBlocked, isDependent := queue.findQueueConflicts(scope, nil)
	require.True(t, isBlocked && isDependent)
	turns.endTurn(s.now, used, scope)
	require.Less(t, time.Since(startTime), 15*time.Second)
}
