// Package statuspage serves the built-in page for operators.
//
// The files are static and public. Their script reads the admin and store endpoints
// with the operator's token, and inserts every value into the page as text.
package statuspage

import (
	"embed"
	"io/fs"
	"net/http"
)

// Path is the address of the page.
const Path = "/ui/"

// Trusted Types make the browser refuse every API that parses a string as markup.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

//go:embed assets
var assets embed.FS

// Register adds the page to mux, and a redirect to it from the root.
func Register(mux *http.ServeMux) {
	root, _ := fs.Sub(assets, "assets") // It fails only for a malformed name.
	files := http.StripPrefix(Path, http.FileServerFS(root))
	mux.HandleFunc("GET "+Path, func(response http.ResponseWriter, request *http.Request) {
		header := response.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-cache")
		files.ServeHTTP(response, request)
	})
	mux.HandleFunc("GET /{$}", func(response http.ResponseWriter, _ *http.Request) {
		// A relative reference keeps a proxy's path prefix.
		response.Header().Set("Location", "."+Path)
		response.WriteHeader(http.StatusFound)
	})
}
