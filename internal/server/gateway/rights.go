package gateway

import (
	"reflect"

	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/auth"
)

// setWriteRights ends the open chain if the types change, so that the new token decides on its queued events.
func (c *connection) setWriteRights(grant *auth.Grant, storeID string) {
	previousTypes := c.writableTypes
	c.writeErr, c.writableTypes = grant.CheckWrite(storeID, c.clientID), grant.FindWritableTypes(storeID)
	c.tenant, c.claims = grant.FindTenant(storeID), grant.Claims
	if c.deferral != nil && c.writeErr != nil || (c.hasForwarded || c.deferral != nil) && !reflect.DeepEqual(previousTypes, c.writableTypes) {
		c.refuseChain(wire.CodeRightsChanged, "the new token may write other event types", 0)
	}
}
