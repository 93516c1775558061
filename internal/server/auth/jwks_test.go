package auth

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha1"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

var (
	testKey      = ed25519.NewKeyFromSeed(testSecret)
	encodeBase64 = base64.RawURLEncoding.EncodeToString
)

func formatTestKey(keyID, extraMembers string) string {
	return fmt.Sprintf(`{"kty":"OKP","crv":"Ed25519","kid":%q,"x":%q%s}`, keyID, encodeBase64(testKey.Public().(ed25519.PublicKey)), extraMembers)
}

func formatKeySet(keys ...string) string { return `{"keys":[` + strings.Join(keys, ",") + `]}` }

// startProvider serves firstBody, and lets serveLater answer the further requests.
func startProvider(t *testing.T, firstBody string, serveLater http.HandlerFunc) (authenticator *Authenticator, fetchCount *atomic.Int64) {
	fetchCount = new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if fetchCount.Add(1) == 1 {
			fmt.Fprint(response, firstBody)
		} else {
			serveLater(response, request)
		}
	}))
	t.Cleanup(server.Close)
	return newAuthenticator(t, Config{JWKSURL: server.URL}), fetchCount
}

func authenticateKeyID(t *testing.T, authenticator *Authenticator, keyID string) error {
	_, err := authenticator.Authenticate(signToken(t, jwt.SigningMethodEdDSA, testKey, keyID, nil))
	return err
}

func TestSlowRotationUnderTraffic(t *testing.T) {
	t.Parallel()
	fetchStarted, oldKeyVerified := make(chan struct{}), make(chan struct{})
	authenticator, fetchCount := startProvider(t, formatKeySet(formatTestKey("old", "")), func(response http.ResponseWriter, _ *http.Request) {
		close(fetchStarted)
		<-oldKeyVerified
		time.Sleep(1200 * time.Millisecond)
		fmt.Fprint(response, formatKeySet(formatTestKey("new", "")))
	})
	var requests sync.WaitGroup
	for range 50 {
		requests.Go(func() { assert.NoError(t, authenticateKeyID(t, authenticator, "new")) })
	}
	<-fetchStarted
	assert.NoError(t, authenticateKeyID(t, authenticator, "old"), "a known key does not wait for the fetch")
	close(oldKeyVerified)
	requests.Wait()
	assert.EqualValues(t, 2, fetchCount.Load())
}

func TestKeyThatLeavesTheSetIsWithdrawn(t *testing.T) {
	otherKey := fmt.Sprintf(`{"kty":"OKP","crv":"Ed25519","kid":"old","x":%q}`, encodeBase64(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)).Public().(ed25519.PublicKey)))
	for body, isWithdrawn := range map[string]bool{
		formatKeySet():                                     true,
		formatKeySet(`{"kty":"RSA"}`):                      true,
		formatKeySet(formatTestKey("new", `,"use":"enc"`)): true,
		formatKeySet(otherKey):                             true,
		formatKeySet(formatTestKey("old", "")):             false,
	} {
		authenticator, _ := startProvider(t, formatKeySet(otherKey, formatTestKey("old", ""), otherKey), func(response http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(response, body)
		})
		token := signToken(t, jwt.SigningMethodEdDSA, testKey, "old", jwt.MapClaims{"aud": DefaultAudience})
		grant, err := authenticator.Authenticate(token)
		require.NoError(t, err)
		assert.ErrorIs(t, authenticateKeyID(t, authenticator, "new"), ErrUnauthenticated, body)
		_, err = authenticator.Authenticate(token)
		assert.Equal(t, isWithdrawn, err != nil, body)
		assert.Equal(t, isWithdrawn, grant.Key.IsWithdrawn(), body)
		assert.NoError(t, authenticator.CheckKeys(), "the node stays ready")
	}
}

func TestUnusableResponseKeepsTheKeys(t *testing.T) {
	for _, body := range []string{
		"", "{}", "null", `{"keys":null}`, `{"error":"maintenance"}`, "<html>", `{"keys":[{"kty":`,
		formatKeySet(formatTestKey("new", "")) + strings.Repeat(" ", 1<<20),
	} {
		authenticator, fetchCount := startProvider(t, formatKeySet(formatTestKey("old", "")), func(response http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(response, body)
		})
		assert.ErrorIs(t, authenticateKeyID(t, authenticator, "new"), ErrNoKeys, "%.40s", body)
		assert.EqualValues(t, 2, fetchCount.Load())
		assert.NoError(t, authenticateKeyID(t, authenticator, "old"), "%.40s", body)
	}
}

