# K628: one valid event blocks another tenant for 8 to 16 s

Status: open

**Found** in 0.4.0 by an independent tester of the HTTP API. No fix has been tried.

**Script.** [`serving/schema-check-stalls-other-stores`](../repro/serving/schema-check-stalls-other-stores/README.md) shows it, and its page has the steps and the cause.
