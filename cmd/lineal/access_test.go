package main

import (
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/wistera/lineal/internal/harness/ports"
	"github.com/wistera/lineal/internal/server/certificates"
	"github.com/wistera/lineal/internal/server/certificates/certificatetest"
	"github.com/wistera/lineal/internal/server/node"
)

func TestSecretIsReplacedOneNodeAtATime(t *testing.T) {
	f, oldSecret, newSecret := startClientFixture(t, nil), strings.Repeat("o", 32), strings.Repeat("n", 32)
	f.writeFile("new-secret", newSecret+"\r\n")
	f.requireFailure("needs --jwt-secret", "", "serve", "--jwt-secondary-secret-file=new-secret")
	addresses, err := ports.ReserveAddresses(1)
	require.NoError(t, err)
	startProcess(f, f.newCommand("serve", "--listen", addresses[0], "--jwt-secret", oldSecret, "--jwt-secondary-secret-file=new-secret").Args...)
	waitUntilReady(t, "http://"+addresses[0])
	for _, secret := range []string{oldSecret, newSecret} {
		token := f.mustRun("", "token", "--jwt-secret", secret, "--right=read", "--store=crew")
		f.mustRun("", "export", "crew", "--url", "http://"+addresses[0], "--token", token)
	}
}

func TestEmptySettingIsRefused(t *testing.T) {
	for _, name := range []string{
		"jwt-secret", "jwt-secret-file", "jwks-url", "jwt-issuer", "jwt-audience", "tls-cert", "peer-tls-ca",
		"data-dir", "listen", "peers", "join", "cluster-name", "failure-domain",
	} {
		t.Run(name, func(t *testing.T) {
			_, err := newParser(t.Context()).Parse([]string{"serve", "--" + name, ""})
			assert.ErrorContains(t, err, "--"+name)
			variable := "LINEAL_" + strings.ToUpper(strings.ReplaceAll(name, "-", "_"))
			for _, value := range []string{"", " \r\n"} {
				t.Setenv(variable, value)
				_, err = newParser(t.Context()).Parse([]string{"serve"})
				assert.ErrorContains(t, err, variable)
			}
		})
	}
}

func TestHarmlessEmptySettingIsAccepted(t *testing.T) {
	for _, variable := range []string{"LINEAL_JWT_SECRET", "LINEAL_TOKEN", "LINEAL_ALLOWED_ORIGINS"} {
		t.Setenv(variable, "")
	}
	for _, arguments := range [][]string{{"status"}, {"serve", "--jwt-secret=overrides"}} {
		_, err := newParser(t.Context()).Parse(arguments)
		assert.NoError(t, err)
	}
}

func encodeUTF16(t *testing.T, text string, order unicode.Endianness, policy unicode.BOMPolicy) string {
	encoded, err := unicode.UTF16(order, policy).NewEncoder().String(text)
	require.NoError(t, err)
	return encoded
}

// listSavedForms returns text as editors and shells save it.
func listSavedForms(t *testing.T, text string) []string {
	withCRLF := strings.ReplaceAll(text+"\n", "\n", "\r\n")
	return []string{
		text, "\n" + text + " \n\n", withCRLF, "\uFEFF" + withCRLF, strings.ReplaceAll(text, "\n", " \t\n"), strings.ReplaceAll(text, "\n", "\r"),
		encodeUTF16(t, withCRLF, unicode.LittleEndian, unicode.UseBOM), encodeUTF16(t, text, unicode.BigEndian, unicode.UseBOM),
	}
}

func TestSecretsAndTokensAsUsersSaveThem(t *testing.T) {
	// openssl rand -base64 64 prints two lines.
	secret := strings.Repeat("s", 64) + "\n" + strings.Repeat("t", 24)
	f := startClientFixture(t, func(config *node.Config) { config.Auth.Secret = []byte(secret) })
	for index, saved := range listSavedForms(t, secret) {
		f.writeFile("secret", saved)
		f.writeFile("token", listSavedForms(t, f.mustRun("", "token", "--jwt-secret-file=secret", "--store=crew"))[index])
		f.mustRun("", "export", "crew", "--token-file=token")
		if !strings.Contains(saved, "\x00") {
			config, err := (&jwtFlags{JWTSecret: saved}).loadAuthConfig()
			require.NoError(t, err)
			assert.Equal(t, secret, string(config.Secret))
		}
	}
	f.writeFile("secret", encodeUTF16(t, secret, unicode.LittleEndian, unicode.IgnoreBOM))
	f.requireFailure("UTF-16 without a byte order mark", "", "token", "--jwt-secret-file=secret", "--store=crew")
	f.requireFailure("is empty", "", "token", "--jwt-secret=\uFEFF\r\n", "--store=crew")
	minting := []string{"token", "--jwt-secret", secret, "--store=crew", "--right=write"}
	f.requireFailure("--client-id-prefix is empty", "", append(minting, "--client-id-prefix=")...)
	f.mustRun(testEventLine, "push", "crew", "--token", f.mustRun("", append(minting, "--all-clients")...))
}

