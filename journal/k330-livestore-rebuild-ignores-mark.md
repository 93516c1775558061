# K330: a marked event that an older LiveStore app stored as unknown stops its next version

Status: open

Found by an independent tester of the LiveStore fixes. A writer pushes an event with invalid args, and an operator marks it. An app that lacks its type syncs. The app's next version knows the type and has other tables. In the control, both versions know the type.

Instead of a store that opens, 2 of 2 runs had a schema error from `createStorePromise`. The control held in 2 of 2.

## Cause
[K310](k310-livestore-ignores-marks.md)'s fix renames a marked event only during the pull, and only if the schema of that time rejects it. LiveStore's rebuild decodes the stored event before the provider has access to the leader. Renaming marked events of unknown types would not cover a mark that follows the pull.

## Test
`repro/sdk/livestore-rebuild-ignores-mark` is expected to fail.
