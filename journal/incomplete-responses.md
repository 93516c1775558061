# Failures that looked like success

## Problem

The HTTP handler wrote no error once a request's context had ended, assuming that the client was gone. Go also ends that context after a half-close or a read timeout, and then answers an empty 200. A handler that failed after its first byte returned normally, so the body ended like a complete one.

The clients had the same kind of fault. The importer ignored the response body, and the TypeScript reader took a truncated page for the last one.

## Options for a cut body

| Option | Verdict |
|---|---|
| A trailer or an end marker | `curl` and `fetch` ignore both. |
| `Content-Length` | Unknown for a range of blocks or events. |
| `http.ErrAbortHandler` alone | Right for HTTP/1.1 and 2. HTTP/1.0 ends every such body with a close, and nginx uses it by default. |
| That, and a zero linger time during an HTTP/1.0 body | Chosen. Every close is then a reset, even if the process dies. |

With the node killed during `stream?until_seq=5`, `curl` exited with 0 over HTTP/1.0 and through nginx. It now exits with 56 and 18.

## EventSource

In Chromium, a 503 ends an `EventSource` permanently. Closing the connection without a response would become a proxy's 502. So a request with the browser's `Accept` header gets a 200 with `retry` and the error. For a bounded range, its `Content-Length` is one byte too large, so that no other client takes it for an empty range.
