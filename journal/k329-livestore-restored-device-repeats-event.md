# K329: a restored LiveStore device pushes a rebased event again

Status: fixed

Found by an independent tester of the LiveStore fixes. An app commits an event offline, and its files are copied. Another writer pushes an event, and the app rebases and pushes its own. The copy is then restored and opened. The control has no other writer.

Instead of 1 copy of the event in the log, 2 of 2 runs had 2 copies. The control held in 2 of 2.

## Cause
The event ID is the proposed number, which each rebase changes. The provider compares a pulled event only with the pending one of the same number. The restored log therefore takes its event for a remote one, although both have the same nonce, and pushes it again.

## Fix
The leader ends a page before the event that has the nonce of its first pending event. LiveStore's rebase onto that prefix gives the pending event the number that it has in the log, and the remainder of the page confirms it as usual. Every copy of a local log pushes in the same order, so only the first pending event needs the search.

The first guess was that a fix must remove a pending event during a rebase, which LiveStore's merge cannot do.

A pending event that 0.2.0 stored has no nonce. Since 0.4.0 it gets one from its number, which a copy derives alike unless an earlier release rebased the original. A search by content would lose equal commits, as in [K290](k290-livestore-equal-commit-is-lost.md).

## Test
"a restored local log confirms its rebased events" in `sdk/livestore/test/store.test.ts`.

## Cost
A restored device rebases once for each run of other events between its pushed ones.
