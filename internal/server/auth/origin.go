package auth

import (
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

// OriginConfig lists the web pages that may use a node, besides its own.
type OriginConfig struct {
	// AllowedOrigins holds origins such as https://app.example.com, or "*" for all.
	AllowedOrigins []string
	// AllowedHosts holds the names, besides localhost, under which a node without
	// authentication answers on loopback.
	AllowedHosts []string
}

// OriginPolicy refuses the requests that a foreign web page makes through a
// visitor's browser.
type OriginPolicy struct {
	allowedOrigins, allowedHosts []string
	isHostChecked                bool
}

// NewOriginPolicy returns the policy of a node that verifies tokens with authenticator.
func NewOriginPolicy(config OriginConfig, authenticator *Authenticator) (*OriginPolicy, error) {
	policy := &OriginPolicy{isHostChecked: !authenticator.IsEnabled(), allowedHosts: []string{"localhost"}}
	for _, host := range config.AllowedHosts {
		policy.allowedHosts = append(policy.allowedHosts, extractHostname(host))
	}
	for _, origin := range config.AllowedOrigins {
		normalized, err := normalizeOrigin(origin)
		if err != nil {
			return nil, err
		}
		policy.allowedOrigins = append(policy.allowedOrigins, normalized)
	}
	return policy, nil
}

// normalizeOrigin returns origin as a browser sends it.
func normalizeOrigin(origin string) (string, error) {
	if origin == "*" {
		return origin, nil
	}
	parsed, err := url.Parse(strings.ToLower(origin))
	if err != nil || parsed.Scheme == "" || parsed.Host == "" || strings.Contains(parsed.Host, "*") || strings.Trim(parsed.Path, "/") != "" {
		return "", fmt.Errorf("allowed origin %q is not of the form scheme://host[:port] or *", origin)
	}
	defaultPorts := map[string]string{"http": ":80", "https": ":443"}
	return parsed.Scheme + "://" + strings.TrimSuffix(parsed.Host, defaultPorts[parsed.Scheme]), nil
}

func extractHostname(host string) string {
	return strings.ToLower((&url.URL{Host: host}).Hostname())
}

// Check returns an ErrForbidden if request comes from a web page that is not allowed.
func (p *OriginPolicy) Check(request *http.Request) error {
	if err := p.checkHost(request); err != nil {
		return err
	}
	origin := request.Header.Get("Origin")
	if origin == "" {
		// An <img> or <script> element sends no Origin.
		site := request.Header.Get("Sec-Fetch-Site")
		if (site == "cross-site" || site == "same-site") && request.Header.Get("Sec-Fetch-Dest") != "document" {
			return fmt.Errorf("request with Sec-Fetch-Site %q has no Origin: %w", site, ErrForbidden)
		}
		return nil
	}
	_, originHost, _ := strings.Cut(origin, "://")
	if strings.EqualFold(originHost, request.Host) || slices.Contains(p.allowedOrigins, origin) || slices.Contains(p.allowedOrigins, "*") {
		return nil
	}
	return fmt.Errorf("origin %.256q is not among the node's allowed origins: %w", origin, ErrForbidden)
}

// checkHost prevents DNS rebinding: a page whose own name resolves to loopback is
// same-origin with the node, but its requests still carry that name.
func (p *OriginPolicy) checkHost(request *http.Request) error {
	localAddress, _ := request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	if !p.isHostChecked || localAddress == nil || !localAddress.IP.IsLoopback() {
		return nil
	}
	hostname := extractHostname(request.Host)
	if _, err := netip.ParseAddr(hostname); err == nil || hostname == "" || slices.Contains(p.allowedHosts, hostname) {
		return nil
	}
	return fmt.Errorf("host %.256q is not among the allowed hosts of this node without authentication: %w", hostname, ErrForbidden)
}
