# K56: under contention, a refusal is reported as a drop

Status: fixed

An independent tester of the SDKs found it. An app without a rebase function got 1 to 8 `dropped` among 900 outcomes.

**Cause.** The device took the kind from its latest replay. The server may commit an earlier tombstone, after which a replay can keep the event or a new chain can forget the version.

**Fix.** A tombstone carries `is_failure`. The leader stores that as an annotation and returns it in `Dropped`, also for a retry. The device keeps its last reason of each kind across chains and connections. With a leader that sends no flag, it reports its last tombstone.

That memory alone would fix the script, but not a crash ([K14](k014-refusal-repeated-as-drop.md)), a clone, or replays that alternate between a drop and a refusal.

**Tests.** Both SDKs run `spec/scenarios/refusal.txt`; `TestRefusalStaysOneForACopyThatWouldKeepTheEvent` in `client` uses a real node, and fails on 0.2.0. The original script: 0 drops in 3 of 3 runs of each SDK; the control holds. Seeds 1 to 1,000 of the simulator hold.

**Cost.** Two optional fields in `lineal.v1`, one more stored key for each refusal, and one more read for a retried tombstone. A node of 0.2.0 replicates the annotation, but cannot restore a backup that has one. A refusal that a device or a leader of 0.2.0 has committed counts as a drop for a later retry.
