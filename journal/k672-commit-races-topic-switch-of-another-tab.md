# K672: a commit that races another tab's change of topics is invisible or refused

Status: open

**Found** by following a lead from the fix of [K504](k504-commit-during-topic-change-is-invisible.md), which covers only the owner's commits.

**Symptom.** A tab checks a commit against the request that it has read. Before it stores the commit, as during a long task, another tab stores a request without its keys, and the owner switches. The call succeeds. A commit with keys is missing from the view until the device has downloaded those again, and is then confirmed. A whole-store commit is `refused`, and stays among the unresolved events. Neither is lost, and each gets its outcome.

**Cause.** The check and the write are not one transaction. The call should fail with `not_subscribed`.

These options were compared by reading. None was built.

| Option | Why it was rejected |
|---|---|
| The write reads the request first | The transaction would then wait for its tab, so one that is stopped would block all commits ([K25](k025-stopped-tab-blocks-commits.md)). |
| A fence like the owner's: an `add` that fails after a new request | It is exact. But each commit then has several writes, with the same effect in Firefox, and the saver would have to fail single commits of a transaction. |
| The switch waits until every tab has read the request | A suspended tab would block it, and a timeout restores the race. |
| A whole-store commit returns the device to the whole store | It downloads the entire log for one event. |

**Tests.** The last two tests of `topics.test.ts` check the outcomes, and the expected failure after them shows the view.
