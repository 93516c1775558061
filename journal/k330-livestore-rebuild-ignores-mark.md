# K330: a marked event that an older LiveStore app stored as unknown stops its next version

Status: fixed

Found by an independent tester of the LiveStore fixes. A writer pushes an event with invalid args, and an operator marks it. An app that lacks its type syncs. The app's next version knows the type and has other tables. In the control, both versions know the type.

Instead of a store that opens, 2 of 2 runs had a schema error from `createStorePromise`. The control held in 2 of 2.

## Cause
[K310](k310-livestore-ignores-marks.md)'s fix renames a marked event only during the pull, and only if the schema of that time rejects it. LiveStore's rebuild decodes the stored event before the provider has access to the leader. Renaming marked events of unknown types would not cover a mark that follows the pull.

## Fix
The provider stores a marked event of an unknown type as `lineal/deferred/TYPE`, which LiveStore's rebuild skips. It reads the marks at each connection while it has such events. A version that knows the type tries the event in a rebuild of the provider: a valid one gets its type back, and a rejected one is reported and skipped.

The first attempt deferred every unknown event, which also covers a mark that the device has not read. It was withdrawn: LiveStore's rebuild then fails on a later event that needs a deferred one's rows, which a rolling upgrade makes more likely than a malformed event. A device that upgrades without having read the mark fails as with any backend, and the manual lists that.

## Rejected fixes
These follow from the source of LiveStore 0.4.0. None was implemented.

- Renaming every marked event of an unknown type during the pull makes devices diverge. A device that knows the type applies a marked event whose args are valid, and an upgraded one would skip it permanently.
- The provider's constructor runs before the rebuild, but gets only `storeId`, `clientId`, the payload and a key-value store for the backend ID. It has neither the schema nor the event log.
- The recovery of [K326](k326-livestore-kill-during-rebuild.md) never runs. When `recreateDb` fails, it destroys the state database, and no leader context is created.
- A wrapper of `EncodedWithMeta.make` can rename each event of the rebuild, but is synchronous and gets no schema. It can neither request the marks nor tell a failing event from a valid one.
- A failed start could record the event for the next one. The only storage for that is the backend ID, whose change makes another backend reset the device, and each such event would still fail one start.

## Test
The tests that start with "a later version" in `sdk/livestore/test/conflicts.test.ts`.
