# K416: in Firefox, an `EventSource` with `from=head` skips events

Status: fixed

**Found** by an independent tester of the clients.

**Symptom.** An `EventSource` with `from=head` loses its connection before its first event, as on a quiet store or with a filter. It never gets the events that commit until it reconnects, and reports no gap. That showed in 3 of 3 runs with Firefox ESR 153. One run in Chromium held, and so did one with `signals=true`.

**Cause.** By default, the node sends the resolved head as an `id` without `data`. Firefox discards such a block, so its next request has no `Last-Event-ID`, and the node resolves `from=head` again. No browser dispatches that block, so a page that must create a new `EventSource`, as after its token's expiry, has no `lastEventId` either.

**First fix.** An `EventSource` whose `User-Agent` has `Gecko/` gets that block as the named event `progress`, which `onmessage` does not see. Naming it for all clients was rejected: the manual promises that every `data` line is an event. Later blocks without data stay, because a reconnection only rescans the filtered range. A page that creates new `EventSource`s needs `signals=true`, as does a Firefox with another `User-Agent`.

**Fix.** A stream refuses `from=head` with 400, and names the replacement: `GET …/head`, then `cursor=`. The start is then in the URL, so no reconnection depends on an `id`, and the `User-Agent` check is gone. It costs one request.

**Test.** `TestPlainStreamHasOnlyEvents`.
