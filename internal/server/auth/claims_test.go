package auth

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestClaimOfAnUnexpectedShapeGrantsNothing(t *testing.T) {
	authenticator := newAuthenticator(t, Config{Secret: testSecret})
	authenticate := func(name, value string) error {
		_, err := authenticator.Authenticate(signToken(t, jwt.SigningMethodHS256, testSecret, "", jwt.MapClaims{name: json.RawMessage(value)}))
		return err
	}
	for name, values := range map[string][]string{
		"aud": {`[]`, `null`, `[null]`, `""`, `7`},
		"nbf": {`1e19`, `1e400`, `-1e19`, `null`, `"1"`},
		"exp": {`1e19`, `null`, `"99999999999"`},
		"lineal": {
			`{"rules":[{"right":"write","store":"a"}],"client_id_prefixes":[null]}`,
			`{"rules":[{"right":"write","store":"a"}],"client_ids":["a",null]}`,
			`{"rules":[{"right":"read","store":"a","write_type_prefixes":[null]}]}`,
			`{"rules":[{"right":"read","store_prefix":"a/","store_prefix":""}]}`,
			`{"rules":[{"right":"read","STORE_PREFIX":""}]}`,
			`{"rules":[null]}`,
		},
	} {
		for _, value := range values {
			assert.ErrorIs(t, authenticate(name, value), ErrUnauthenticated, "%s: %s", name, value)
		}
	}
	for name, value := range map[string]string{
		"aud": `["other","lineal"]`, "exp": `99999999999.5`, "other": `[null]`,
		"lineal": `{"rules":[{"right":"write","store":"a","store_prefix":null,"write_types":null}],"client_ids":null,"client_id_prefixes":[""]}`,
	} {
		assert.NoError(t, authenticate(name, value), "%s: %s", name, value)
	}
}

func TestCriticalHeaderIsRefused(t *testing.T) {
	token := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"exp": time.Now().Add(time.Hour).Unix(), "lineal": AllPermissions()})
	token.Header["crit"], token.Header["bound"] = []string{"bound"}, true
	signed, err := token.SignedString(testSecret)
	require.NoError(t, err)
	_, err = newAuthenticator(t, Config{Secret: testSecret}).Authenticate(signed)
	require.ErrorIs(t, err, ErrUnauthenticated)
	assert.ErrorContains(t, err, "crit")
}

func TestProviderTokenMustNameTheAudience(t *testing.T) {
	authenticator, _ := startProvider(t, formatKeySet(formatTestKey("key", "")), nil)
	require.NoError(t, authenticateKeyID(t, authenticator, "key"))
	_, err := authenticator.Authenticate(signToken(t, jwt.SigningMethodEdDSA, testKey, "key", jwt.MapClaims{"aud": nil}))
	require.ErrorIs(t, err, ErrUnauthenticated)
	assert.ErrorContains(t, err, `claim "aud"`)
}
