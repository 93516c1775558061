// Package typescript locates the TypeScript SDK for the Go tests that run it.
package typescript

import (
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// Directory is the SDK's package, relative to a Go package in internal/GROUP/NAME.
const Directory = "../../../sdk/client"

// RequireSDK returns Directory. Outside CI, it skips the test unless the SDK is built.
func RequireSDK(t *testing.T) string {
	if _, err := os.Stat(Directory + "/dist"); err != nil && os.Getenv("CI") == "" {
		t.Skip("the TypeScript SDK is not built; run make build-typescript")
	}
	// The test cache knows only the files that this process has looked at.
	for _, name := range []string{"dist", "src", "test"} {
		require.NoError(t, fs.WalkDir(os.DirFS(Directory), name, func(path string, _ fs.DirEntry, err error) error {
			if err == nil {
				_, err = os.Stat(Directory + "/" + path)
			}
			return err
		}))
	}
	return Directory
}
