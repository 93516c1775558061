# K310: a LiveStore device does not pass a marked event

Status: partly fixed

Found by an independent tester of the clients. Another program pushes three notes, and the args of the second do not match the app's schema. An operator marks it. A new LiveStore device then opens the store. The control omits the malformed note.

The store shuts down, in 2 of 2 runs. The control held in 2 of 2.

## Cause
The provider never reads the marks. The page fails, and since c00e0ef a failed page shuts the store down, so the app cannot query or commit either. Only a release of the app that accepts the event ends that.

## Fix
The provider decodes the args of each pulled event, and reads the marks if that fails. It stores a marked one under the type `lineal/marked/TYPE`, which LiveStore skips as unknown. Skipping it only in memory would fail LiveStore's rebuild of the state, which runs before the provider has access to the leader.

A mark still does not cover a materializer that fails on valid args.

## Test
"a store passes a malformed event once it is marked" in `sdk/livestore/test/store.test.ts`.

## Cost
The leader decodes each pulled event once more.
