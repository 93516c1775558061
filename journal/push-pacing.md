# Pacing pushes at the bucket's rate

**Problem.** The archive may lack 30 s, so pushes must not outrun a slow bucket. An outage must delay no commit, and a node cannot tell its start from a slow request. [K581](k581-overload-outruns-archive.md)'s budget was renewed by each finished upload and expired after 4 s. So an outage stopped a limited store for up to 4 s, and a slow bucket limited nothing ([K619](k619-pushes-outrun-slow-bucket.md)).

| Option | Result |
|---|---|
| Renew the budget with the bytes that a request has sent | Not built. Buffers of sockets and proxies hide megabytes, and an outage would still stop the store until a timeout. |
| Write several packs of a partition at once | Not built. It helps against latency only, and takes 8 MiB for each. |
| A budget for each partition alone | Not built. Partitions that upload one after another each measure the whole link. |
| **A token bucket that refills with the time, at the measured rate** | Chosen, for each partition and for the node. |

A push's wait then depends only on what the bucket has done before. An outage makes no push slower than it was, and ends the limit at the first failure, or once no request has ended for 2 s plus twice the expected time.

The rate is the uploaded bytes divided by the time in which any write was in transfer, without the latency that the manifest's requests show. That is never below the throughput, so a steady load that the uploads carry is not limited. The backlog may take 7.5 s for a partition and 10 s for the node, and a larger one gets half of the rate. Half of that is reserved for equal shares, so a store that pushes little does not wait. A push takes no lock while the budget lasts. [A later entry](upload-order-and-push-shares.md) adds the order of uploads and of waiting pushes; the figures below precede it.

## Results

One node with 16 partitions and an S3 mock of 2 MB/s, one run each on a busy machine. Sixteen HTTP writers offered 10 MB/s in events of 100 KB for 70 s, and then the mock stopped answering.

| Load | Version | Loss after 70 s | Admitted | In the outage's first 5 s | Longest pause in the outage |
|---|---|---|---|---|---|
| 1 store | Before | 51 s, growing | 9.3 MB/s | 6.2 MB/s | 2.3 s |
| | After | 8 s | 2.2 MB/s | 4.5 MB/s | 0.5 s |
| 64 stores | Before | 63 s, growing | 10 MB/s | 10.6 MB/s | 0.2 s |
| | After | 14 s | 2.3 MB/s | 1.7 MB/s | 0.1 s |

Of about 1,550 pushes, 4 and 23 got 503 after 5 s. A store with small pushes beside them waited at most 0.1 s. An import of 200 MB took 4 s before, and was archived 112 s later. It now takes 97 s, and is archived 13 s later. A later run of each load lost 5 s and 11 s, and 4 and 49 pushes got 503. With an unlimited mock, the import took 3 s (0.4.0: 2 to 3 s), and 15 MB/s of pushes kept their rate through an outage.

## Wrong guesses

A simulation of a shared link in virtual time, with up to 16 partitions, showed these:

- An upload that takes stores in order starves the last ones: 35 s with 16 stores in a partition. Each store now contributes the same share of its backlog, which gave 20 s.
- Pushes that passed while a request was overdue left a debt, which then stopped the stores for two minutes. They are no longer charged.
- Packs of 8 MiB on a slow link end too rarely to tell progress from an outage. A pack now ends after about 1.5 s, or eight times the latency.
- The first of 16 concurrent writes showed a sixteenth of the link, and limited pushes after an outage. The estimate now considers the average concurrency.
- Repacks took half of the link. They now wait while pushes do, until a partition has 64 runs.
- With 256 partitions and every fifth request 300 ms late, tiny uploads lowered the estimate, and 3% of a burst were refused. Writes with less than 256 KiB in transit no longer count. An early upload at half of the node's budget gained nothing more, and was removed.
- Spacing the first small uploads of the partitions by 250 ms helped one layout and harmed two. It was removed.

The real processes showed one more. An idle partition's upload recomputed the rate from the backlog that the outage had grown, which halved it to 1.1 MB/s. Only a stored pack may lower it now.

## What remains

Until a request has ended, a slow bucket looks like one that is down, so no design that lets an outage delay nothing can limit the pushes of that time. The first upload therefore starts after 1 MiB. In the simulation, with 4 MiB/s, a sudden load of 6 times the bandwidth lost at most 26 s. One of 20 times lost 21 s in one partition, and up to about 90 s in 16, for two minutes. When the bandwidth of a saturated link fell to a quarter, the loss rose to 55 to 85 s for as long.

The opposite error remains too. If every fifth request of a fast bucket was 3 s late, up to 17% of the pushes in bursts of 10 to 80 MiB were refused at first. Without bursts it was at most 0.2%.
