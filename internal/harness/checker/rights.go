package checker

import (
	"slices"

	"github.com/wistera/lineal/internal/harness/history"
)

// checkRefusal requires that a version of the event, or of another in its atomic group, was sent without the right to write it.
func (c *storeCheck) checkRefusal(at observation, group []history.Commit) {
	c.countChecks(Rights, 1)
	if !slices.ContainsFunc(group, func(commit history.Commit) bool { return c.forbidden[eventKey{at.event.clientID, commit.ID}] }) {
		c.report(Rights, at, "a node refused the event, although its token permitted every version that was sent")
	}
}
