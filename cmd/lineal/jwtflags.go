package main

import (
	"fmt"
	"os"
	"strings"

	"github.com/wistera/lineal/internal/server/auth"
)

// jwtFlags is embedded by the subcommands that verify or sign tokens.
type jwtFlags struct {
	JWTSecret     string `name:"jwt-secret" xor:"jwt-secret" help:"Shared secret of HS256 tokens, at least 32 bytes. Prefer the variable or --jwt-secret-file: other users can see flags."`
	JWTSecretFile string `name:"jwt-secret-file" xor:"jwt-secret" type:"existingfile" help:"File with the shared secret."`
	JWTIssuer     string `name:"jwt-issuer" help:"The \"iss\" claim of tokens."`
	JWTAudience   string `name:"jwt-audience" help:"The \"aud\" claim of tokens."`
}

func (f *jwtFlags) loadAuthConfig() (auth.Config, error) {
	secret := f.JWTSecret
	if f.JWTSecretFile != "" {
		var err error
		if secret, err = readSecretFile(f.JWTSecretFile); err != nil {
			return auth.Config{}, fmt.Errorf("--jwt-secret-file: %w", err)
		}
	}
	return auth.Config{Secret: []byte(secret), Issuer: f.JWTIssuer, Audience: f.JWTAudience}, nil
}

// readSecretFile drops the byte order mark and the line break that editors add.
// An empty file is an error, so that it cannot disable authentication.
func readSecretFile(path string) (string, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	secret := strings.TrimSpace(strings.TrimPrefix(string(content), "\uFEFF"))
	if secret == "" {
		return "", fmt.Errorf("file %q is empty", path)
	}
	return secret, nil
}
