# K523: a delayed copy of `delete-store` deleted the revived store

Status: fixed

**Found** by an independent tester of the archive. The command's own first request arrived after a revival, and destroyed 50 new events.

**Script.** `archive/late-deletion-after-revival`

**Cause.** The request had only a store ID, which stopped being idempotent when stores could be revived. [K458](k458-late-deletion-after-a-revival.md) covered only a copy that had already begun.

**Fix.** The command reads the store's generation with `prepare-deletion` and sends it along. The leader checks it when it proposes each step. The command does not repeat itself after `state_changed`.

**Cost.** One more request. The field is optional, so that existing callers work; their requests name the generation at their arrival. A store whose head is damaged has none.

**Test.** `TestLateDeletionLeavesARevivedStore`
