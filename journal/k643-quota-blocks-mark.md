# K643: at a quota, the event that stops all devices cannot be marked

Status: open

**Found** in 0.4.0 by an independent tester of the HTTP API. No fix has been tried.

**Script.** [`serving/quota-blocks-mark`](../repro/serving/quota-blocks-mark/README.md) shows it, and its page has the steps and the cause.
