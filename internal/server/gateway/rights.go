package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/auth"
)

// setWriteRights ends the open chain if the types or topics change, so that the new token decides on its queued events.
func (c *connection) setWriteRights(grant *auth.Grant, storeID string) {
	previousTypes, previousTopics := c.writableTypes, c.writableTopics
	c.writeErr, c.writableTypes = grant.CheckWrite(storeID, c.clientID), grant.FindWritableTypes(storeID)
	c.writeErr, c.writableTopics = cmp.Or(c.writeErr, c.checkOutcomeDelivery()), grant.FindTopicLimit(auth.Write, storeID)
	c.tenant, c.claims = grant.FindTenant(storeID), grant.Claims
	isUnchanged := reflect.DeepEqual(previousTypes, c.writableTypes) && reflect.DeepEqual(previousTopics, c.writableTopics)
	if c.deferral != nil && c.writeErr != nil || (c.hasForwarded || c.deferral != nil) && !isUnchanged {
		c.refuseChain(wire.CodeRightsChanged, "the new token may write other event types or topics", 0)
	}
}

// checkOutcomeDelivery fails if the connection would not receive the events that it pushes.
func (c *connection) checkOutcomeDelivery() error {
	switch {
	case c.backfillEndSeq != 0:
		return errors.New("a connection with backfill_end_seq cannot push")
	case c.subscription != nil && !slices.Contains(c.subscription.Authors(), c.clientID):
		return fmt.Errorf("client_id %q is not among the authors of the connection's subscription", c.clientID)
	}
	return nil
}
