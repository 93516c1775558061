# K439: without `SharedWorker`, two waiting LiveStore tabs block each other

Status: fixed

**Found** by an independent tester of the clients, in desktop Chromium with `SharedWorker` deleted.

**Symptom.** One tab has the store open, and two others wait for its files. 20 s after the first has closed, neither has a store or an error. That showed in 3 of 4 rounds, and in none of 6 with one waiting tab.

**Cause.** LiveStore's single-tab adapter takes no leader's lock, so both workers use the retry of [K280](k280-livestore-next-leader-cannot-open-files.md). By reading, each gets some of the files and waits for the others.

**Fix.** Without `SharedWorker`, a tab holds a Web Lock while its adapter starts, so only one worker waits for the files. The script then held in 6 of 6 rounds.

**Test.** "without SharedWorker, the tabs that wait for the files open in turn" in `sdk/livestore/test/tabs.test.ts`.
