package auth

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var testSecret = []byte(strings.Repeat("s", MinSecretSize))

// signToken signs valid claims with overrides, in which nil removes a claim.
func signToken(t testing.TB, method jwt.SigningMethod, key any, keyID string, overrides jwt.MapClaims) string {
	content := jwt.MapClaims{"exp": time.Now().Add(time.Hour).Unix(), "iss": "issuer", "aud": "lineal", "lineal": AllPermissions()}
	for name, value := range overrides {
		if content[name] = value; value == nil {
			delete(content, name)
		}
	}
	token := jwt.NewWithClaims(method, content)
	token.Header["kid"] = keyID
	signed, err := token.SignedString(key)
	require.NoError(t, err)
	return signed
}

func newAuthenticator(t testing.TB, config Config) *Authenticator {
	authenticator, err := New(t.Context(), config)
	require.NoError(t, err)
	return authenticator
}

func TestAuthenticateWithSecret(t *testing.T) {
	authenticator := newAuthenticator(t, Config{Secret: testSecret, Issuer: "issuer", Audience: "lineal"})
	sign := func(overrides jwt.MapClaims) string {
		return signToken(t, jwt.SigningMethodHS256, testSecret, "", overrides)
	}
	withRule := func(rule map[string]any) string {
		return sign(jwt.MapClaims{"lineal": map[string]any{"rules": []any{rule}}})
	}
	for _, token := range []string{sign(nil), sign(jwt.MapClaims{"nbf": time.Now().Add(20 * time.Second).Unix()})} {
		grant, err := authenticator.Authenticate(token)
		require.NoError(t, err)
		require.NoError(t, grant.CheckClusterAdmin())
	}
	for name, token := range map[string]string{
		"missing":            "",
		"malformed":          "a.b.c",
		"oversized":          sign(jwt.MapClaims{"padding": strings.Repeat("x", MaxTokenSize)}),
		"just expired":       sign(jwt.MapClaims{"exp": time.Now().Unix() - 1}),
		"no expiry":          sign(jwt.MapClaims{"exp": nil}),
		"not yet valid":      sign(jwt.MapClaims{"nbf": time.Now().Add(time.Hour).Unix()}),
		"other issuer":       sign(jwt.MapClaims{"iss": "other"}),
		"no audience":        sign(jwt.MapClaims{"aud": nil}),
		"no permissions":     sign(jwt.MapClaims{"lineal": nil}),
		"other secret":       signToken(t, jwt.SigningMethodHS256, []byte("other"), "", nil),
		"unsigned":           signToken(t, jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, "", nil),
		"disabled algorithm": signToken(t, jwt.SigningMethodEdDSA, ed25519.NewKeyFromSeed(testSecret), "", nil),
		"unknown right":      withRule(map[string]any{"right": "owner", "store": "a"}),
		"rule without store": withRule(map[string]any{"right": "admin", "store": ""}),
		"ambiguous rule":     withRule(map[string]any{"right": "read", "store": "a", "store_prefix": ""}),
	} {
		_, err := authenticator.Authenticate(token)
		require.ErrorIs(t, err, ErrUnauthenticated, name)
		assert.True(t, token == "" || !strings.Contains(err.Error(), token), "%s: the error contains the token", name)
	}
}

func TestAuthenticateWithKeySet(t *testing.T) {
	keys := map[string]ed25519.PrivateKey{"old": ed25519.NewKeyFromSeed(testSecret), "new": ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	var publishedID atomic.Value
	var fetchCount atomic.Int64
	publishedID.Store("old")
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		fetchCount.Add(1)
		keyID := publishedID.Load().(string)
		publicKey := base64.RawURLEncoding.EncodeToString(keys[keyID].Public().(ed25519.PublicKey))
		fmt.Fprintf(response, `{"keys": [{"kty": "OKP", "crv": "Ed25519", "kid": %q, "x": %q}]}`, keyID, publicKey)
	}))
	defer server.Close()
	authenticator := newAuthenticator(t, Config{JWKSURL: server.URL})
	authenticate := func(method jwt.SigningMethod, key any, keyID string) error {
		_, err := authenticator.Authenticate(signToken(t, method, key, keyID, jwt.MapClaims{"iat": time.Now().Add(-time.Hour).Unix()}))
		return err
	}

	require.NoError(t, authenticate(jwt.SigningMethodEdDSA, keys["old"], "old"))
	require.ErrorIs(t, authenticate(jwt.SigningMethodEdDSA, keys["new"], "old"), ErrUnauthenticated)
	require.ErrorIs(t, authenticate(jwt.SigningMethodHS256, []byte(keys["old"].Public().(ed25519.PublicKey)), "old"), ErrUnauthenticated)

	publishedID.Store("new")
	require.NoError(t, authenticate(jwt.SigningMethodEdDSA, keys["new"], "new"), "a rotated key is fetched on demand")
	for index := range 50 {
		require.ErrorIs(t, authenticate(jwt.SigningMethodEdDSA, keys["new"], fmt.Sprint(index)), ErrUnauthenticated)
	}
	require.ErrorIs(t, authenticate(jwt.SigningMethodEdDSA, keys["old"], "old"), ErrUnauthenticated, "a withdrawn key is forgotten")
	assert.Less(t, fetchCount.Load(), int64(10), "unknown key IDs must not cause a fetch each")
}

