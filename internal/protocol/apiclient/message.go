package apiclient

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"google.golang.org/protobuf/proto"
)

// CallMessage posts body and decodes the response, which must have contentType too,
// into result. The request must be idempotent.
func (c *Client) CallMessage(ctx context.Context, path, contentType string, body, result proto.Message) error {
	encoded, err := proto.Marshal(body)
	if err != nil {
		return fmt.Errorf("encode body of POST %s: %w", path, err)
	}
	return c.retry(ctx, func(current *attempt) error {
		response, err := current.send(ctx, call{method: http.MethodPost, path: path, contentType: contentType, body: encoded})
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if actual := response.Header.Get("Content-Type"); actual != contentType {
			return fmt.Errorf("response to POST %s has the type %q, expected %q", path, actual, contentType)
		}
		// A prefix of a message can be a valid message.
		if response.ContentLength < 0 && response.ProtoMajor == 1 && len(response.TransferEncoding) == 0 && !response.Uncompressed {
			return permanentError{fmt.Errorf("response to POST %s has neither Content-Length nor chunks, so it may be truncated", path)}
		}
		data, err := io.ReadAll(response.Body)
		if err != nil {
			return err
		}
		return proto.Unmarshal(data, result)
	})
}
