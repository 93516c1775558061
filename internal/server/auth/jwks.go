package auth

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"golang.org/x/time/rate"
)

const (
	keySetRefreshInterval = 10 * time.Minute
	// unknownKeyInterval limits the fetches that tokens with unknown key IDs cause.
	unknownKeyInterval = 10 * time.Second
	keySetTimeout      = 5 * time.Second
	maxKeySetSize      = 1 << 20
	maxRedirectCount   = 10
	// ed25519Algorithm is the name that RFC 9864 gives to EdDSA with that curve.
	ed25519Algorithm = "Ed25519"
)

var (
	keySetAlgorithms = []string{"RS256", "RS384", "RS512", "PS256", "PS384", "PS512", "ES256", "ES384", "ES512", "EdDSA", ed25519Algorithm}
	errUnknownKey    = errors.New("JWKS has no key")
)

func init() {
	jwt.RegisterSigningMethod(ed25519Algorithm, func() jwt.SigningMethod { return ed25519Method{jwt.SigningMethodEdDSA} })
}

type ed25519Method struct{ *jwt.SigningMethodEd25519 }

func (ed25519Method) Alg() string { return ed25519Algorithm }

func normalizeAlgorithm(name string) string {
	if name == ed25519Algorithm {
		return jwt.SigningMethodEdDSA.Alg()
	}
	return name
}

// keySet is a copy of the JWKS at address.
type keySet struct {
	// ctx bounds the fetches. They outlive the requests that cause them.
	ctx     context.Context
	address *url.URL
	logger  *slog.Logger
	// Tokens with a known key ID have their own limiter, so that a bad signature delays no new key.
	fetchLimiter, knownKeyLimiter *rate.Limiter
	keys                          atomic.Pointer[[]publicKey]

	mutex       sync.Mutex
	latestFetch fetchResult
	// fetchDone is nil unless a fetch is running.
	fetchDone chan struct{}
}

type fetchResult struct {
	startTime time.Time
	hasFailed bool
}

// followKeySet keeps a copy of the JWKS at address. A failed fetch keeps the last
// keys and does not prevent a start: the node's replicas are needed regardless.
func followKeySet(ctx context.Context, address string, logger *slog.Logger) (*keySet, error) {
	parsed, err := url.Parse(address)
	if err != nil {
		return nil, fmt.Errorf("JWKS URL: %w", err)
	}
	if err := checkKeySetURL(parsed); err != nil {
		return nil, err
	}
	set := &keySet{
		ctx: ctx, address: parsed, logger: cmp.Or(logger, slog.Default()).With("url", parsed.Redacted()),
		fetchLimiter: rate.NewLimiter(rate.Every(unknownKeyInterval), 1), knownKeyLimiter: rate.NewLimiter(rate.Every(unknownKeyInterval), 1),
	}
	set.keys.Store(new([]publicKey))
	set.refreshKeys(nil)
	go set.refreshPeriodically()
	return set, nil
}

func checkKeySetURL(address *url.URL) error {
	ip, err := netip.ParseAddr(address.Hostname())
	isLoopback := address.Hostname() == "localhost" || (err == nil && ip.IsLoopback())
	if address.Scheme != "https" && (address.Scheme != "http" || !isLoopback) {
		return fmt.Errorf("JWKS URL %q must use https, or http on loopback", address.Redacted())
	}
	return nil
}

func (s *keySet) refreshPeriodically() {
	for {
		interval := keySetRefreshInterval
		if len(*s.keys.Load()) == 0 {
			// A node that is not ready gets no tokens that would cause a fetch.
			interval = unknownKeyInterval
		}
		select {
		case <-s.ctx.Done():
			return
		case <-time.After(interval):
			s.refreshKeys(nil)
		}
	}
}

func (s *keySet) checkKeys() error {
	if *s.keys.Load() == nil {
		return ErrNoKeys
	}
	return nil
}

// isKeyMissing reports whether err, the result of parsing token, can mean that the copy of the JWKS is outdated.
func isKeyMissing(token *jwt.Token, err error) bool {
	if errors.Is(err, jwt.ErrTokenSignatureInvalid) {
		// An issuer may replace a key and keep its ID.
		return slices.Contains(keySetAlgorithms, token.Method.Alg())
	}
	return errors.Is(err, errUnknownKey)
}

func (s *keySet) selectLimiter(token *jwt.Token, err error) *rate.Limiter {
	if _, hasKeyID := token.Header["kid"].(string); hasKeyID && !errors.Is(err, errUnknownKey) {
		return s.knownKeyLimiter
	}
	return s.fetchLimiter
}

// selectKeys returns the keys that may have signed token.
func (s *keySet) selectKeys(token *jwt.Token) (selected []publicKey, _ error) {
	keyID, hasKeyID := token.Header["kid"].(string)
	for _, key := range *s.keys.Load() {
		if (!hasKeyID || key.id == keyID) && (key.algorithm == "" || normalizeAlgorithm(key.algorithm) == normalizeAlgorithm(token.Method.Alg())) {
			selected = append(selected, key)
		}
	}
	if len(selected) == 0 {
		return nil, fmt.Errorf("%w for kid %.64q and alg %s", errUnknownKey, fmt.Sprint(token.Header["kid"]), token.Method.Alg())
	}
	return selected, nil
}

// refreshKeys waits for the running fetch, or else makes one. isSuppressed reports that limiter, which may be nil, prevented it.
func (s *keySet) refreshKeys(limiter *rate.Limiter) (latest fetchResult, isSuppressed bool) {
	s.mutex.Lock()
	if s.fetchDone == nil && (limiter == nil || limiter.Allow()) {
		s.fetchDone = make(chan struct{})
		go s.runFetch()
	}
	fetchDone := s.fetchDone
	s.mutex.Unlock()
	if fetchDone != nil {
		<-fetchDone
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.latestFetch, fetchDone == nil
}

func (s *keySet) runFetch() {
	startTime := time.Now()
	keys, err := s.fetchKeys()
	if keys == nil {
		s.logger.Warn("JWKS fetch failed; the previous keys stay in use", "error", err)
	} else if s.replaceKeys(keys); len(keys) == 0 {
		s.logger.Warn("JWKS has no signature key, so its tokens are refused", "error", err)
	} else if err != nil {
		s.logger.Warn("JWKS has unusable keys, which are skipped", "error", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.latestFetch = fetchResult{startTime, keys == nil}
	close(s.fetchDone)
	s.fetchDone = nil
}

// fetchKeys may return keys together with the error of the skipped ones.
func (s *keySet) fetchKeys() ([]publicKey, error) {
	request, err := http.NewRequestWithContext(s.ctx, http.MethodGet, s.address.String(), nil)
	if err != nil {
		return nil, err
	}
	response, err := (&http.Client{Timeout: keySetTimeout, CheckRedirect: checkRedirect}).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("response has status %d, expected 200", response.StatusCode)
	}
	content, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxKeySetSize))
	if err != nil {
		return nil, fmt.Errorf("read a response of at most %d bytes: %w", maxKeySetSize, err)
	}
	return parseKeySet(content)
}

func checkRedirect(request *http.Request, previous []*http.Request) error {
	if len(previous) >= maxRedirectCount {
		return fmt.Errorf("stopped after %d redirects", maxRedirectCount)
	}
	return checkKeySetURL(request.URL)
}