func TestNewWithFailingKeySet(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	authenticator := newAuthenticator(t, Config{JWKSURL: server.URL})
	_, err := authenticator.Authenticate(signToken(t, jwt.SigningMethodEdDSA, ed25519.NewKeyFromSeed(testSecret), "key", nil))
	require.ErrorIs(t, err, ErrNoKeys)
}

func TestNewRefusesWeakConfig(t *testing.T) {
	for expected, config := range map[string]Config{
		"minimum 32":            {Secret: []byte("short")},
		"must use https":        {JWKSURL: "file:///keys.json"},
		"requires a JWT secret": {Audience: "lineal"},
	} {
		_, err := New(t.Context(), config)
		assert.ErrorContains(t, err, expected)
	}
}

func TestGrant(t *testing.T) {
	config := Config{Secret: testSecret, Issuer: "issuer", Audience: "lineal"}
	token, err := Mint(config, Grant{ExpiresAt: time.Now().Add(time.Hour), Permissions: Permissions{
		Rules:     []Rule{{Right: Read, StorePrefix: new("depot/")}, {Right: Write, Store: "crew*"}, {Right: Admin, StorePrefix: new("test/")}},
		ClientIDs: []string{"tablet"}, ClientIDPrefixes: []string{"user-7/"},
	}})
	require.NoError(t, err)
	grant, err := newAuthenticator(t, config).Authenticate(token)
	require.NoError(t, err)

	for index, err := range []error{
		grant.CheckStore(Read, "depot/1"), grant.CheckStore(Read, "crew*"), grant.CheckStore(Admin, "test/1"),
		grant.CheckWrite("crew*", "tablet"), grant.CheckWrite("crew*", "user-7/phone"), grant.CheckWrite("test/1", "anyone"),
	} {
		assert.NoError(t, err, "check %d", index)
	}
	for index, err := range []error{
		grant.CheckStore(Read, "depot"), grant.CheckStore(Read, "crew-1"), grant.CheckStore(Read, "crew*1"), grant.CheckStore(Admin, "crew*"),
		grant.CheckWrite("depot/1", "tablet"), grant.CheckWrite("crew*", "tablet-2"), grant.CheckWrite("crew*", "user-70/phone"), grant.CheckClusterAdmin(),
	} {
		assert.ErrorIs(t, err, ErrForbidden, "check %d", index)
	}
}

func TestAuthenticateRequest(t *testing.T) {
	authenticator := newAuthenticator(t, Config{Secret: testSecret})
	longLived := signToken(t, jwt.SigningMethodHS256, testSecret, "", nil)
	shortLived := signToken(t, jwt.SigningMethodHS256, testSecret, "", jwt.MapClaims{"exp": time.Now().Add(2 * time.Minute).Unix()})
	for index, testCase := range []struct {
		method, header, parameter string
		isAccepted                bool
	}{
		{http.MethodPost, "Bearer " + longLived, "", true},
		{http.MethodGet, "bearer " + longLived, "", true},
		{http.MethodGet, "Basic " + longLived, "", false},
		{http.MethodGet, "", shortLived, true},
		{http.MethodGet, "", longLived, false},
		{http.MethodPost, "", shortLived, false},
	} {
		request := httptest.NewRequest(testCase.method, "/?access_token="+testCase.parameter, nil)
		request.Header.Set("Authorization", testCase.header)
		_, err := authenticator.AuthenticateRequest(request)
		assert.Equal(t, testCase.isAccepted, err == nil, "case %d: %v", index, err)
	}
}

func TestOriginPolicy(t *testing.T) {
	config := OriginConfig{AllowedOrigins: []string{"https://App.example:443/"}, AllowedHosts: []string{"proxy.example"}}
	for _, testCase := range []struct {
		host, origin, site                          string
		isAuthenticated, isPublicAddress, isAllowed bool
	}{
		{host: "127.0.0.1:7400", isAllowed: true},
		{host: "[::1]:7400", isAllowed: true},
		{host: "localhost:7400", origin: "http://localhost:7400", isAllowed: true},
		{host: "localhost:7400", origin: "https://app.example", isAllowed: true},
		{host: "proxy.example:443", isAllowed: true},
		{host: "localhost:7400", origin: "http://localhost:3000"},
		{host: "localhost:7400", origin: "https://app.example.other.example"},
		{host: "localhost:7400", origin: "null"},
		{host: "localhost:7400", site: "cross-site"},
		{host: "rebound.example:7400", origin: "http://rebound.example:7400"},
		{host: "rebound.example:7400"},
		{host: "node.example", isAuthenticated: true, isAllowed: true},
		{host: "node.example", isPublicAddress: true, isAllowed: true},
	} {
		var authenticator *Authenticator
		if testCase.isAuthenticated {
			authenticator = newAuthenticator(t, Config{Secret: testSecret})
		}
		policy, err := NewOriginPolicy(config, authenticator)
		require.NoError(t, err)
		localAddress := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}
		if testCase.isPublicAddress {
			localAddress.IP = net.IPv4(192, 0, 2, 1)
		}
		request := httptest.NewRequestWithContext(context.WithValue(t.Context(), http.LocalAddrContextKey, localAddress), http.MethodGet, "/", nil)
		request.Host = testCase.host
		request.Header.Set("Origin", testCase.origin)
		request.Header.Set("Sec-Fetch-Site", testCase.site)
		assert.Equal(t, testCase.isAllowed, policy.Check(request) == nil, "%+v", testCase)
	}
	for _, origin := range []string{"app.example", "https://*.example", "https://app.example/path"} {
		_, err := NewOriginPolicy(OriginConfig{AllowedOrigins: []string{origin}}, nil)
		assert.ErrorContains(t, err, origin)
	}
}

