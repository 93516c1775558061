package main

import (
	"context"
	"encoding/json"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/client"
	"github.com/wistera/lineal/internal/harness/testcluster"
	"github.com/wistera/lineal/internal/protocol/apiclient"
	"github.com/wistera/lineal/internal/protocol/apiwire"
	"github.com/wistera/lineal/internal/protocol/eventlog"
	"github.com/wistera/lineal/internal/server/auth"
	"github.com/wistera/lineal/internal/server/node"
)

var rightsSecret = strings.Repeat("s", 32)

func startRightsFixture(t *testing.T, directory string) *clientFixture {
	return newClusterFixture(t, directory, testcluster.Options{Configure: func(config *node.Config) { config.Auth.Secret = []byte(rightsSecret) }})
}

func (f *clientFixture) mintToken(arguments ...string) string {
	return strings.TrimSpace(f.mustRun("", append([]string{"token", "--jwt-secret", rightsSecret, "--all-stores", "--all-clients"}, arguments...)...))
}

func (f *clientFixture) openCustomDevice(options client.Options) *client.Store {
	options.StoreID, options.Server.URLs, options.Storage = "crew", f.URLs(), client.SQLite(filepath.Join(f.directory, "device.db"))
	device, err := client.Open(options)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { assert.NoError(f.t, device.Close()) })
	return device
}

func newTypedEvents(types ...string) (events []client.Event) {
	for _, eventType := range types {
		events = append(events, client.Event{Type: eventType, Data: json.RawMessage("1"), ConflictKeys: []string{}})
	}
	return events
}

func TestForbiddenTypesAreRefusedWithoutBlockingTheDevice(t *testing.T) {
	t.Parallel()
	f := startRightsFixture(t, t.TempDir())
	var isPromoted atomic.Bool
	device := f.openCustomDevice(client.Options{
		Server: client.Server{Token: func(context.Context) (string, error) {
			types := auth.EventTypes{Names: []string{"note"}, Prefixes: []string{"job."}}
			if isPromoted.Load() {
				types = auth.EventTypes{Names: []string{"approved"}}
			}
			permissions := auth.Permissions{Rules: []auth.Rule{{Right: auth.Read, Store: "crew", EventTypes: types}}, ClientIDPrefixes: []string{""}}
			return auth.Mint(auth.Config{Secret: []byte(rightsSecret)}, auth.Grant{Permissions: permissions, ExpiresAt: time.Now().Add(3 * time.Second)})
		}},
		Reduce: func(transaction client.Transaction, event *client.Event) error {
			transaction.Set(event.Type, event.Data)
			return nil
		},
		Rebase: func(view client.View, event *client.Event) client.Decision {
			if event.Type == "job.escalated" {
				return client.Replace(newTypedEvents("approved")[0])
			}
			_, isApproved := view.Get("approved")
			return client.Decision{IsDropped: event.Type == "job.paid" && !isApproved}
		},
	})
	listOutcomes := func(receipts []*client.Receipt, err error) (kinds []string) {
		require.NoError(t, err)
		for _, receipt := range receipts {
			outcome, err := receipt.Wait(t.Context())
			require.NoError(t, err)
			require.Equal(t, outcome.Kind == client.Refused, strings.Contains(outcome.Reason, "no right to write"), outcome.Reason)
			kinds = append(kinds, string(outcome.Kind))
		}
		return kinds
	}
	assert.Equal(t, []string{"confirmed", "refused", "dropped", "refused", "confirmed"},
		listOutcomes(device.CommitAll(newTypedEvents("note", "approved", "job.paid", "job.escalated", "job.closed"))))
	assert.Equal(t, []string{"refused", "refused", "refused"}, listOutcomes(device.CommitAtomic(newTypedEvents("note", "approved", "note"))))
	assert.EqualValues(t, 2, device.Status().Cursor.Seq)

	isPromoted.Store(true)
	for listOutcomes(device.CommitAll(newTypedEvents("approved")))[0] != "confirmed" {
		time.Sleep(100 * time.Millisecond)
	}
	assert.Equal(t, []string{"refused"}, listOutcomes(device.CommitAll(newTypedEvents("note"))))
}

func TestHTTPRefusalFollowsDeduplicationAndIsFinal(t *testing.T) {
	t.Parallel()
	f := startRightsFixture(t, t.TempDir())
	admin, limited := f.mintToken("--right=admin"), f.mintToken("--right=write", "--event-type=note", "--event-type-prefix=job.")
	// Each event has its type as its ID.
	pushTypes := func(token string, types ...string) ([]apiwire.PushResult, error) {
		api, err := apiclient.New(apiclient.Config{URLs: f.URLs(), GetToken: func(context.Context) (string, error) { return token, nil }})
		require.NoError(t, err)
		push := apiwire.Push{ClientID: "c"}
		for _, name := range types {
			push.Events = append(push.Events, eventlog.Event{ClientID: "c", ID: name, Type: name, Data: []byte("1"), ConflictKeys: []string{}})
		}
		return api.Push(t.Context(), "crew", push)
	}
	_, err := pushTypes(admin, "signed")
	require.NoError(t, err)
	results, err := pushTypes(limited, "signed", "note")
	require.NoError(t, err)
	assert.Equal(t, []apiwire.PushResult{{ID: "signed", Seq: 1, IsDuplicate: true}, {ID: "note", Seq: 2}}, results)
	_, err = pushTypes(limited, "job.paid", "signed", "approved")
	assert.ErrorContains(t, err, `event_refused (HTTP 403): event "approved"`)
	results, err = pushTypes(limited, "job.paid")
	require.NoError(t, err)
	assert.Equal(t, []apiwire.PushResult{{ID: "job.paid", Seq: 3}}, results)
	f.writeFile("events", formatLines(1, 1))
	f.requireFailure("no admin right", "", "import", "other", "events", "--token", limited)
	f.requireFailure("need --right=write", "", "token", "--jwt-secret", rightsSecret, "--all-stores", "--right=admin", "--event-type=note")

	f.mustRun("", "backup", "nightly", "--token", admin)
	f = startRightsFixture(t, f.directory)
	f.mustRun("", "restore", "nightly", "--token", admin)
	_, err = pushTypes(admin, "approved")
	assert.ErrorContains(t, err, "event_refused")
}
