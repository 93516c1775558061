# K124: the SDKs followed an HTTP redirect from https to http

Status: fixed

**Found** by an independent tester of the SDKs. Go sent its token and synced in plaintext, and TypeScript read a page.

**Cause.** Only the redirects of the sync protocol were checked. The HTTP clients followed any, and Go keeps `Authorization` for the same host.

**Fix.** The Go SDK's WebSocket and HTTP requests and the command line refuse such a redirect. For an https URL, the TypeScript SDK and the LiveStore provider follow redirects themselves. A browser hides the target, so there the SDK lets it follow and refuses a response that came without TLS.

**Test.** `TestRedirectNeverLeavesTLS` and `TestConnectionFollowsNoHTTPRedirectOutOfTLS`, which failed before the fix, and `redirect.test.ts`.

**Rerun.** The script held with and without its control. The browser's branch was not run.

**Cost.** In a browser, a redirected request is sent twice. A page that was itself loaded without TLS can still be made to send a request, without the token, to an http address.