func TestNonconformingKeysDoNotAffectOthers(t *testing.T) {
	rsaKey, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, rsaKey.Public(), rsaKey)
	require.NoError(t, err)
	curveKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	point, err := curveKey.PublicKey.Bytes()
	require.NoError(t, err)
	authenticator, _ := startProvider(t, formatKeySet(
		`null`, `7`, `{"kty":"AKP","kid":"future"}`, `{"kty":"RSA","n":"*","e":1}`, `{"kty":"EC","crv":"secp256k1","x":"AA","y":"AA"}`,
		fmt.Sprintf(`{"kty":"oct","kid":"symmetric","k":%q}`, encodeBase64(testSecret)),
		fmt.Sprintf(`{"kty":"RSA","kid":"shared","alg":"RS256","n":%q,"e":"AQAB","x5c":[%q],"x5t":"%X"}`,
			encodeBase64(rsaKey.N.Bytes()), base64.StdEncoding.EncodeToString(certificate), sha1.Sum(certificate)),
		fmt.Sprintf(`{"kty":"EC","kid":"shared","crv":"P-256","x":%q,"y":%q}`, encodeBase64(point[1:33]), encodeBase64(point[33:])),
		formatTestKey("unusual", `,"x5c":"text","key_ops":["other"]`), formatTestKey("encryption", `,"use":"enc"`),
	), http.NotFound)
	withoutKeyID, err := jwt.NewWithClaims(jwt.SigningMethodES256, jwt.MapClaims{"aud": "lineal", "exp": time.Now().Add(time.Hour).Unix(), "lineal": AllPermissions()}).SignedString(curveKey)
	require.NoError(t, err)
	for index, testCase := range []struct {
		token      string
		isAccepted bool
	}{
		{signToken(t, jwt.SigningMethodRS256, rsaKey, "shared", nil), true},
		{signToken(t, jwt.SigningMethodES256, curveKey, "shared", nil), true},
		{signToken(t, jwt.SigningMethodEdDSA, testKey, "unusual", nil), true},
		{withoutKeyID, true},
		{signToken(t, jwt.SigningMethodPS256, rsaKey, "shared", nil), false},
		{signToken(t, jwt.SigningMethodEdDSA, testKey, "encryption", nil), false},
		{signToken(t, jwt.SigningMethodHS256, testSecret, "symmetric", nil), false},
	} {
		_, err := authenticator.Authenticate(testCase.token)
		assert.Equal(t, testCase.isAccepted, err == nil, "case %d: %v", index, err)
	}
}

var rotatedKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func serveRotatedKey(response http.ResponseWriter, _ *http.Request) {
	fmt.Fprintf(response, `{"keys":[{"kty":"OKP","crv":"Ed25519","kid":"new","x":%q}]}`, encodeBase64(rotatedKey.Public().(ed25519.PublicKey)))
}

func signWithoutKeyID(t *testing.T, method jwt.SigningMethod, key any) string {
	token, err := jwt.NewWithClaims(method, jwt.MapClaims{"aud": "lineal", "exp": time.Now().Add(time.Hour).Unix(), "lineal": AllPermissions()}).SignedString(key)
	require.NoError(t, err)
	return token
}

func TestRotationWithoutKeyID(t *testing.T) {
	authenticator, fetchCount := startProvider(t, formatKeySet(formatTestKey("", "")), serveRotatedKey)
	_, err := authenticator.Authenticate(signWithoutKeyID(t, jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType))
	require.ErrorIs(t, err, ErrUnauthenticated)
	require.EqualValues(t, 1, fetchCount.Load())
	_, err = authenticator.Authenticate(signWithoutKeyID(t, jwt.SigningMethodEdDSA, rotatedKey))
	require.NoError(t, err)
	_, err = authenticator.Authenticate(signWithoutKeyID(t, jwt.SigningMethodEdDSA, testKey))
	require.ErrorIs(t, err, ErrUnauthenticated)
	require.EqualValues(t, 2, fetchCount.Load())
}

