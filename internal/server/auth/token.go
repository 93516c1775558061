// Package auth verifies tokens and decides which browser requests reach a node.
//
// A token is a JWT with an expiry, signed with a shared secret or with a key of a
// JWKS. Its "lineal" claim gives rights on stores and binds client IDs. No error
// contains a token. All types are safe for concurrent use.
package auth

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

const (
	// MinSecretSize is the size in bytes that RFC 7518 requires of an HS256 key.
	MinSecretSize = 32
	// MaxTokenSize bounds a token, in bytes.
	MaxTokenSize = 16 << 10
	// MaxURLTokenLifetime bounds the remaining lifetime of a token in a URL, because
	// proxies and browsers record URLs.
	MaxURLTokenLifetime = 5 * time.Minute
	// DefaultAudience identifies a node that has no Config.Audience.
	DefaultAudience = "lineal"
	// maxClockSkew is the tolerated difference between the clocks of an issuer and a node.
	maxClockSkew = time.Minute
)

// Config selects the keys that verify tokens. Without Secret and JWKSURL,
// authentication is disabled.
type Config struct {
	// Secret verifies HS256, HS384 and HS512 tokens.
	Secret []byte
	// SecondarySecret verifies them too, so that Secret can be replaced on one node at a time.
	SecondarySecret []byte
	// JWKSURL serves the public keys for RSA, ECDSA and EdDSA tokens.
	JWKSURL string
	// Issuer and Audience, if set, must match the claims "iss" and "aud". Without Audience, a token
	// must name DefaultAudience. Only one that is signed with Secret may then name no audience.
	Issuer, Audience string
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// Authenticator verifies tokens. A nil Authenticator grants everything.
type Authenticator struct {
	parser   *jwt.Parser
	secrets  jwt.VerificationKeySet
	audience string
	// keySet is nil without a JWKS URL.
	keySet *keySet
}

var unrestrictedGrant = &Grant{Permissions: AllPermissions()}

// New returns an Authenticator, which is nil if config disables authentication.
// It refreshes the JWKS until ctx ends.
func New(ctx context.Context, config Config) (*Authenticator, error) {
	authenticator := &Authenticator{audience: cmp.Or(config.Audience, DefaultAudience)}
	var algorithms []string
	for _, secret := range [][]byte{config.Secret, config.SecondarySecret} {
		if len(secret) > 0 {
			if err := validateSecret(secret); err != nil {
				return nil, err
			}
			authenticator.secrets.Keys = append(authenticator.secrets.Keys, secret)
		}
	}
	if len(authenticator.secrets.Keys) > 0 {
		algorithms = append(algorithms, "HS256", "HS384", "HS512")
	}
	if config.JWKSURL != "" {
		var err error
		if authenticator.keySet, err = followKeySet(ctx, config.JWKSURL, config.Logger); err != nil {
			return nil, err
		}
		algorithms = append(algorithms, keySetAlgorithms...)
	}
	if len(algorithms) == 0 {
		if config.Issuer != "" || config.Audience != "" {
			return nil, errors.New("a token issuer or audience requires a JWT secret or a JWKS URL")
		}
		return nil, nil
	}
	options := []jwt.ParserOption{jwt.WithValidMethods(algorithms), jwt.WithExpirationRequired(), jwt.WithLeeway(maxClockSkew)}
	if config.Issuer != "" {
		options = append(options, jwt.WithIssuer(config.Issuer))
	}
	if config.Audience != "" {
		options = append(options, jwt.WithAudience(config.Audience))
	}
	authenticator.parser = jwt.NewParser(options...)
	return authenticator, nil
}

func validateSecret(secret []byte) error {
	if len(secret) < MinSecretSize {
		return fmt.Errorf("JWT secret has %d bytes, minimum %d", len(secret), MinSecretSize)
	}
	return nil
}

// IsEnabled reports whether requests need a token.
func (a *Authenticator) IsEnabled() bool { return a != nil }

// CheckKeys returns ErrNoKeys until the first fetch of the JWKS has succeeded.
func (a *Authenticator) CheckKeys() error {
	if !a.IsEnabled() || a.keySet == nil {
		return nil
	}
	return a.keySet.checkKeys()
}

// Authenticate verifies token. Errors are ErrNoKeys or wrap ErrUnauthenticated. An unknown
// key can block the call while the JWKS is fetched.
func (a *Authenticator) Authenticate(token string) (*Grant, error) {
	switch {
	case !a.IsEnabled():
		return unrestrictedGrant, nil
	case token == "":
		return nil, fmt.Errorf("token is missing: %w", ErrUnauthenticated)
	case len(token) > MaxTokenSize:
		return nil, fmt.Errorf("token has %d bytes, maximum %d: %w", len(token), MaxTokenSize, ErrUnauthenticated)
	}
	parsed, content, key, err := a.parseToken(token)
	if a.keySet != nil && isKeyMissing(parsed, err) {
		fetch, isSuppressed := a.keySet.refreshKeys(a.keySet.selectLimiter(parsed, err))
		parsed, content, key, err = a.parseToken(token)
		isCopyOutdated := fetch.hasFailed || isSuppressed && content.mayBeSignedAfter(fetch.startTime, err)
		// No key makes an expired token valid, and clients replace a token only after ErrUnauthenticated.
		if isCopyOutdated && isKeyMissing(parsed, err) && !content.isExpired() {
			return nil, ErrNoKeys
		}
	}
	if err == nil && content.isExpired() {
		// The parser applies its leeway to the expiry too.
		err = jwt.ErrTokenExpired
	}
	// A provider also signs tokens for other services.
	if err == nil && (content.Audience != nil || !isSignedWithSecret(parsed)) && !slices.Contains(content.Audience, a.audience) {
		err = fmt.Errorf(`claim "aud" is %q, expected %q or the node's --jwt-audience`, []string(content.Audience), a.audience)
	}
	if err == nil {
		err = content.Permissions.validate()
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", err, ErrUnauthenticated)
	}
	grant := newGrant(content.Permissions, content.Subject, content.ExpiresAt.Time)
	grant.Claims, grant.Key = content.text, key
	if content.IssuedAt != nil {
		grant.issuedAt = content.IssuedAt.Time
	}
	return grant, nil
}

func (c *claims) isExpired() bool { return c.ExpiresAt != nil && !time.Now().Before(c.ExpiresAt.Time) }

// mayBeSignedAfter reports whether a token that failed with err may use a key that was published after fetchTime.
func (c *claims) mayBeSignedAfter(fetchTime time.Time, err error) bool {
	if c.IssuedAt == nil {
		return errors.Is(err, errUnknownKey)
	}
	return c.IssuedAt.Add(maxClockSkew).After(fetchTime)
}

func isSignedWithSecret(token *jwt.Token) bool {
	_, isHMAC := token.Method.(*jwt.SigningMethodHMAC)
	return isHMAC
}

// parseToken verifies the signature, and then the registered claims.
func (a *Authenticator) parseToken(token string) (parsed *jwt.Token, content claims, key *KeyStatus, err error) {
	var candidates []publicKey
	// The parser calls this only for an algorithm that New enabled.
	parsed, err = a.parser.ParseWithClaims(token, &content, func(token *jwt.Token) (_ any, err error) {
		if _, hasExtensions := token.Header["crit"]; hasExtensions {
			// RFC 7515, section 4.1.11.
			return nil, errors.New(`header "crit" requires extensions, and a node supports none`)
		}
		if isSignedWithSecret(token) {
			return a.secrets, nil
		}
		var keys jwt.VerificationKeySet
		candidates, err = a.keySet.selectKeys(token)
		for _, candidate := range candidates {
			keys.Keys = append(keys.Keys, candidate.key)
		}
		return keys, err
	})
	if err == nil {
		key = findSigner(parsed, candidates)
	}
	return parsed, content, key, err
}

// readToken returns the bearer token of request. For EventSource, which cannot set headers, a GET may carry it as access_token.
func readToken(request *http.Request) (token string, isInURL bool) {
	header := request.Header.Get("Authorization")
	if header == "" && request.Method == http.MethodGet {
		return request.URL.Query().Get("access_token"), true
	}
	if scheme, token, _ := strings.Cut(header, " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(token), false
	}
	return "", false
}

// AuthenticateRequest verifies the token of request, which must be short-lived if it is in the URL.
func (a *Authenticator) AuthenticateRequest(request *http.Request) (*Grant, error) {
	if !a.IsEnabled() {
		return unrestrictedGrant, nil
	}
	token, isInURL := readToken(request)
	grant, err := a.Authenticate(token)
	if err != nil || !isInURL {
		return grant, err
	}
	// An "iat" in the future shows that the issuer's clock is ahead.
	now := time.Now()
	lifetime := grant.ExpiresAt.Sub(now) - min(max(grant.issuedAt.Sub(now), 0), maxClockSkew)
	if lifetime > MaxURLTokenLifetime {
		return nil, fmt.Errorf("access_token expires in %s, maximum %s in a URL; use the Authorization header: %w",
			lifetime.Round(time.Millisecond), MaxURLTokenLifetime, ErrUnauthenticated)
	}
	return grant, nil
}

// ReadSubject returns, for logs, the subject of a request's token if its signature is valid. The token may be expired or otherwise refused.
func (a *Authenticator) ReadSubject(request *http.Request) string {
	token, _ := readToken(request)
	if !a.IsEnabled() || len(token) > MaxTokenSize {
		return ""
	}
	if _, content, _, err := a.parseToken(token); err == nil || errors.Is(err, jwt.ErrTokenInvalidClaims) {
		return content.Subject
	}
	return ""
}

// Mint signs grant with config.Secret, for config.Issuer and config.Audience.
func Mint(config Config, grant Grant) (string, error) {
	if err := errors.Join(validateSecret(config.Secret), grant.validate()); err != nil {
		return "", err
	}
	content := claims{
		RegisteredClaims: jwt.RegisteredClaims{
			Issuer: config.Issuer, Subject: grant.Subject, IssuedAt: jwt.NewNumericDate(time.Now()), ExpiresAt: jwt.NewNumericDate(grant.ExpiresAt),
		},
		Permissions: grant.Permissions,
	}
	if config.Audience != "" {
		content.Audience = jwt.ClaimStrings{config.Audience}
	}
	merged, err := content.addClaims(grant.Claims)
	if err != nil {
		return "", err
	}
	return jwt.NewWithClaims(jwt.SigningMethodHS256, merged).SignedString(config.Secret)
}
