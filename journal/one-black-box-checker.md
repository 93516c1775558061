# One black-box checker

**Problem.** `audit/` (3,020 lines) was seeded and ran in CI. `repro/history` (4,532 lines) had better faults, TypeScript devices and tokens, but no seed, and nothing ran it. Each change of the product had to be made in both, and the audit did not accept the stream message `unknown`.

**Decision.** Keep the audit's scripts, record and rules, and add what only the other had. `repro/history` is in commit 0f65a294.

| Taken over | How |
|---|---|
| TypeScript devices and reader | They write the audit's records. The Go side plans their commits, so both SDKs share one seeded generator. |
| Tokens and type rights | `-secure`, which adds TLS and mutual TLS |
| Power loss, full and slow disks, failing fsyncs, clock jumps, blocked connections, joins and removals | Script steps |
| Large pushes and stalled streams | The step `overload`. 48 connections repeat two batches, so the log stays small. The step waits for a refusal, so it cannot pass without one. |
| Imports and store deletion | A killed and resumed `lineal import`; 410 from every node after a deletion |
| Rules | The store list, the feed, staleness, `Retry-After`, an author for each event, each payload once under any ID, no dropped message for a logged event |

| Left out | Why |
|---|---|
| Devices that speak or break the protocol without an SDK (900 lines) | They are a third device implementation, which each change of the protocol breaks. Nothing black-box replaces them. |
| The model writer, which decodes blocks itself | The SDKs and `export` read the blocks, and their events are checked. |
| Address changes, read and write errors, many keys in 2,000 stores | Not ported yet |

**New.** All readers of JSON must agree on `committed_at`. `waitUntilSynced` counts as a read in both SDKs. Half of the device restores keep the stream's cursor, because the audit otherwise never gets an `unknown`: a run of 20 s now has about 300. One is allowed only if that storage never had the event and no copy had its outcome.

**Rules can fail.** Mutations of a real record showed only that some rule of a promise fired. `TestEachRuleCanFail` has a minimal history for each report. The mutations now use one device and one writer of the record, because all 20 took 57 s on a busy machine.

**Wrong guess.** A first control for [the slow probe](k022-http-writers-on-a-delayed-node.md) ran at a load average of 170 and showed no difference. Only idle cores separated the two.

**The upgrade run was out of date.** It started the new SDK and `export` against nodes of 0.3.0, which refuse their parameter `signed` and a new message. Nodes are upgraded first, so those clients now wait for the upgrade.
