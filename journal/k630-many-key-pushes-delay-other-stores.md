# K630: pushes with many conflict keys delay and fail other stores' pushes

Status: open

**Found** in 0.4.0 by an independent tester of limits. No fix has been tried.

**Script.** [`limits/many-key-pushes-delay-other-stores`](../repro/limits/many-key-pushes-delay-other-stores/README.md) shows it, and its page has the steps and the cause.
