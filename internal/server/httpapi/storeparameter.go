package httpapi

import (
	"net/http"
	"net/url"
	"regexp"
	"strings"

	"github.com/wistera/lineal/internal/protocol/apiwire"
)

const storeParameter = "store_id"

var placeholderPath = regexp.MustCompile(`^(/v1/(?:admin/)?stores/)-(/.*)?$`)

// ExpandStoreParameter replaces the store ID "-" in a path with the query parameter store_id, if
// there is one. Browsers remove the path segments "." and "..", even if they are percent-encoded.
func ExpandStoreParameter(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if parts := placeholderPath.FindStringSubmatch(request.URL.EscapedPath()); parts != nil {
			if query, err := url.ParseQuery(request.URL.RawQuery); err == nil && len(query[storeParameter]) == 1 && query.Get(storeParameter) != "" {
				request = request.Clone(request.Context())
				request.URL.RawPath = parts[1] + strings.ReplaceAll(url.PathEscape(query.Get(storeParameter)), ".", "%2E") + parts[2]
				request.URL.Path, _ = url.PathUnescape(request.URL.RawPath) // Each part is a valid encoding.
				query.Del(storeParameter)
				request.URL.RawQuery = query.Encode()
			}
		}
		next.ServeHTTP(response, request)
	})
}

// selectAddressingQuery returns the part of the original query that a relative redirect must
// keep, with its "?", or "": the store ID if the path has the placeholder, and the token.
func selectAddressingQuery(request *http.Request) url.Values {
	_, rawQuery, _ := strings.Cut(request.RequestURI, "?")
	original, _ := url.ParseQuery(rawQuery) // The endpoint has accepted it.
	kept := url.Values{}
	for _, name := range []string{storeParameter, apiwire.TokenParameter} {
		if original.Has(name) {
			kept[name] = original[name]
		}
	}
	return kept
}