func TestPEMFilesAsUsersSaveThem(t *testing.T) {
	f := &clientFixture{t: t}
	authority := certificatetest.NewAuthority(t)
	files := authority.Issue(certificates.PeerName)
	leaf, key, root := f.readFile(files.Certificate), f.readFile(files.Key), f.readFile(authority.Certificate)
	loadChainLength := func(chain string) (int, error) {
		f.writeFile(files.Certificate, chain)
		config, err := certificates.NewPeerConfig(files.Certificate, files.Key, authority.Certificate, slog.New(slog.DiscardHandler))
		if err != nil {
			return 0, err
		}
		certificate, err := config.GetCertificate(nil)
		return len(certificate.Certificate), err
	}
	keys, roots := listSavedForms(t, key), listSavedForms(t, root)
	for index, chain := range append(listSavedForms(t, leaf+root),
		"\uFEFF"+leaf+"\uFEFF"+root, strings.TrimSpace(leaf)+root, strings.ReplaceAll("subject=node\n"+leaf+root, "\n", " \n  "),
	) {
		f.writeFile(files.Key, keys[index%len(keys)])
		f.writeFile(authority.Certificate, roots[index%len(roots)])
		chainLength, err := loadChainLength(chain)
		assert.NoError(t, err, "form %d", index)
		assert.Equal(t, 2, chainLength, "form %d", index)
		_, err = (&clientFlags{URL: []string{"https://localhost"}, CAFile: authority.Certificate}).newClient()
		assert.NoError(t, err, "form %d", index)
	}
	_, err := loadChainLength(leaf + root[:len(root)/2])
	assert.ErrorContains(t, err, "truncated or malformed")
}

func TestDataIsReadableOnlyByItsOwner(t *testing.T) {
	f, port := startClientFixture(t, nil), reserveDevPort(t)
	visitFiles := func(name string, visit func(path string, mode fs.FileMode)) {
		require.NoError(t, filepath.Walk(filepath.Join(f.directory, name), func(path string, info fs.FileInfo, err error) error {
			if err == nil {
				visit(path, info.Mode())
			}
			return err
		}))
	}
	assertPrivate := func(path string, mode fs.FileMode) { assert.Zero(t, mode&0o077, "%s has mode %v", path, mode) }
	makePublic := func(path string, _ fs.FileMode) { require.NoError(t, os.Chmod(path, 0o755)) }

	_, stop := startDev(f, port)
	stop()
	visitFiles("dev", assertPrivate)

	f.writeFile("dev/node2/unrelated", "")
	visitFiles("dev", makePublic)
	_, stop = startDev(f, port)
	stop()
	visitFiles("dev/node1", assertPrivate)
	visitFiles("dev/node2", func(path string, mode fs.FileMode) {
		isShared := filepath.Base(path) == "node2" || filepath.Base(path) == "unrelated"
		assert.Equal(t, isShared, mode&0o077 != 0, "%s has mode %v", path, mode)
	})

	f.mustRun(testEventLine, "push", "crew")
	require.NoError(t, os.Mkdir(filepath.Join(f.directory, "existing"), 0o700))
	f.writeFile("existing.jsonl", "")
	visitFiles("existing", makePublic)
	visitFiles("existing.jsonl", makePublic)
	for _, name := range []string{"new", "existing"} {
		f.mustRun("", "backup", name)
		f.mustRun("", "export", "crew", "-o", name+".jsonl")
		for _, suffix := range []string{"", ".jsonl", ".jsonl.checkpoint"} {
			visitFiles(name+suffix, assertPrivate)
		}
	}
}
