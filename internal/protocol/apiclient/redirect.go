package apiclient

import (
	"fmt"
	"net/http"
)

const maxRedirectCount = 10

// CheckRedirect is an http.Client.CheckRedirect that never leaves TLS. The default would send
// the token in plaintext if the host is the same.
func CheckRedirect(request *http.Request, previous []*http.Request) error {
	switch {
	case len(previous) >= maxRedirectCount:
		return fmt.Errorf("stopped after %d redirects", maxRedirectCount)
	case previous[len(previous)-1].URL.Scheme == "https" && request.URL.Scheme != "https":
		return fmt.Errorf("refused a redirect from https to %s://%s", request.URL.Scheme, request.URL.Host)
	}
	return nil
}
