# K484: a LiveStore tab of a new app version silently lacks events beside an old tab

Status: open

**Found** by an independent tester of the clients and connectors, in 0.4.0.

**Symptom.** Version 2 of a web app adds the event type `jobCancelled`, with the same tables. A tab of version 1 is the leader while another device cancels a job. The user opens a tab of version 2, and later closes the old one. It needs Chromium. The new tab shows the job as open, without an error, also after it has become the leader and synced further events.

**Script.** `repro/connectors/livestore-new-tab-joins-old-leader`. The old tab closes first, and the new one shows the job as cancelled.

**Cause.** A session starts from the leader's snapshot, and nothing compares their event types (`sdk/livestore/src/guard-adapter.ts:53`). The old leader has skipped the unknown event. The next leader rebuilds its own state (`rebuild.ts:52`), but open sessions keep their copies.
