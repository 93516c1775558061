# K498: Go refuses a widened replacement that TypeScript confirms

Status: fixed

**Found** by an independent tester, from a lead in the code.

**Symptom.** A rebase function copies an event with topics and removes its conflict keys. Go refuses it for good.

**Script.** `leads/go-refuses-replacement-with-wider-scope`

**Cause.** Only TypeScript removed the copied topics. The shared scenario hid that, because its Go app removed them itself.

**Fix.** Both SDKs remove topics that equal the original's. TypeScript had compared the arrays by identity.

**Cost.** None.

**Test.** The scenario `topics_whole_store.txt`, whose Go app now copies the event too.
