# K229: a former owner tab stays `connecting` beside a tab of 0.2.0

Status: open

**Found** by an independent tester of the clients, with random faults on tabs of both releases. It is the rest of [K77](k077-resumed-tab-stays-connecting.md), on a store without traffic.

**Cause.** After the loss of the ownership, the tab asks for its successor's state with `ping`. An owner of 0.2.0 answers that with `pong`, which has no state.

**Test.** [`repro/sdk/resumed-tab-beside-old-owner`](../repro/sdk/resumed-tab-beside-old-owner/README.md).
