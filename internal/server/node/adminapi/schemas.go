package adminapi

import (
	"fmt"
	"net/http"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/wistera/lineal/internal/core/placement"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/schemas"
)

// PrefixSchema is the schema of the stores with a prefix.
type PrefixSchema struct {
	// StorePrefix is a pointer, because the empty prefix matches every store and must not be a default.
	StorePrefix *string        `json:"store_prefix"`
	Schema      jsontext.Value `json:"schema,omitempty"`
}

// SchemaChange sets or removes a schema.
type SchemaChange struct {
	PrefixSchema
	NodeChange
}

// SchemaList holds the schemas at a version of the placement map.
type SchemaList struct {
	MapVersion uint64         `json:"map_version"`
	Schemas    []PrefixSchema `json:"schemas"`
}

func newSchemaList(current *placement.Map) SchemaList {
	list := SchemaList{MapVersion: current.Version, Schemas: []PrefixSchema{}}
	for _, listed := range current.Schemas().List {
		list.Schemas = append(list.Schemas, PrefixSchema{&listed.StorePrefix, jsontext.Value(listed.Document)})
	}
	return list
}

func (s *Server) serveSchemaList(request *http.Request) (any, error) {
	result, err := s.Membership.SubmitRequest(request.Context(), placement.Request{Action: placement.ActionDescribe})
	if err != nil {
		return nil, err
	}
	return newSchemaList(result.Map), nil
}

func (s *Server) newSchemaHandler(action placement.Action) func(*http.Request) (any, error) {
	return acceptChange(func(request *http.Request, change SchemaChange) (any, error) {
		if err := change.checkPresence(); err != nil {
			return nil, err
		}
		if change.StorePrefix == nil {
			return nil, fmt.Errorf("store_prefix is missing: %w", eventlog.ErrInvalid)
		}
		if action == placement.ActionSetSchema {
			if err := s.checkSchema(&change.Schema); err != nil {
				return nil, err
			}
		}
		schema := placement.Schema{StorePrefix: *change.StorePrefix, Document: string(change.Schema)}
		result, err := s.Membership.SubmitRequest(request.Context(), placement.Request{Action: action, Schema: schema, BaseVersion: change.BaseVersion})
		if err != nil {
			return nil, err
		}
		s.Env.Logger.Info("an operator changed a schema", "action", action, "store_prefix", schema.StorePrefix, "bytes", len(schema.Document))
		return newSchemaList(result.Map), nil
	})
}

// checkSchema also removes the whitespace of document.
func (s *Server) checkSchema(document *jsontext.Value) error {
	if document.Compact() != nil {
		return fmt.Errorf("schema is missing: %w", eventlog.ErrInvalid)
	}
	compiled, err := schemas.Compile(*document)
	if err == nil && compiled.HasClaims && !s.AcceptsTokens {
		err = fmt.Errorf("schema has claims, but node %d takes no tokens and would refuse all those events: %w", s.Env.NodeID, eventlog.ErrInvalid)
	}
	return err
}
