package objectstore

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/minio/minio-go/v7"
)

const maxErrorBodySize = 64 << 10

// checkResponse refuses the responses of a proxy that would count as a missing or damaged object.
func checkResponse(response *http.Response) error {
	switch status := response.StatusCode; {
	case status == http.StatusNotFound:
		// The library derives NoSuchKey from any 404.
		body, err := io.ReadAll(io.LimitReader(response.Body, maxErrorBodySize))
		if err != nil {
			return err
		}
		var failure minio.ErrorResponse
		if xml.Unmarshal(body, &failure) != nil || failure.Code == "" {
			return errors.New("the response has status 404 but no S3 error code, so it may be a proxy's")
		}
		response.Body = struct {
			io.Reader
			io.Closer
		}{bytes.NewReader(body), response.Body}
	case status == http.StatusPartialContent && response.Header.Get("Content-Range") == "":
		return errors.New("the response has status 206 but no Content-Range")
	case status < http.StatusMultipleChoices && response.Request.Method == http.MethodGet && response.Request.URL.RawQuery == "" &&
		strings.HasPrefix(response.Header.Get("Content-Type"), "text/html"):
		return errors.New("the response is an HTML page instead of the object, so it may be a proxy's")
	}
	return nil
}

// readRange returns fewer than size bytes only if the response shows that the object ends before.
func readRange(body io.Reader, header http.Header, offset, size uint64) ([]byte, error) {
	contentRange := header.Get("Content-Range")
	if contentRange == "" {
		// A server may ignore Range, and send the whole object.
		if _, err := io.CopyN(io.Discard, body, int64(offset)); err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		return io.ReadAll(io.LimitReader(body, int64(size)))
	}
	var first, last uint64
	var objectSize string
	_, err := fmt.Sscanf(contentRange, "bytes %d-%d/%s", &first, &last, &objectSize)
	if end := last + 1; err != nil || first != offset || end <= first || end > offset+size || end < offset+size && objectSize != fmt.Sprint(end) {
		return nil, fmt.Errorf("the response has Content-Range %q, expected bytes %d-%d", contentRange, offset, offset+size-1)
	}
	data := make([]byte, last+1-first)
	_, err = io.ReadFull(body, data)
	return data, err
}
