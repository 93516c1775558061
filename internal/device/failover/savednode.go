package failover

import (
	"slices"
	"strconv"
	"strings"

	"github.com/wistera/lineal/internal/protocol/wire"
)

// EncodeSavedNode returns the text with which a storage remembers url across restarts, or "". It includes the
// hash of one of configuredURLs, so that the token stays away from url once the app names another cluster.
func EncodeSavedNode(configuredURLs []string, url string) string {
	if strings.Contains(url, "@") {
		return "" // A storage holds no password.
	}
	if slices.Contains(configuredURLs, url) {
		return formatSavedNode(url, url)
	}
	return formatSavedNode(slices.Min(configuredURLs), url)
}

// DecodeSavedNode returns the value of Config.LastURL for a result of EncodeSavedNode.
func DecodeSavedNode(configuredURLs []string, saved string) string {
	_, url, _ := strings.Cut(saved, " ")
	if slices.ContainsFunc(configuredURLs, func(configured string) bool { return formatSavedNode(configured, url) == saved }) {
		return url
	}
	return ""
}

func formatSavedNode(configuredURL, url string) string {
	return strconv.FormatUint(uint64(wire.HashURL(configuredURL)), 10) + " " + url
}
