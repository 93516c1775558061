# K578: a device keeps its selection after an import with other topics

Status: fixed

**Found** in the design of topics, which documented it as a limit.

**Symptom.** The same events are imported into a new cluster with other topics. A device's cursor stays valid, so it silently lacks events that it should have.

**Script.** None. `serving/import-skips-events-with-other-topics` shows the import's side, [K500](k500-import-skips-other-topics.md).

**Cause.** A masked cursor is derived from the prefix hash, which omits topics.

| Option | Result |
|---|---|
| Topics in the prefix hash, or a second hash in the mask | Saved cursors become invalid, and a device can no longer mask its own. |
| The generation in the mask | Every restore and migration would stop all devices with topics. |
| The device downloads its events again in each new generation | After a takeover, all would do that before they push. |
| The node checks in the handshake | A scan of 5 million events takes seconds, and longer ones would never fit its timeout. |
| **The node checks beside the delivery** | Chosen. |

Only the last was built.

**Fix.** `Hello` has the hash of the held events, and a receipt for the generation in which that was last checked. In another generation, the node computes the hash from the log (until [K615](k615-restore-hides-changed-topics.md), not within the store's cut). A difference gives `history_mismatch`, and a recovery reads the new selection.

**Cost.** One scan like that of a first sync for each such device, without the download. The device keeps its earlier selection until that ends. A storage of 0.4.0 is trusted at its first connection, and an SDK of 0.4.0 is never checked. HTTP readers remain: [K579](k579-reader-keeps-selection-after-import.md).

**Test.** `TestDeviceNoticesAnImportWithOtherTopics`, and "a device notices that the same events were imported with other topics".
