# K438: Firefox delays a device's reconnection after an outage

Status: open

**Found** by an independent tester of the clients, in Firefox ESR 153.

**Symptom.** An outage of about a minute ends just after a failed dial. The store is live 24 to 32 s later, in 3 of 3 runs. The manual promises a backoff that reaches 10 s only after about 10 minutes.

**Cause.** Firefox has its own backoff for a WebSocket address, which each failed dial of the SDK raises. With `network.websocket.delay-failed-reconnects` off, the store was live after 1.2 s.

**Test.** `repro/sdk/firefox-delays-reconnection` is expected to fail, and its control holds.

**Considered.** By Firefox's `WebSocketChannel.cpp`, the delay belongs to the address, the port and the path without its query, so a varying query does not avoid it. A varying path would miss proxies' rules for `/v1/sync`. Probing with `fetch` before each dial would work, but needs a fallback for pages whose policy permits only the WebSocket. None was built.
