package syncstate_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/device/syncstate"
	"github.com/wistera/lineal/internal/protocol/eventlog"
)

// TestRandomRestoresLoseNoEvent runs three devices on a real sequencer, with restores, crashes and lost connections.
func TestRandomRestoresLoseNoEvent(t *testing.T) {
	var returnedCount, unresolvedCount int
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := newRecoveryChecker(newGenerator(t, seed))
			for range 3 {
				for range 600 {
					c.runAction()
				}
				c.restoreBackup()
			}
			c.drain()
			c.checkEnd()
			returnedCount, unresolvedCount = returnedCount+len(c.isReturned), unresolvedCount+c.machine.Status().UnresolvedCount
		})
	}
	require.Positive(t, returnedCount, "no unresolved event was retried")
	require.Positive(t, unresolvedCount)
}

// recoveryChecker compares the scenario's device with what it has stored over all histories.
type recoveryChecker struct {
	*generator
	// keptByID holds each event that the device has stored as confirmed or unresolved, until the app discards it.
	keptByID              map[string]eventlog.Event
	outcomeByID           map[string]syncstate.OutcomeKind
	isDropped, isReturned map[string]bool
}

func newRecoveryChecker(g *generator) *recoveryChecker {
	c := &recoveryChecker{g, map[string]eventlog.Event{}, map[string]syncstate.OutcomeKind{}, map[string]bool{}, map[string]bool{}}
	g.onSaved, g.ownSizes = c.observeCheckpoint, []int{0}
	return c
}

func (c *recoveryChecker) observeCheckpoint(checkpoint *syncstate.Checkpoint) {
	for _, outcome := range checkpoint.Outcomes {
		require.Empty(c.t, c.outcomeByID[outcome.Event.ID], "event %s has a second outcome", outcome.Event.ID)
		c.outcomeByID[outcome.Event.ID] = outcome.Kind
		c.isDropped[outcome.Event.ID] = outcome.Kind == syncstate.Dropped || outcome.Kind == syncstate.Refused
	}
	for _, change := range checkpoint.RecoveredChanges {
		id := change.Event.ID
		index := slices.IndexFunc(c.saved.Recovered, func(event syncstate.RecoveredEvent) bool { return event.Event.ID == id })
		if !change.IsRemoved && change.Reason == "" && index >= 0 && c.saved.Recovered[index].Reason != "" {
			c.isReturned[id] = true
		}
		if _, isKept := c.keptByID[id]; !isKept {
			c.keptByID[id] = change.Event
		}
		if change.IsRemoved && slices.Contains(c.discardedIDs, id) {
			delete(c.keptByID, id)
		}
	}
	for _, own := range checkpoint.OwnEvents {
		record, err := eventlog.DecodeRecord(own.Record)
		require.NoError(c.t, err)
		if kept, isKept := c.keptByID[record.ID]; isKept {
			require.Equal(c.t, formatEvent(&kept), formatEvent(&record.Event), "a recovery has changed the event")
		}
		c.keptByID[record.ID] = record.Event
	}
}

func (c *recoveryChecker) runAction() {
	c.commands, c.output = nil, nil
	if c.random.IntN(100) == 0 {
		c.addCommand("save")
	}
	c.runRandomAction()
	c.addCommand("wait ms=%d", drawElement(c.generator, 0, 1, 5, 20))
	c.flushDevice()
}

// drain delivers messages until no device has a pending event, and the log has been stable for several seconds.
func (c *recoveryChecker) drain() {
	c.node.closeLink(c.node.links[0])
	c.addCommand("open skip")
	for roundCount, idleCount := 0, 0; idleCount < 100; roundCount++ {
		require.Less(c.t, roundCount, 20_000, "the devices have not drained")
		logLength := len(c.server.log)
		idleCount++
		for _, link := range c.node.links {
			c.node.advanceLink(link)
			machine := c.machine
			if link.peer != nil {
				machine = link.peer
			}
			if status := machine.Status(); status.PendingCount > 0 || status.Cursor.Seq != uint64(logLength) {
				idleCount = 0
			}
		}
		c.node.applyCommits()
		c.commands, c.output = nil, nil
		c.addCommand("wait ms=50")
		c.addCommand("save")
	}
}

func (c *recoveryChecker) checkEnd() {
	require.Empty(c.t, c.saved.Pending)
	isPresent := map[string]bool{}
	for _, record := range c.server.log {
		require.False(c.t, isPresent[record.ID], "the log has event %s twice", record.ID)
		require.False(c.t, c.isDropped[record.ID], "the log has the dropped event %s", record.ID)
		isPresent[record.ID] = true
	}
	require.ElementsMatch(c.t, c.machine.ListRecovered(), c.saved.Recovered)
	for _, event := range c.saved.Recovered {
		require.NotEmpty(c.t, event.Reason)
		require.False(c.t, isPresent[event.Event.ID], "the log has the unresolved event %s", event.Event.ID)
		isPresent[event.Event.ID] = true
		// A note applies to any view, and an earlier replay may have left a tombstone.
		require.False(c.t, event.Event.Type == "note" && event.GroupID == "" && !strings.Contains(event.Reason, "earlier replay"), "%v", event)
	}
	for id := range c.keptByID {
		require.True(c.t, isPresent[id], "event %s is lost", id)
	}
}
