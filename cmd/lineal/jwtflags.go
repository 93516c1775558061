package main

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/wistera/lineal/internal/base/textfile"
	"github.com/wistera/lineal/internal/server/auth"
)

// jwtFlags is embedded by the subcommands that verify or sign tokens.
type jwtFlags struct {
	JWTSecret              string `name:"jwt-secret" xor:"jwt-secret" help:"Shared secret of HS256 tokens, at least 32 bytes. Prefer the variable or --jwt-secret-file: other users can see flags."`
	JWTSecretFile          string `name:"jwt-secret-file" xor:"jwt-secret" type:"existingfile" help:"File with the shared secret."`
	JWTSecondarySecret     string `name:"jwt-secondary-secret" xor:"jwt-secondary-secret" help:"Another secret that verifies tokens, while the first is being replaced."`
	JWTSecondarySecretFile string `name:"jwt-secondary-secret-file" xor:"jwt-secondary-secret" type:"existingfile" help:"File with that secret."`
	JWTIssuer              string `name:"jwt-issuer" help:"The \"iss\" claim of tokens."`
	JWTAudience            string `name:"jwt-audience" help:"The \"aud\" claim of tokens. The default is \"lineal\", which a token that is signed with the secret may omit."`
}

func (f *jwtFlags) loadAuthConfig() (auth.Config, error) {
	secret, err := loadSecret("--jwt-secret", f.JWTSecret, f.JWTSecretFile)
	secondarySecret, secondaryErr := loadSecret("--jwt-secondary-secret", f.JWTSecondarySecret, f.JWTSecondarySecretFile)
	if err = errors.Join(err, secondaryErr); err == nil && secret == "" && secondarySecret != "" {
		err = errors.New("--jwt-secondary-secret needs --jwt-secret")
	}
	return auth.Config{
		Secret: []byte(secret), SecondarySecret: []byte(secondarySecret), Issuer: strings.TrimSpace(f.JWTIssuer), Audience: strings.TrimSpace(f.JWTAudience),
	}, err
}

func loadSecret(flagName, value, path string) (string, error) {
	if path != "" {
		secret, err := readSecretFile(path)
		if err != nil {
			return "", fmt.Errorf("%s-file: %w", flagName, err)
		}
		return secret, nil
	}
	secret := normalizeSecret(value)
	if secret == "" && value != "" {
		return "", fmt.Errorf("%s or its variable is empty except for a byte order mark", flagName)
	}
	return secret, nil
}

// readSecretFile refuses an empty file, so that it cannot disable authentication.
func readSecretFile(path string) (string, error) {
	content, err := textfile.Read(path)
	switch secret := normalizeSecret(content); {
	case err != nil:
		return "", err
	case secret == "":
		return "", fmt.Errorf("file %q is empty", path)
	case strings.Count(secret, "\x00") >= max(len(secret)/2, 1):
		return "", fmt.Errorf("half of file %q is zero bytes, as in UTF-16 without a byte order mark; save it as UTF-8", path)
	default:
		return secret, nil
	}
}

var lineEndPattern = regexp.MustCompile(`[ \t]*(\r\n?|\n)`)

// normalizeSecret drops what editors and shells add. A secret of random bytes keeps its inner bytes.
func normalizeSecret(secret string) string {
	if utf8.ValidString(secret) {
		secret = lineEndPattern.ReplaceAllString(secret, "\n")
	}
	return strings.TrimSpace(strings.TrimPrefix(secret, "\uFEFF"))
}
