# Knowing whether a view is current

## Problem

`waitUntilSynced` tested the status, and the status described the last message that had been read. After a suspension, the call returned at once without 20,000 events. Behind a query of 500 ms, a view was `live` with lag 0 while 40,000 events behind.

## The call

| Option | Result |
|---|---|
| Wait for the next heartbeat | It may have been sent before the call, or by an isolated node. |
| Read the head over HTTP | Exact, but it opens a second connection, and a tab without a server cannot. |
| `HeadRequest` on the socket, answered by a linearizable read | Chosen. A node shares each read among a store's waiting devices, and other tabs ask through the owner. |

## The status

| Option | Result |
|---|---|
| Each device polls the head | A million idle devices would cause reads without end. |
| Compare the node's wall clock with the device's | Devices' clocks are off by minutes. |
| Heartbeats carry the node's monotonic clock | Chosen. They are shared by a store's connections already. The `Hello` ties that clock to the device's, and a `ClockRequest` does so again only if messages look late. |

Each estimate errs towards "older". A heartbeat's head is not confirmed by the leader, so the node states how old it can be: 4 s plus its extended timeouts, or unknown after a pause of its process. `syncedAt` subtracts that.

Two changes followed from the first runs:

- With only the state fixed, the device reported `catching_up` with lag 0 while 36,000 events behind. Both SDKs now read ahead to the latest heartbeat.
- TypeScript synced for 8 ms after each query of 500 ms. With a backlog, it now takes as long as the app did, up to 250 ms. The view then stayed within 1.5 s in Node.js and 1.8 s in Chromium, instead of 18 s and 13 s (one run each, 2,000 events/s).

Sending a late device back to paced blocks would bound its backlog too. It was not built, because under overload it would turn every late device into a catch-up.

## Cost

A heartbeat has about 9 more bytes. An idle connection has no new timer, message or field on the node. A store whose rate falls gets a heartbeat a little sooner, so that a device can date each frame. The browser bundle measured 72.7 KB gzipped, so its limit rose from 71.5 to 73 KB. Subscribers are woken by each heartbeat, because `syncedAt` changes.

## Tests

Both SDKs run `spec/freshness.txt`; `client/freshness_test.go` and `freshness.test.ts` use real nodes. For 70 s, 36 Go devices on six stores ran while a random one of three nodes was paused for 1.5 to 9.5 s at a time. None of 47,044 calls and 1,042,326 samples of `syncedAt` missed an acknowledged event. The state was `live` with a view up to 8.5 s old: a quiet store's silence shows only after its heartbeat interval.

## Independent test

- TypeScript kept the last `syncedAt` apart from its cursor, so the empty view after `recover()` showed the old time until the next connection state. By reading, so did a former owner that had reloaded an older checkpoint. The time now counts only while the view has its history and its cursor.
- A node accepts any batch from a leader as a sign of life, so a congested link between nodes was expected to make `syncedAt` wrong. It did not: with the link to the device's node at 50 to 75% of the load, the view was at most 4.2 s old in the state `live`, and always newer than `syncedAt`. The nodes then routed around the link, and the device became `stale`.
- For 170 s, Go and TypeScript devices on every node of a cluster of three, and of one of five, ran while links between nodes were cut or delayed, and nodes and devices were paused or killed. None of 42,702 calls and 54,971 samples of `syncedAt` missed an acknowledged event. But a node that resumed behind a cut link made its devices `live` with lag 0 on a view that was 10.9 s old, the length of its pause, although its heartbeats said that the age was unknown. After a silence and on a new connection, such a heartbeat now causes a head request, and the state stays `stale` until the answer. Marking those heartbeats as not current would have made all devices leave a node after each stall of 1 s. With pauses of 12 s, a `live` view was then at most 2.4 s old in a busy store and 5.1 s in a quiet one (one run of 70 s).
- With a delay between nodes that grew to 10 s, the nodes extended their timeouts and the state stayed `live`. `syncedAt` included the delay. That stays: any limit would leave the devices of a distant node `stale` for good.
