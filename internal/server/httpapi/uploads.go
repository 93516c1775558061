package httpapi

import (
	"io"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/wistera/lineal/internal/protocol/apiwire"
)

type countedBody struct {
	io.ReadCloser
	receivedSize atomic.Int64
}

func (b *countedBody) Read(buffer []byte) (int, error) {
	size, err := b.ReadCloser.Read(buffer)
	b.receivedSize.Add(int64(size))
	return size, err
}

// TrackUploads implements apiwire.UploadIDHeader for the requests that next is serving.
func TrackUploads(next http.Handler) http.Handler {
	var bodiesByID sync.Map
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		switch uploadID := request.Header.Get(apiwire.UploadIDHeader); {
		case uploadID == "" || len(uploadID) > apiwire.MaxUploadIDSize:
		case request.ContentLength == 0:
			if body, isFound := bodiesByID.Load(uploadID); isFound {
				response.Header().Set(apiwire.ReceivedSizeHeader, strconv.FormatInt(body.(*countedBody).receivedSize.Load(), 10))
			}
		default:
			body := &countedBody{ReadCloser: request.Body}
			bodiesByID.Store(uploadID, body)
			defer bodiesByID.CompareAndDelete(uploadID, body)
			request = new(*request)
			request.Body = body
		}
		next.ServeHTTP(response, request)
	})
}
