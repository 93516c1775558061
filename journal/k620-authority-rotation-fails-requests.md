# K620: replacing the peer authority fails pushes

Status: fixed

**Found** by an independent tester of the archive's uploads and of credentials.

**Symptom.** Under 24 HTTP writers, follow the manual: add the new authority, replace the certificate, and remove the old authority, 5 s apart. Expected: no failed request. Actual: 10 to 13 pushes get 503 at the third step, in 3 of 3 runs. 0.4.0 fails none, in 2 of 2.

**Cause** (commit 97bde3cf). A replaced certificate does not renew the open connections, so all of them still have the old one. Since 91069adc, the removal of its authority closes them all at once, with their requests (`internal/server/peer/trust.go:18`).

**Script.** `services/authority-rotation-fails-requests`

**Fix.** The end that has lost its trust asks for a renewal. The sender writes what it has, half-closes, waits for the receiver's close and reconnects, so nothing in flight is lost. A connection that has not ended after 1 s is closed.

**Test.** `TestChangeOfTheAuthorityLosesNoMessage`.
