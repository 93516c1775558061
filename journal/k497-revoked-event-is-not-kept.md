# K497: an event of a revoked topic is deleted if the app ends before its checkpoint

Status: fixed

**Found** by an independent tester of devices.

**Symptom.** The device pushes a tombstone for the event and is killed. With the key again, it gets `refused` and keeps nothing.

**Script.** `devices/revoked-event-is-not-kept-after-crash`

**Cause.** Only memory recorded that the tombstone was due to a revocation.

**Fix.** A device that has or had topics in this process keeps an event whose failure it has not pushed itself. The differential test then showed that TypeScript also made a recovered event final in that case; it now leaves that to the recovery, as Go does.

**Cost.** After such a crash, an event that the reducer had failed on is kept too.

**Test.** The scenario `topics_revoked_crash.txt`.
