# K329: a restored LiveStore device pushes a rebased event again

Status: open

Found by an independent tester of the LiveStore fixes. An app commits an event offline, and its files are copied. Another writer pushes an event, and the app rebases and pushes its own. The copy is then restored and opened. The control has no other writer.

Instead of 1 copy of the event in the log, 2 of 2 runs had 2 copies. The control held in 2 of 2.

## Cause
The event ID is the proposed number, which each rebase changes. The provider compares a pulled event only with the pending one of the same number. The restored log therefore takes its event for a remote one, although both have the same nonce, and pushes it again. A fix must remove a pending event during a rebase, which LiveStore's merge cannot do.

## Test
`repro/sdk/livestore-restored-device-repeats-event` is expected to fail.
