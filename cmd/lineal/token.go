package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wistera/lineal/internal/server/auth"
)

type tokenCommand struct {
	JWT              jwtFlags          `embed:""`
	Right            string            `enum:"read,write,admin" default:"read" env:"-" help:"Right to grant: read, write (includes read) or admin (includes write, as any client)."`
	Store            []string          `sep:"none" env:"-" help:"Store to grant the right on. Repeatable."`
	StorePrefix      []string          `sep:"none" env:"-" help:"Grant the right on the stores with this prefix. Repeatable."`
	AllStores        bool              `env:"-" help:"Grant the right on every store. With --right=admin, this includes the cluster's administration."`
	ClientID         []string          `sep:"none" env:"-" help:"Client ID that the bearer may write as. Repeatable."`
	ClientIDPrefix   []string          `sep:"none" env:"-" help:"Let the bearer write as the client IDs with this prefix. Repeatable."`
	AllClients       bool              `env:"-" help:"Let the bearer write as any client."`
	EventType        []string          `sep:"none" env:"-" help:"With --right=write, permit only events of this type. Repeatable."`
	EventTypePrefix  []string          `sep:"none" env:"-" help:"With --right=write, permit only the event types with this prefix. Repeatable."`
	Topic            []string          `sep:"none" env:"-" help:"Permit only this topic or conflict key, to readers with a subscription. Repeatable."`
	TopicPrefix      []string          `sep:"none" env:"-" help:"Permit only the topics and conflict keys with this prefix. Repeatable."`
	PublishSnapshots bool              `env:"-" help:"Also permit publishing snapshots of the view, as a snapshot worker does."`
	ReadMetrics      bool              `env:"-" help:"Permit reading /metrics. Such a token needs no store."`
	Claim            map[string]string `mapsep:"none" env:"-" placeholder:"NAME=TEXT" help:"A further claim, for a schema that binds a field to it. Repeatable."`
	Subject          string            `env:"-" help:"The \"sub\" claim."`
	Lifetime         time.Duration     `default:"1h" env:"-" help:"Time until the token expires."`
}

func (c *tokenCommand) Run(context.Context) error {
	config, err := c.JWT.loadAuthConfig()
	if err != nil {
		return err
	}
	right, types := auth.Right(c.Right), auth.EventTypes{Names: c.EventType, Prefixes: c.EventTypePrefix}
	hasTypes := len(types.Names)+len(types.Prefixes) > 0
	topics, hasTopics := auth.TopicLimit{TopicNames: c.Topic, TopicPrefixes: c.TopicPrefix}, len(c.Topic)+len(c.TopicPrefix) > 0
	switch {
	case len(config.Secret) == 0:
		return errors.New("a token needs --jwt-secret-file or LINEAL_JWT_SECRET")
	case len(c.Store)+len(c.StorePrefix) == 0 && !c.AllStores && !c.ReadMetrics:
		return errors.New("a token needs --store, --store-prefix or --all-stores")
	case slices.Contains(c.StorePrefix, ""):
		// An unset shell variable must not widen a token.
		return errors.New("--store-prefix is empty; use --all-stores to match every store")
	case slices.Contains(c.ClientIDPrefix, ""):
		return errors.New("--client-id-prefix is empty; use --all-clients to match every client")
	case right == auth.Write && len(c.ClientID)+len(c.ClientIDPrefix) == 0 && !c.AllClients:
		return errors.New("--right=write needs --client-id, --client-id-prefix or --all-clients")
	case hasTypes && right != auth.Write:
		return fmt.Errorf("--event-type and --event-type-prefix need --right=write, not %s", right)
	case slices.Contains(c.EventType, "") || slices.Contains(c.EventTypePrefix, ""):
		return errors.New("--event-type or --event-type-prefix is empty; omit both to permit every type")
	case hasTopics && (right == auth.Admin || c.PublishSnapshots):
		return errors.New("--topic and --topic-prefix exclude --right=admin and --publish-snapshots")
	case hasTopics && c.AllClients:
		return errors.New("--topic and --topic-prefix exclude --all-clients, because a token may read the events of its clients")
	case slices.Contains(c.Topic, "") || slices.Contains(c.TopicPrefix, ""):
		return errors.New("--topic or --topic-prefix is empty; omit both to permit every topic")
	case c.Lifetime < time.Second:
		return fmt.Errorf("--lifetime is %s, minimum 1s", c.Lifetime)
	}
	switch {
	case hasTopics && !hasTypes && right == auth.Write:
		right, types.Prefixes = auth.Topics, []string{""}
	case hasTopics:
		right = auth.Topics
	case hasTypes:
		right = auth.Read
	}
	grant := auth.Grant{Subject: c.Subject, ExpiresAt: time.Now().Add(c.Lifetime)}
	grant.ClientIDs, grant.ClientIDPrefixes, grant.CanReadMetrics = c.ClientID, c.ClientIDPrefix, c.ReadMetrics
	if len(c.Claim) > 0 {
		grant.Claims, _ = json.Marshal(c.Claim) // Strings cannot fail.
	}
	if c.AllClients {
		grant.ClientIDPrefixes = []string{""}
	}
	for _, storeID := range c.Store {
		grant.Rules = append(grant.Rules, auth.Rule{Right: right, Store: storeID, EventTypes: types, TopicLimit: topics, CanPublish: c.PublishSnapshots})
	}
	for _, prefix := range c.StorePrefix {
		grant.Rules = append(grant.Rules, auth.Rule{Right: right, StorePrefix: &prefix, EventTypes: types, TopicLimit: topics, CanPublish: c.PublishSnapshots})
	}
	if c.AllStores {
		grant.Rules = append(grant.Rules, auth.Rule{Right: right, StorePrefix: new(""), EventTypes: types, TopicLimit: topics, CanPublish: c.PublishSnapshots})
	}
	token, err := auth.Mint(config, grant)
	if err != nil {
		return err
	}
	_, err = fmt.Println(token)
	return err
}
