# A stored client ID never changes

**Problem.** `clientId` could replace a storage's random ID, so that an app could correct an ID that its tokens did not permit. The SDK had to guess whether an ID of 0.1.0 was random (K114), fence other tabs (K372), and find the events that a copy had pushed under another ID (K51, K76, K131, K137, K147, K207).

| Option | Result |
|---|---|
| An explicit `replaceClientId()` for a storage without pending events | Such a storage can be deleted and read again, so the call gains little. Its own log would still span two IDs. |
| **Refuse another ID** | Chosen. The error names both IDs. |

**What stored data still needs.** 0.3.0 may have replaced the ID of a storage or of its copy, with events pending. A first plan marked those events in a migration. Instead, new event IDs have a prefix of 11 characters, and only those with 12 are identified by the ID alone, name their random client ID in a push, and wait for the head. The node's aliases give such copies one outcome. They also make the linearizable read of the head before a former ID's push unnecessary, which served nodes of 0.2.0. The nodes keep `GET authors` for devices of 0.3.0.

**Deleted.** The replacement, the inference, that read, and both SDKs' requests for `authors`, which a device with a random ID made at every start with pending events.

**Cost.** An app that has committed under a random ID which its tokens forbid must issue a token for that ID, or commit `getPendingEvents()` in a new storage. A device with a random ID that upgrades with pending events reads the log to its head once, without a snapshot, before it pushes them.

**Tests.** `client/identity_test.go` and `sdk/client/test/identity.test.ts`, on files that 0.3.0 wrote.
