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
	return c.exchangeMessage(ctx, path, contentType, body, result, func(ctx context.Context, current *attempt, request call) (*http.Response, error) {
		return current.send(ctx, request)
	})
}

// ReadMessage is CallMessage for one of many small requests that change nothing. It does not wait long for a silent node.
func (c *Client) ReadMessage(ctx context.Context, path, contentType string, body, result proto.Message) error {
	return c.exchangeMessage(ctx, path, contentType, body, result, c.sendHedged)
}

func (c *Client) exchangeMessage(
	ctx context.Context, path, contentType string, body, result proto.Message, send func(context.Context, *attempt, call) (*http.Response, error),
) error {
	encoded, err := proto.Marshal(body)
	if err != nil {
		return fmt.Errorf("encode body of POST %s: %w", path, err)
	}
	return c.retry(ctx, func(current *attempt) error {
		response, err := send(ctx, current, call{method: http.MethodPost, path: path, contentType: contentType, body: encoded})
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
