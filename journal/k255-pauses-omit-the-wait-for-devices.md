# K255: beside devices on slow links, shortened pauses made fast HTTP writers wait over 30 s

Status: fixed

**Found** by an independent tester of the fix of [K223](k223-short-pauses-delay-fast-writers.md). Four TypeScript devices wrote in store scope over proxies with round trips of 20 to 600 ms. Sixteen writers with `wait_for_turn` and a round trip of 40 ms waited up to 16 s. When five writers with turns of 3.6 s joined, the sixteen waited over 30 s (E19).

| Version | Longest wait of a fast writer, in each run on real processes |
|---|---|
| Before the fix of K22 | 20.9 s, 21.7 s, 22.0 s |
| With the fix of K223 | 36.3 s, 37.1 s, 39.4 s |
| Now | 24.2 s, 25.0 s, 25.6 s |

**Cause.** The room for a fast writer was its last turn plus 50 ms, about 0.13 s. But each turn first waits for the devices ahead of it in the queue, so it took about 0.9 s.

**Fix.** The store averages that wait, and adds it to each turn when it predicts a fast writer's commit. That can only lengthen a pause, up to its unshortened duration.

**Test.** `TestFastWritersCommitWithin30SecondsBesideDevicesOnSlowLinks` failed before the fix.

**Cost.** In that load, the five slow writers need over 83 s for a first commit instead of 62 s, as before the fix of [K22](k022-http-writers-on-a-delayed-node.md). Without the fast writers they need 35 to 36 s, with and without this fix.
