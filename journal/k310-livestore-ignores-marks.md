# K310: a LiveStore device does not pass a marked event

Status: fixed

Found by an independent tester of the clients. Another program pushes three notes, and the args of the second do not match the app's schema. An operator marks it. A new LiveStore device then opens the store. The control omits the malformed note.

The store shuts down, in 2 of 2 runs. The control held in 2 of 2.

## Cause
The provider never reads the marks. The page fails, and since c00e0ef a failed page shuts the store down, so the app cannot query or commit either. Only a release of the app that accepts the event ends that.

## Fix
The provider reads the marks when a catch-up starts, or when the args of a pulled event do not decode. It ends a page before each marked event, and tries that event on the confirmed state in a transaction that it rolls back. If the schema, the materializer or a statement fails, it stores the event under the type `lineal/marked/TYPE`, which LiveStore skips as unknown. A storage error, such as a full disk, still shuts the store down.

Skipping the event only in memory would fail LiveStore's rebuild of the state, which runs before the provider has access to the leader. The first fix only decoded the args, and so missed a materializer that fails on valid ones.

[K383](k383-livestore-mark-misses-failure.md) has two failures that the trial missed.

## Test
The three tests with "marked" in their names in `sdk/livestore/test/store.test.ts`.

## Cost
The leader decodes each pulled event once more. A catch-up takes one more request, and each marked event one more rebase.
