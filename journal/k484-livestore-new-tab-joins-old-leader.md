# K484: a LiveStore tab of a new app version silently lacks events beside an old tab

Status: fixed

**Found** by an independent tester of the clients and connectors, in 0.4.0.

**Symptom.** Version 2 of a web app adds the event type `jobCancelled`, with the same tables. A tab of version 1 is the leader while another device cancels a job. The user opens a tab of version 2, and later closes the old one. It needs Chromium. The new tab shows the job as open, without an error, also after it has become the leader and synced further events.

**Script.** `connectors/livestore-new-tab-joins-old-leader`, which the test has replaced. Its control: the old tab closes first, and the new one shows the job as cancelled.

**Cause,** at commit 2bc2600b. A session starts from the leader's snapshot, and nothing compares their event types (`sdk/livestore/src/guard-adapter.ts:53`). The old leader has skipped the unknown event. The next leader rebuilds its own state (`rebuild.ts:52`), but open sessions keep their copies.

**Fix.** The snapshot lists the leader's event types and columns, and `guardAdapter` refuses the opening if its own differ, in either direction, or if a leader of 0.4.0 has listed none. Every later leader is an open tab, so it has the same ones.

Refusing only a snapshot that already lacks an event is not enough: the old leader has no changeset for a later one, so the session could not roll it back. LiveStore's hashes are not compared, because a default such as `new Date()` would differ between a tab and its own worker.

**Cost.** After such a deployment, a new tab opens only once the old tabs have closed. Versions that differ only in their materializers or in the schemas of their args are not told apart.

**Test.** "a tab opens only beside a leader with the same event types" in `sdk/livestore/test/tabs.test.ts` failed without the fix.
