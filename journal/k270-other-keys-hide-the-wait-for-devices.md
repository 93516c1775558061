# K270: turns on another key cancelled the fix of K255

Status: fixed

**Found** by an independent tester of the fix of [K255](k255-pauses-omit-the-wait-for-devices.md). Its load ran on one conflict key, and three more fast `wait_for_turn` writers used another. The table has each run on real processes, for the sixteen fast writers of the first key.

| Version | Longest wait in 100 s | Longest wait in 200 s | Commits in 200 s |
|---|---|---|---|
| Before the fix of K22 | 23, 24, 25 s | 34, 39 s | 136, 151 |
| With the fix of K255 | 37, 39, 39 s | 38, 39 s | 107, 108 |
| The same without the other key | 27, 32 s | | |
| Now | 28, 29, 32, 33 s | 34, 38 s | 135, 136 |

**Cause.** The wait for devices was averaged over the store. The other key's turns waited for no device and were over ten times as frequent, so the average stayed near 0.

**Failed attempt.** Each client's latest wait instead of an average gave 26 and 33 s. It was dropped as too noisy, but the average turned out to have the same spread.

**Fix.** A turn updates its client's average and passes it to the clients that wait for it, so independent scopes do not mix.

**Test.** The case "turns on another key" of `TestFastWritersCommitWithin30SecondsBesideDevicesOnSlowLinks` failed before the fix. An independent tester repeated the load for 100 s: the longest waits were 28, 29, 33 and 34 s, and 20 to 21 s in four runs of 5cb4fc9.

**Cost.** The five slow writers need 86 to 95 s for a first commit instead of 63 to 71 s, and 106 to 111 s before the fix of K22. Each grant scans the waiting turns once more.

**Unchanged.** In 200 s of this load, fast writers wait 32 to 39 s in all three versions, also in store scope. That is the remainder of [K22](k022-http-writers-on-a-delayed-node.md): five turns of 3.6 s and sixteen of about 0.9 s take 32 s, so no order serves every writer within 30 s. A shorter wait of the fast writers lengthens that of the slow ones.
