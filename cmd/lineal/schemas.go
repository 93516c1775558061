package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/wistera/lineal/internal/base/textfile"
	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/server/node/adminapi"
	"github.com/wistera/lineal/internal/server/node/inspection"
	"github.com/wistera/lineal/internal/server/schemas"
)

const (
	schemaAdoptionTimeout      = 5 * time.Second
	schemaAdoptionPollInterval = 100 * time.Millisecond
)

type schemaScopeFlags struct {
	StorePrefix string `required:"" env:"-" placeholder:"PREFIX" help:"The stores whose ID starts with this text. An empty one matches every store. A store follows only its longest prefix with a schema."`
}

// changeSchema reports whether the prefix had a schema before.
func (c *adminCommand) changeSchema(ctx context.Context, action placement.Action, schema adminapi.PrefixSchema) (hasExisted bool, _ error) {
	var list adminapi.SchemaList
	err := repeatIfStateChanged(func() error {
		if err := c.Client.callAdmin(ctx, http.MethodGet, "schemas", nil, &list); err != nil {
			return err
		}
		hasExisted = hasExisted || slices.ContainsFunc(list.Schemas, func(listed adminapi.PrefixSchema) bool { return *listed.StorePrefix == *schema.StorePrefix })
		return c.Client.callAdmin(ctx, http.MethodPost, string(action), adminapi.SchemaChange{PrefixSchema: schema, NodeChange: adminapi.NodeChange{BaseVersion: list.MapVersion}}, &list)
	})
	if err != nil {
		return false, err
	}
	return hasExisted, c.waitForMapVersion(ctx, list.MapVersion)
}

// waitForMapVersion fails, naming the nodes that still apply an earlier schema after schemaAdoptionTimeout.
func (c *adminCommand) waitForMapVersion(ctx context.Context, version uint64) error {
	for start := time.Now(); ; time.Sleep(schemaAdoptionPollInterval) {
		var status inspection.ClusterStatus
		if err := c.Client.callAdmin(ctx, http.MethodGet, "cluster", nil, &status); err != nil {
			return fmt.Errorf("the change is stored, but its arrival on the nodes is unknown: %w", err)
		}
		var nodeIDs []uint64
		for _, member := range status.Nodes {
			if member.State != placement.NodeRemoved && (member.Status == nil || member.MapVersion < version) {
				nodeIDs = append(nodeIDs, member.NodeID)
			}
		}
		if len(nodeIDs) == 0 {
			return nil
		}
		if time.Since(start) >= schemaAdoptionTimeout {
			// Stores work without the metadata group, so a node that is cut off cannot know that it must wait.
			return fmt.Errorf("the change is stored, but NOT in force: nodes %v have not confirmed it, and may commit events under the earlier schema "+
				"until they reach the others; bring them back or remove them, and run the command again", nodeIDs)
		}
	}
}

type setSchemaCommand struct {
	File  string           `arg:"" help:"A JSON object whose \"types\" maps event types to JSON Schemas."`
	Scope schemaScopeFlags `embed:""`
}

func (c *setSchemaCommand) Run(ctx context.Context, admin *adminCommand) error {
	text, err := textfile.Read(c.File)
	if err != nil {
		return err
	}
	document := jsontext.Value(text)
	if err = document.Compact(); err == nil {
		_, err = schemas.Compile(document)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	if _, err = admin.changeSchema(ctx, placement.ActionSetSchema, adminapi.PrefixSchema{StorePrefix: &c.Scope.StorePrefix, Schema: document}); err == nil {
		_, err = fmt.Printf("The schema of the prefix %q is set.\n", c.Scope.StorePrefix)
	}
	return err
}

type removeSchemaCommand struct {
	Scope schemaScopeFlags `embed:""`
}

func (c *removeSchemaCommand) Run(ctx context.Context, admin *adminCommand) error {
	hasExisted, err := admin.changeSchema(ctx, placement.ActionRemoveSchema, adminapi.PrefixSchema{StorePrefix: &c.Scope.StorePrefix})
	if err == nil && hasExisted {
		_, err = fmt.Printf("The schema of the prefix %q is removed.\n", c.Scope.StorePrefix)
	} else if err == nil {
		_, err = fmt.Printf("The prefix %q has no schema; lineal admin list-schemas shows the others.\n", c.Scope.StorePrefix)
	}
	return err
}

type listSchemasCommand struct{}

func (listSchemasCommand) Run(ctx context.Context, admin *adminCommand) error {
	var list adminapi.SchemaList
	if err := admin.Client.callAdmin(ctx, http.MethodGet, "schemas", nil, &list); err != nil {
		return err
	}
	output := json.NewEncoder(os.Stdout)
	output.SetEscapeHTML(false)
	output.SetIndent("", "  ")
	return output.Encode(list.Schemas)
}
