package cluster

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/wistera/lineal/internal/server/certificates"
)

// Credentials names the files that secure a cluster.
type Credentials struct {
	// Both certificates are self-signed, so each is its own authority.
	CertificateFile, KeyFile, PeerCertificateFile, PeerKeyFile string
	// Secret signs access tokens. SecretFile holds it.
	Secret, SecretFile string
}

// NewCredentials writes a certificate for hosts, which are names or IP addresses, one for the links
// between nodes, their keys and a secret to directory. It replaces no file.
func NewCredentials(directory string, hosts ...string) (*Credentials, error) {
	join := func(name string) string { return filepath.Join(directory, name) }
	c := &Credentials{join("certificate.pem"), join("key.pem"), join("peer-certificate.pem"), join("peer-key.pem"), rand.Text() + rand.Text(), join("jwt-secret")}
	if err := createFile(c.SecretFile, []byte(c.Secret)); err != nil {
		return nil, fmt.Errorf("create the token secret: %w", err)
	}
	if err := errors.Join(createCertificate(c.CertificateFile, c.KeyFile, hosts...), createCertificate(c.PeerCertificateFile, c.PeerKeyFile, certificates.PeerName)); err != nil {
		return nil, fmt.Errorf("create TLS certificates: %w", err)
	}
	return c, nil
}

func createCertificate(certificateFile, keyFile string, hosts ...string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template := &x509.Certificate{NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().AddDate(1, 0, 0)}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	return errors.Join(certificateErr, keyErr,
		createFile(certificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})),
		createFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})))
}

func createFile(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}

// ListFlags returns the arguments of "lineal serve" that use c.
func (c *Credentials) ListFlags() []string {
	return []string{
		"--tls-cert", c.CertificateFile, "--tls-key", c.KeyFile, "--jwt-secret-file", c.SecretFile,
		"--peer-tls-cert", c.PeerCertificateFile, "--peer-tls-key", c.PeerKeyFile, "--peer-tls-ca", c.PeerCertificateFile,
	}
}

// loadPeerConfig returns nil if c is nil.
func (c *Credentials) loadPeerConfig() (*tls.Config, error) {
	if c == nil {
		return nil, nil
	}
	return certificates.NewPeerConfig(c.PeerCertificateFile, c.PeerKeyFile, c.PeerCertificateFile, slog.New(slog.DiscardHandler))
}
