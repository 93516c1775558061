package main

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/wistera/lineal/client"
)

const (
	// deviceTokenLifetime makes devices replace their tokens on open connections.
	deviceTokenLifetime = 10 * time.Second
	adminTokenLifetime  = 48 * time.Hour
	unauthorizedName    = "unauthorized-writer"
)

// credentials has the secret of the tokens, and one self-signed certificate for clients and peers.
type credentials struct {
	Secret, CertificatePEM string
	// CertificatePath is valid for a device process.
	CertificatePath string
	keyPEM          []byte
}

// getCredentials returns the credentials of all clusters of this process. Clients use them for https URLs.
var getCredentials = sync.OnceValue(func() credentials {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		log.Fatal(err)
	}
	template := &x509.Certificate{
		NotBefore: time.Now().Add(-adminTokenLifetime), NotAfter: time.Now().Add(adminTokenLifetime), IsCA: true, BasicConstraintsValid: true,
		DNSNames: []string{"lineal-node"}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, KeyUsage: x509.KeyUsageDigitalSignature | x509.KeyUsageCertSign,
	}
	template.Subject.CommonName = "lineal audit"
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	if err := errors.Join(certificateErr, keyErr); err != nil {
		log.Fatal(err)
	}
	return credentials{
		Secret:         rand.Text() + rand.Text(),
		CertificatePEM: string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})),
		keyPEM:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}),
	}
})

var getAdminToken = sync.OnceValue(func() string {
	return getCredentials().signToken(adminTokenLifetime, jwt.MapClaims{"rules": []jwt.MapClaims{{"right": "admin", "store_prefix": ""}}})
})

func isSecureURL(url string) bool { return strings.HasPrefix(url, "https:") }

func (c credentials) signToken(lifetime time.Duration, rights jwt.MapClaims) string {
	claims := jwt.MapClaims{"exp": time.Now().Add(lifetime).Unix(), "lineal": rights}
	token, _ := jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString([]byte(c.Secret)) // HMAC accepts every key
	return token
}

// buildDeviceRights permits every event type except typeForbidden.
func buildDeviceRights(storeID, clientID string) jwt.MapClaims {
	return jwt.MapClaims{"client_ids": []string{clientID}, "rules": []jwt.MapClaims{{"right": "read", "store": storeID, "write_types": eventTypes}}}
}

func (c credentials) buildTLSConfig() *tls.Config {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(c.CertificatePEM))
	return &tls.Config{RootCAs: roots}
}

// buildServer gives an SDK client of this process every right.
func buildServer(urls []string) client.Server {
	server := client.Server{URLs: urls}
	if isSecureURL(urls[0]) {
		server.TLSConfig = getCredentials().buildTLSConfig()
		server.Token = func(context.Context) (string, error) { return getAdminToken(), nil }
	}
	return server
}

// tokenTransport adds the admin token to https requests that have none.
type tokenTransport struct{ http.RoundTripper }

func (t tokenTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if _, hasToken := request.Header["Authorization"]; !hasToken && request.URL.Scheme == "https" {
		request = request.Clone(request.Context())
		request.Header.Set("Authorization", "Bearer "+getAdminToken())
	}
	return t.RoundTripper.RoundTrip(request)
}

// enableSecurity adds the flags for tokens, TLS and mutual TLS between the nodes.
func (c *cluster) enableSecurity() error {
	credentials := getCredentials()
	c.certificatePath = filepath.Join(c.directory, "certificate.pem")
	keyPath, secretPath := filepath.Join(c.directory, "key.pem"), filepath.Join(c.directory, "secret")
	for index, node := range c.Nodes {
		node.URL = "https://" + node.getFlag("--listen")
		c.urls[index] = node.URL
		node.Command = append(node.Command, "--jwt-secret-file", secretPath, "--tls-cert", c.certificatePath, "--tls-key", keyPath,
			"--peer-tls-cert", c.certificatePath, "--peer-tls-key", keyPath, "--peer-tls-ca", c.certificatePath)
	}
	return errors.Join(os.WriteFile(c.certificatePath, []byte(credentials.CertificatePEM), 0o600),
		os.WriteFile(keyPath, credentials.keyPEM, 0o600), os.WriteFile(secretPath, []byte(credentials.Secret), 0o600))
}

// pushWithoutRights requires a refusal of each token, whatever the state of the node.
// An event that commits despite a 503 has no author in the record, which the checker reports.
func (a *actor) pushWithoutRights(ctx context.Context) {
	credentials := getCredentials()
	rights := buildDeviceRights(a.storeID, unauthorizedName)
	attempts := []struct {
		token, eventType string
		expectedStatus   int
	}{
		{"", typePlain, http.StatusUnauthorized},
		{credentials.signToken(-adminTokenLifetime, rights), typePlain, http.StatusUnauthorized},
		{credentials.signToken(adminTokenLifetime, buildDeviceRights("other", unauthorizedName)), typePlain, http.StatusForbidden},
		{credentials.signToken(adminTokenLifetime, buildDeviceRights(a.storeID, "other")), typePlain, http.StatusForbidden},
		{credentials.signToken(adminTokenLifetime, rights), typeForbidden, http.StatusForbidden},
	}
	for index := 0; a.isActive(ctx); index++ {
		attempt := attempts[index%len(attempts)]
		body := fmt.Sprintf(`{"client_id": %q, "base_seq": 0, "events": [{"id": "e.%d", "type": %q, "data": 1, "conflict_keys": []}]}`, unauthorizedName, index, attempt.eventType)
		header := http.Header{"Authorization": nil}
		if attempt.token != "" {
			header.Set("Authorization", "Bearer "+attempt.token)
		}
		status, response, _ := sendRequestWithHeader(ctx, http.MethodPost, a.buildURL("events"), header, strings.NewReader(body))
		if status == attempt.expectedStatus {
			a.addRecord(record{Kind: kindRefusal, Result: fmt.Sprint(status)})
		} else if !isRetryableStatus(status) {
			a.addFailure("unauthorized push %d: expected status=%d, got %d: %.200s", index%len(attempts), attempt.expectedStatus, status, response)
		}
		sleep(ctx, 200*time.Millisecond)
	}
}