// FuzzAuthenticate signs arbitrary claims, so that it reaches the code behind the signature check.
func FuzzAuthenticate(f *testing.F) {
	f.Add([]byte(`{"exp": 99999999999, "lineal": {"rules": [{"right": "write", "store": "a"}], "client_ids": ["c"]}}`))
	f.Add([]byte(`{"exp": null, "lineal": {"rules": [null]}}`))
	authenticator := newAuthenticator(f, Config{Secret: testSecret})
	f.Fuzz(func(t *testing.T, content []byte) {
		encode := base64.RawURLEncoding.EncodeToString
		text := encode([]byte(`{"alg":"HS256"}`)) + "." + encode(content)
		signature, err := jwt.SigningMethodHS256.Sign(text, testSecret)
		require.NoError(t, err)
		grant, err := authenticator.Authenticate(text + "." + encode(signature))
		if err != nil {
			require.ErrorIs(t, err, ErrUnauthenticated)
			return
		}
		require.False(t, grant.ExpiresAt.IsZero())
		require.NoError(t, grant.validate())
	})
}

func TestAudience(t *testing.T) {
	for _, testCase := range []struct {
		configured string
		claim      any
		isAccepted bool
	}{
		{"", nil, true},
		{"", "lineal", true},
		{"", []string{"billing", "lineal"}, true},
		{"", "billing", false},
		{"", []string{"billing", "mail"}, false},
		{"", "", false},
		{"sync", []string{"billing", "sync"}, true},
		{"sync", "lineal", false},
		{"sync", nil, false},
	} {
		token := signToken(t, jwt.SigningMethodHS256, testSecret, "", jwt.MapClaims{"aud": testCase.claim})
		_, err := newAuthenticator(t, Config{Secret: testSecret, Audience: testCase.configured}).Authenticate(token)
		assert.Equal(t, testCase.isAccepted, err == nil, "%+v: %v", testCase, err)
	}
}

func TestEitherSecretVerifies(t *testing.T) {
	secondary, foreign := bytes.Repeat([]byte("2"), MinSecretSize), bytes.Repeat([]byte("3"), MinSecretSize)
	authenticator := newAuthenticator(t, Config{Secret: testSecret, SecondarySecret: secondary})
	for _, secret := range [][]byte{testSecret, secondary, foreign} {
		_, err := authenticator.Authenticate(signToken(t, jwt.SigningMethodHS256, secret, "", nil))
		assert.Equal(t, bytes.Equal(secret, foreign), err != nil, "secret %q: %v", secret, err)
	}
	_, err := New(t.Context(), Config{Secret: testSecret, SecondarySecret: []byte("short")})
	require.ErrorContains(t, err, "has 5 bytes")
}

func TestURLTokenOfAnIssuerWhoseClockIsAhead(t *testing.T) {
	authenticator := newAuthenticator(t, Config{Secret: testSecret})
	for _, test := range []struct {
		skew, lifetime          time.Duration
		hasIssuedAt, isAccepted bool
	}{
		{2 * time.Second, MaxURLTokenLifetime, true, true},
		{90 * time.Second, MaxURLTokenLifetime, true, false},
		{0, MaxURLTokenLifetime, false, true},
		{0, MaxURLTokenLifetime + 55*time.Second, false, false},
		{0, MaxURLTokenLifetime + 55*time.Second, true, false},
	} {
		issuedAt := time.Now().Add(test.skew)
		content := jwt.MapClaims{"exp": issuedAt.Add(test.lifetime).Unix()}
		if test.hasIssuedAt {
			content["iat"] = issuedAt.Unix()
		}
		token := signToken(t, jwt.SigningMethodHS256, testSecret, "", content)
		_, err := authenticator.AuthenticateRequest(httptest.NewRequest(http.MethodGet, "/?access_token="+token, nil))
		assert.Equal(t, test.isAccepted, err == nil, "%+v: %v", test, err)
	}
}
