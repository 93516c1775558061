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
		types := auth.EventTypes{Names: []string{permittedType.Load().(string)}, Prefixes: []string{"job."}}
		return auth.Mint(config, auth.Grant{ExpiresAt: time.Now().Add(time.Hour), Permissions: auth.Permissions{
			Rules: []auth.Rule{{Right: auth.Read, StorePrefix: new(""), EventTypes: types}}, ClientIDPrefixes: []string{""},
		}})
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
