# K614: writers of other keys wait for a counter after one whole-store event

Status: open

**Found** by an independent tester of the changes to devices and the rebase queue.

**Symptom.** One node, round trips of 200 ms. 60 devices start to write a counter, and another commits one whole-store event that each replay replaces. Once that is confirmed, six devices write three other keys. Each of their conflicts waits 13 to 14 s behind the counter's writers, for as long as the counter is contended. 3 of 3 runs. In a load of Go devices it was 11 s, and 14 s with 0.4.0, which states no bound.

**Cause** (commit e93f1b4f). Since 0dacfbe7, `internal/core/sequencer/window.go:89` adds the scope of each event with three replacements to the cascade. `endCascade` at line 121 removes scopes only together, once no chain is in the cascade.

**Script.** [`repro/app-patterns/other-keys-wait-for-counter`](../repro/app-patterns/other-keys-wait-for-counter/README.md)
