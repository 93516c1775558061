# K679: reading one skipped event makes a browser discard most of its own events

Status: open

**Found** by an independent tester of the changes to the SDKs and the LiveStore provider.

**Symptom.** A tab held 8 MB of its own events, with about 5 MB of its quota free. It read one small event of its client that a snapshot had skipped. Its commits then failed for a second, and it discarded 151 of its 200 events, which a recovery could therefore not push. Before the [background read](own-event-backfill.md), it kept all of them.

**Script.** `repro/own-backfill/backfill-discards-own-events`.

**Cause** (at commit 7a91cad3). An insertion rewrites the stored own log in one transaction, even if its events follow all stored ones (`sdk/client/src/store/own-log.ts:94`, `storage/own-rows.ts:106`). That needs as much free space as the log has, up to 16 MiB. The saver takes the failure for a full quota, and keeps a quarter of the events (`store/saver.ts:326`).
