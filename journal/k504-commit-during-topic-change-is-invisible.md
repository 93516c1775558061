# K504: a commit during a change of topics is missing from the view

Status: fixed

**Found** by an independent tester, from a lead in the code.

**Symptom.** An offline device commits with a key while a request that removes it takes effect. The commit succeeds, and is invisible until the device is online. The script showed it only in Go; a test with a gated storage showed it in TypeScript too, with one call of `setTopics`.

**Script.** `leads/commit-during-topic-change-is-invisible`

**Cause.** A commit is checked when it is accepted, but adds its keys to the target only once it is stored. A switch could come between.

**Fix.** A switch waits for the commits that are being stored.

**Cost.** One write of delay for such a switch.

**Test.** `TestSwitchKeepsTheKeyOfAnUnsavedCommit`, and "a switch keeps the key of a commit that is being stored".
