# K16: `reportsBackendIdMismatch` erased pending events

Status: fixed

Found by the developers, who documented it. With that option, a wrong URL made LiveStore delete the local log with its unsent events.

## Cause
The provider reported every `history_mismatch` as `BackendIdMismatchError`, and LiveStore's default for it is a reset.

## Fix
While the local log has an unconfirmed event, the provider reports `UnknownError`, as it does without the option. Removing the option was rejected: an app with disposable data uses it to recover by itself.

## Test
Without the fix, "reportsBackendIdMismatch does not let LiveStore erase pending events" in `sdk/livestore/test/store.test.ts` failed. It runs real stores against two clusters.

## Cost
A device with pending events is not reset. Its app gets `history_mismatch` through `onError`.
