package client_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/server/auth"
	"github.com/wistera/lineal/internal/server/node"
)

func TestTokenIsRefreshedBeforeAForbiddenTypeIsPushed(t *testing.T) {
	t.Parallel()
	config := auth.Config{Secret: []byte(strings.Repeat("test secret ", 4))}
	urls := testcluster.Start(t, testcluster.Options{NodeCount: 1, Configure: func(c *node.Config) { c.Auth = config }}).URLs()
	var permittedType atomic.Value
	var callCount atomic.Int64
	var mustFail atomic.Bool
	permittedType.Store("first")
	store := openStore(t, urls, client.Options{Server: client.Server{Token: func(context.Context) (string, error) {
		if callCount.Add(1); mustFail.Swap(false) {
			return "", errors.New("identity provider is down")
		}
		return mintTypeToken(config, permittedType.Load().(string))
	}}})
	confirm(t, store, newEvent("first", 1), newEvent("job.done", 1))
	require.EqualValues(t, 1, callCount.Load())

	permittedType.Store("second")
	confirm(t, store, newEvent("second", 1))

	store.GoOffline()
	permittedType.Store("third")
	mustFail.Store(true)
	receipt := commit(t, store, newEvent("third", 1))
	store.GoOnline()
	require.Equal(t, client.Confirmed, waitForOutcome(t, receipt).Kind)
	require.Equal(t, client.Refused, waitForOutcome(t, commit(t, store, newEvent("first", 1))).Kind)
}

func TestTokenIsRefreshedBeforeAForbiddenReplacementIsPushed(t *testing.T) {
	t.Parallel()
	config := auth.Config{Secret: []byte(strings.Repeat("test secret ", 4))}
	urls := testcluster.Start(t, testcluster.Options{NodeCount: 1, Configure: func(c *node.Config) { c.Auth = config }}).URLs()
	var permittedType atomic.Value
	permittedType.Store("first")
	store := openStore(t, urls, client.Options{
		Server: client.Server{Token: func(context.Context) (string, error) { return mintTypeToken(config, permittedType.Load().(string)) }},
		Reduce: reduce,
		Rebase: func(_ client.View, event *client.Event) client.Decision {
			replacement := *event
			replacement.Type = strings.TrimPrefix(event.Type, "job.")
			return client.Replace(replacement)
		},
	})
	confirm(t, store, newEvent("job.first", 1))
	permittedType.Store("second")
	confirm(t, store, newEvent("job.second", 1))
	require.Equal(t, client.Refused, waitForOutcome(t, commit(t, store, newEvent("job.third", 1))).Kind)
}

func mintTypeToken(config auth.Config, eventType string) (string, error) {
	types := auth.EventTypes{Names: []string{eventType}, Prefixes: []string{"job."}}
	return auth.Mint(config, auth.Grant{ExpiresAt: time.Now().Add(time.Hour), Permissions: auth.Permissions{
		Rules: []auth.Rule{{Right: auth.Read, StorePrefix: new(""), EventTypes: types}}, ClientIDPrefixes: []string{""},
	}})
}
