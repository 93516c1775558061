package gateway

import (
	"fmt"

	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/schemas"
)

// FindSchema is schemas.Registry.FindSchema.
func (g *Gateway) FindSchema(storeID string) (_ *schemas.Schema, mapVersion uint64, _ error) {
	return g.config.Schemas.FindSchema(storeID)
}

// findSchema returns the store's schema, if any, or the code and the reason for which the device's events stay pending.
func (c *connection) findSchema() (schema *schemas.Schema, code string, reason error) {
	schema, mapVersion, err := c.gateway.FindSchema(c.feed.storeID)
	if c.deferral == nil || c.deferral.chain != c.lastChain {
		c.mapVersion = mapVersion
	}
	if err != nil || schema == nil {
		return nil, wire.CodeUnavailable, err
	}
	// The SDKs' default is 1.
	if version := max(c.device.report.Load().ReducerVersion, 1); version < schema.MinReducerVersion {
		return nil, wire.CodeUpgradeRequired, fmt.Errorf("the app has reducer version %d, but store %q takes events only from version %d; upgrade the app",
			version, c.feed.storeID, schema.MinReducerVersion)
	}
	return schema, "", nil
}

// refuseVersions replaces the events of message that the subscription, the token or the schema forbids.
func (c *connection) refuseVersions(message *wire.ClientMessage, schema *schemas.Schema) {
	if c.subscription != nil {
		wire.RefuseUnfollowedVersions(message, c.subscription)
	}
	if c.writableTypes == nil && c.writableTopics == nil && schema == nil {
		return
	}
	wire.RefuseVersions(message, func(event *eventlog.Event) (err error) {
		if c.writableTypes != nil {
			err = c.writableTypes.CheckType(event.Type)
		}
		if err == nil && c.writableTopics != nil {
			err = c.writableTopics.CheckEvent(event)
		}
		if err == nil && schema != nil {
			err = schema.CheckEvent(event, c.claims)
		}
		return err
	})
}
