# K393: a tab without a server keeps the other tabs offline

Status: fixed

**Found** from a tester's lead, in 2 of 2 runs in Chromium.

**Symptom.** The first tab opened a store without `server`, as an app may before a login. A second tab with `server` stayed `offline`, also after `goOnline` and after the first had closed.

**Cause.** One field held both the setting of `goOffline` and the lack of a server, and the other tabs copied it. An owner that could not connect also kept the ownership.

**Fix.** Only the setting is shared. A ping says whether its sender can connect, and an owner without a server then yields.

**Test.** "an owner without a server yields to a tab that has one" in `tab-faults.test.ts` failed without the fix. The script (`repro/sdk/serverless-owner-blocks-sync` in commit a0d86d5) and its control hold.

**Cost.** The handover takes up to 2 s for each earlier tab without a server. Such a tab of 0.2.0 does not yield.
