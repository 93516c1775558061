# K114: a migrated storage with a chosen ID of 12 characters is taken over by another client

Status: fixed

An independent tester of upgrades found it: the log got an event of `alice-tablet` under `bob`.

**Cause.** Release 0.1.0 did not record whether an ID was chosen. Every ID of 12 word characters passed for random, and the migration never recorded the origin.

**Fix.** The first open records it, in both SDKs. The ID is chosen if the app passes it, and random if the app passes none. If the app passes another, the stored ID counts as random only with letters of both cases. Of random IDs, 0.4% lack one case; an open without `ClientID` makes those replaceable.

**What remains.** A chosen ID such as `AliceTablet1` is still replaced if the first open with this release is another client's, or has no ID. The file has nothing that tells it from a random ID. Refusing all such files would break the documented replacement for every app that upgrades and sets an ID at once.

**Test.** `TestMigratedStorageKeepsAChosenClientID` and "a migrated storage of …" failed without the fix. The script and its control hold. `TestKnownBugMigratedStorageKeepsAMixedCaseClientID` shows the rest.

**Cost.** One write at the first open of such a storage.

**Fix in 0.4.0.** A stored client ID [never changes](fixed-client-id.md).
