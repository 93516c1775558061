// Package earlyhello puts a copy of the Hello into the WebSocket upgrade request, which saves a round trip.
package earlyhello

import (
	"encoding/base64"
	"hash/crc32"
	"net/http"
	"strconv"
	"strings"
	"unicode"

	"google.golang.org/protobuf/proto"

	"github.com/wistera/lineal/internal/protocol/wire"
)

const (
	// The token goes into Authorization, the header that proxies keep out of their logs.
	helloHeader  = "Lineal-Hello"
	bearerPrefix = "Bearer "
	// maxSize stays below the header limits of common proxies.
	maxSize = 4 << 10
)

// Encode returns the headers for hello, or nil if it does not fit into them.
func Encode(hello *wire.Hello) http.Header {
	token, rest := hello.GetToken(), proto.CloneOf(hello)
	rest.Token = computeTokenChecksum(token)
	data, err := rest.MarshalVT()
	if err != nil || hello.SizeVT() > maxSize || strings.ContainsFunc(token, unicode.IsControl) {
		return nil
	}
	header := http.Header{helloHeader: {base64.RawURLEncoding.EncodeToString(data)}}
	if token != "" {
		header.Set("Authorization", bearerPrefix+token)
	}
	return header
}

// Decode returns nil unless header has a valid Hello. The one on the socket then applies.
func Decode(header http.Header) *wire.Hello {
	data, err := base64.RawURLEncoding.DecodeString(header.Get(helloHeader))
	hello := new(wire.Hello)
	if err != nil || len(data) == 0 || len(data) > maxSize || hello.UnmarshalVT(data) != nil {
		return nil
	}
	token := strings.TrimPrefix(header.Get("Authorization"), bearerPrefix)
	if hello.GetToken() != computeTokenChecksum(token) {
		return nil
	}
	hello.Token = token
	return hello
}

// computeTokenChecksum detects a proxy that removes or replaces Authorization.
func computeTokenChecksum(token string) string {
	return strconv.FormatUint(uint64(crc32.ChecksumIEEE([]byte(token))), 10)
}
