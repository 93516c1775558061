# K679: reading one skipped event makes a browser discard most of its own events

Status: fixed

**Found** by an independent tester of the changes to the SDKs and the LiveStore provider.

**Symptom.** A tab held 8 MB of its own events, with about 5 MB of its quota free. It read one small event of its client that a snapshot had skipped. Its commits then failed for a second, and it discarded 151 of its 200 events, which a recovery could therefore not push. Before the [background read](own-event-backfill.md), it kept all of them.

**Script.** `repro/own-backfill/backfill-discards-own-events`.

**Cause** (at commit 7a91cad3). An insertion rewrites the stored own log in one transaction, even if its events follow all stored ones (`sdk/client/src/store/own-log.ts:94`, `storage/own-rows.ts:106`). That needs as much free space as the log has, up to 16 MiB. The saver takes the failure for a full quota, and keeps a quarter of the events (`store/saver.ts:326`).

**Fix.** Until an insertion is stored, the own log keeps a version of itself without it (`fallback`). A checkpoint that exceeds the quota reverts to that version, so the saver's immediate retry only appends. The events stay counted as unread, and the read stops until the store is opened again.

**Options.** The script with other quotas, one run each. About 9 MB are used.

| Option | 14 MB | 18 MB | 20 MB | 24 MB |
|---|---|---|---|---|
| Probe the space with `checkSpace` before an insertion | held, event unread | held, unread | held, unread | broken: 49 events, 5 failed commits |
| Revert an insertion that has not fit (chosen) | held, event unread | held, read | held, read | held, read |

The probe passed the script, but one that succeeds apparently still counts against Chromium's quota when the rewrite follows. Rows out of log order would need no rewrite, but by reading, release 0.4.0 would take them for one and delete the earlier rows.

**Cost.** An insertion copies the array of events. After a reverted one, `lastError` can show `storage` for about a second, and each later opening downloads those events once more.

**Test.** "keeps its events and accepts commits if the insertion of skipped ones exceeds the quota" in `sdk/client/test/snapshots.test.ts` failed without the fix. The script stays, because it uses Chromium's real quota.
