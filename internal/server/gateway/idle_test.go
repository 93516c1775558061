package gateway

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wistera/lineal/internal/protocol/wire"
	"github.com/wistera/lineal/internal/server/auth"
)

func TestSweepClosesOnlySilentConnections(t *testing.T) {
	f := startFixture(t, Config{})
	device := f.connect(startCursor, "")
	device.waitUntilLive()
	f.gateway.closeIdleConnections(time.Now())
	f.backend.commit(false, f.backend.newRecords(1, 10)...)
	device.waitUntilLive()

	f.waitUntil(func() bool {
		f.gateway.closeIdleConnections(time.Now().Add(idleTimeout))
		return f.gateway.ConnectionCount() == 0
	})
}

func TestSweepAllowsForTheTransferOfALargeMessage(t *testing.T) {
	f := startFixture(t, Config{})
	device := f.connect(startCursor, "")
	device.waitUntilLive()
	f.backend.commit(false, f.backend.newRecords(4, 400_000)...)
	device.waitUntilLive()
	f.gateway.closeIdleConnections(time.Now().Add(idleTimeout + time.Minute))
	f.backend.commit(false, f.backend.newRecords(1, 10)...)
	device.waitUntilLive()

	f.waitUntil(func() bool {
		f.gateway.closeIdleConnections(time.Now().Add(time.Hour))
		return f.gateway.ConnectionCount() == 0
	})
}

func TestSweepEndsAConnectionWhoseLongTokenExpires(t *testing.T) {
	const lifetime = 3 * idleSweepInterval
	config := auth.Config{Secret: bytes.Repeat([]byte("s"), auth.MinSecretSize)}
	authenticator, err := auth.New(t.Context(), config)
	require.NoError(t, err)
	f := startFixture(t, Config{Authenticator: authenticator})
	permissions := auth.Permissions{Rules: []auth.Rule{{Right: auth.Read, Store: testStoreID}}}
	token, err := auth.Mint(config, auth.Grant{Permissions: permissions, ExpiresAt: time.Now().Add(lifetime)})
	require.NoError(t, err)
	device := f.connect(startCursor, token)
	device.waitUntilLive()
	f.gateway.closeIdleConnections(time.Now().Add(lifetime))
	device.expectError(wire.CodeUnauthenticated)
}
