# K503: a Go topic device's stream repeats all events after a crash

Status: fixed

**Found** by an independent tester of devices.

**Symptom.** A saved cursor is ahead of the restarted device, and gets `reset`.

**Script.** `devices/go-topic-stream-resets-after-crash`

**Cause.** Go lacked TypeScript's check for a device that is still behind.

**Fix.** The stream waits until the device has reached the cursor or the head.

**Cost.** None.

**Test.** `TestTopicStreamWaitsForADeviceThatIsBehindItsCursor`.
