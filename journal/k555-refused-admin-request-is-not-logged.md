# K555: refused admin requests leave no record

Status: fixed

**Found** by an independent tester of the HTTP API. A request from a foreign origin left no record, and that of an expired token had no subject. Script: `serving/refused-admin-request-is-not-logged`.

**Cause.** The log wrapped only the routes, inside the guards of the origin and the start, and took the subject from an accepted grant.

**Fix.** It wraps the root handler. Without a grant, it logs the subject of a token whose signature is valid.

**Test.** `TestEachAdminRequestIsLoggedWithItsSubject`.
