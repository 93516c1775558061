# K314: a stopped device loses its connection while no replica answers

Status: fixed

A developer reproduced it from a reading of the fix of [K257](k257-stopped-devices-leave-status.md). While a store's only replica was paused for 3.5 s, a device that a malformed event had stopped opened two new connections. A running device opened none (R3).

## Cause
`sendMarks` closed the connection when a poll of the marks failed, which it does after 1 s without an answer.

## Fix
A failed poll is repeated, like one that lacks the mark.

## Test
`TestStoppedDeviceStaysConnectedWhileNoReplicaAnswers` failed without the fix. The script (`repro/serving/stopped-device-loses-connection` in commit 17e4e08) holds, with and without its control.

## Cost
None.
