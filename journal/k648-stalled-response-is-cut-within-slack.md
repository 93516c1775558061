# K648: a response is cut within its 30 s of slack

Status: open

**Found** in 0.4.0 by an independent tester of the HTTP API. No fix has been tried.

**Script.** [`serving/stalled-response-is-cut-within-slack`](../repro/serving/stalled-response-is-cut-within-slack/README.md) shows it, and its page has the steps and the cause.
