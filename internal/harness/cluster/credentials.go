package cluster

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"
)

// Credentials names the files that secure a local cluster.
type Credentials struct {
	// CertificateFile is self-signed, so clients use it as their root.
	CertificateFile, KeyFile string
	// Secret signs access tokens.
	Secret string
}

// NewCredentials writes a new certificate for 127.0.0.1 and its key to directory.
func NewCredentials(directory string) (*Credentials, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("generate TLS key: %w", err)
	}
	template := &x509.Certificate{
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().AddDate(1, 0, 0),
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
	}
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	c := &Credentials{filepath.Join(directory, "certificate.pem"), filepath.Join(directory, "key.pem"), rand.Text() + rand.Text()}
	err = errors.Join(certificateErr, keyErr,
		os.WriteFile(c.CertificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o644),
		os.WriteFile(c.KeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600))
	if err != nil {
		return nil, fmt.Errorf("create TLS certificate: %w", err)
	}
	return c, nil
}

func (c *Credentials) listFlags() []string {
	return []string{"--tls-cert", c.CertificateFile, "--tls-key", c.KeyFile, "--jwt-secret", c.Secret}
}