func TestRotationDuringAnOutage(t *testing.T) {
	for _, token := range []string{signToken(t, jwt.SigningMethodEdDSA, rotatedKey, "new", nil), signWithoutKeyID(t, jwt.SigningMethodEdDSA, rotatedKey)} {
		var hasRecovered atomic.Bool
		authenticator, _ := startProvider(t, formatKeySet(formatTestKey("old", "")), func(response http.ResponseWriter, request *http.Request) {
			if hasRecovered.Load() {
				serveRotatedKey(response, request)
			} else {
				response.WriteHeader(http.StatusInternalServerError)
			}
		})
		for range 2 { // The rate limit suppresses the second fetch.
			_, err := authenticator.Authenticate(token)
			require.Equal(t, ErrNoKeys, err)
		}
		require.NoError(t, authenticator.CheckKeys(), "the node stays ready")
		_, err := authenticator.Authenticate(signToken(t, jwt.SigningMethodEdDSA, rotatedKey, "withdrawn", jwt.MapClaims{"exp": time.Now().Unix() - 1}))
		require.ErrorIs(t, err, ErrUnauthenticated, "a device must replace an expired token")

		hasRecovered.Store(true)
		authenticator.keySet.fetchLimiter.SetLimit(rate.Inf)
		_, err = authenticator.Authenticate(token)
		require.NoError(t, err)
		require.ErrorIs(t, authenticateKeyID(t, authenticator, "old"), ErrUnauthenticated)
	}
}

func TestRotationThatKeepsTheKeyID(t *testing.T) {
	authenticator, fetchCount := startProvider(t, formatKeySet(formatTestKey("new", "")), serveRotatedKey)
	_, err := authenticator.Authenticate(signToken(t, jwt.SigningMethodEdDSA, rotatedKey, "new", nil))
	require.NoError(t, err)
	for range 20 {
		require.ErrorIs(t, authenticateKeyID(t, authenticator, "new"), ErrUnauthenticated, "the replaced key")
	}
	require.EqualValues(t, 2, fetchCount.Load())
}

func TestSuppressedFetchRefusesOnlyEarlierTokensForGood(t *testing.T) {
	body := formatKeySet(formatTestKey("old", ""))
	authenticator, fetchCount := startProvider(t, body, func(response http.ResponseWriter, _ *http.Request) { fmt.Fprint(response, body) })
	require.ErrorIs(t, authenticateKeyID(t, authenticator, "unknown"), ErrUnauthenticated)
	_, err := authenticator.Authenticate(signToken(t, jwt.SigningMethodEdDSA, rotatedKey, "old", nil))
	require.ErrorIs(t, err, ErrUnauthenticated)
	now := time.Now().Unix()
	for _, testCase := range []struct {
		keyID    string
		claims   jwt.MapClaims
		expected error
	}{
		{"new", nil, ErrNoKeys},
		{"new", jwt.MapClaims{"iat": now}, ErrNoKeys},
		{"old", jwt.MapClaims{"iat": now}, ErrNoKeys},
		{"new", jwt.MapClaims{"iat": now - 120}, ErrUnauthenticated},
		{"old", jwt.MapClaims{"iat": now - 120}, ErrUnauthenticated},
	} {
		_, err := authenticator.Authenticate(signToken(t, jwt.SigningMethodEdDSA, rotatedKey, testCase.keyID, testCase.claims))
		assert.ErrorIs(t, err, testCase.expected, "%+v", testCase)
	}
	require.EqualValues(t, 3, fetchCount.Load())
}

func TestBothNamesOfEd25519AreAccepted(t *testing.T) {
	names := []string{"EdDSA", "Ed25519"}
	for _, keyAlgorithm := range names {
		authenticator, _ := startProvider(t, formatKeySet(formatTestKey("key", fmt.Sprintf(`,"alg":%q`, keyAlgorithm))), http.NotFound)
		for _, tokenAlgorithm := range names {
			_, err := authenticator.Authenticate(signToken(t, jwt.GetSigningMethod(tokenAlgorithm), testKey, "key", nil))
			assert.NoError(t, err, "key %s, token %s", keyAlgorithm, tokenAlgorithm)
		}
	}
}
