# K310: a LiveStore device does not pass a marked event

Status: open

Found by an independent tester of the clients. Another program pushes three notes, and the args of the second do not match the app's schema. An operator marks it. A new LiveStore device then opens the store. The control omits the malformed note.

The store shuts down, in 2 of 2 runs. The control held in 2 of 2.

## Cause
The provider never reads the marks. The page fails, and since c00e0ef a failed page shuts the store down, so the app cannot query or commit either. Only a release of the app that accepts the event ends that.

## Test
[`livestore-ignores-marks`](../repro/sdk/livestore-ignores-marks/README.md) is expected to fail.
