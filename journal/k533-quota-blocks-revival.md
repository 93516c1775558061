# K533: a store that has reached its quota cannot be revived

Status: fixed

**Found** by an independent tester of the operator's tools.

**Symptom.** A store at its quota, with one mark, is deleted. Every `restore --store` fails with `quota_exceeded`, and the store answers 410 until the quota is lifted.

**Cause.** `findRefusal` applies quotas to restores. A store may exceed its quota by one push, and a restore writes its tombstones after its events. By reading, the same refusal ends a restore of all stores, because `recordOutcome` fails the whole request.

**Fix.** No quota applies to the writes of a restore; a full disk still refuses them. The cost is that an operator's restore can exceed a quota. The events of a copy with `--as` still count. Script: `restore/quota-blocks-revival`.

**Test.** `TestStoreBeyondItsQuotaIsRevived` in `cmd/lineal`.
