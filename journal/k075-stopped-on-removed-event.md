# K75: a device stays stopped on a malformed event that a restore has removed

Status: fixed

An independent tester of recovery found it: 20 s after the restore, the device still reported a reducer error for a valid event.

**Cause.** After a reducer failure, a connection only waits for a mark. Nothing checked that the log still had the event.

**Fix.** The `Hello` of such a connection has the cursor after the failed event, which the node verifies as any other. On `history_mismatch` both SDKs forget the failure and the marks, and reconnect with their own cursor. Reading the event again at every connection was rejected: the state would leave `stopped` each time.

**Test.** `TestRestoreResumesADeviceThatIsStoppedOnARemovedEvent` and "a device that is stopped on a removed event resumes" failed without the fix. The original script and its control hold.

**Cost.** No message changes. A node of 0.2.0 lists such a device with a lag that is 1 too low.
