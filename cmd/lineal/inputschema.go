package main

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/golang-jwt/jwt/v5"

	"github.com/wistera/lineal/cmd/lineal/internal/jsonlines"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/schemas"
)

// fetchSchema returns nil if the store has no schema.
func fetchSchema(ctx context.Context, client *apiclient.Client, storeID string) (*schemas.Schema, error) {
	var response apiwire.StoreSchema
	if err := client.CallJSON(ctx, http.MethodGet, apiclient.FormatStorePath(storeID, "schema"), nil, &response); err != nil || response.Schema == "" {
		return nil, err
	}
	return schemas.Compile([]byte(response.Schema))
}

// readClaims returns the claims of the token, which a node has just verified.
func (f *clientFlags) readClaims(ctx context.Context) ([]byte, error) {
	token, err := f.getToken(ctx)
	if segments := strings.Split(token, "."); err == nil && len(segments) == 3 {
		return jwt.NewParser().DecodeSegment(segments[1])
	}
	return nil, err
}

type violation struct {
	eventID string
	err     error
}

// checkSchema names the first line that a node would refuse. As on a node, a violating event passes if it is already committed.
func (c *pushCommand) checkSchema(ctx context.Context, client *apiclient.Client, lines lineIterator) error {
	schema, err := fetchSchema(ctx, client, c.Store)
	if schema == nil {
		return err
	}
	claims, err := c.Client.readClaims(ctx)
	if err != nil {
		return err
	}
	var clientID string
	var violations []violation
	for line, err := range lines {
		if err != nil {
			return err
		}
		if err = schema.CheckEvent(&line.Event, claims); err == nil {
			continue
		}
		if line.ClientID != clientID || len(violations) == eventlog.MaxPushEventCount {
			if err := c.requireCommitted(ctx, client, clientID, violations); err != nil {
				return err
			}
			clientID, violations = strings.Clone(line.ClientID), nil
		}
		violations = append(violations, violation{strings.Clone(line.ID), describeViolation(line, err)})
	}
	return c.requireCommitted(ctx, client, clientID, violations)
}

func describeViolation(line *jsonlines.Line, err error) error {
	return fmt.Errorf("line %d: %s: %w", line.Number, wire.CodeSchemaViolation, err)
}

// requireCommitted returns the error of the first of violations that the log lacks.
func (c *pushCommand) requireCommitted(ctx context.Context, client *apiclient.Client, clientID string, violations []violation) error {
	if len(violations) == 0 {
		return nil
	}
	head, err := client.ReadHead(ctx, c.Store)
	if apiwire.HasCode(err, wire.CodeTopicForbidden) {
		return violations[0].err // Such a token cannot look events up.
	} else if err != nil {
		return err
	}
	request := apiwire.OutcomeRequest{ClientID: clientID}
	for _, violated := range violations {
		request.IDs = append(request.IDs, violated.eventID)
	}
	committed, err := client.FindOutcomes(ctx, c.Store, head, request)
	if err != nil {
		return err
	}
	for _, violated := range violations {
		if !slices.ContainsFunc(committed, func(event apiwire.LoggedEvent) bool { return event.ID == violated.eventID }) {
			return violated.err
		}
	}
	return nil
}
