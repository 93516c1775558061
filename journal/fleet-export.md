# The fleet-wide export

## Problem
The feed of changed stores carries no events, so an exporter made about one request for each event: 0.8 cores for 800 events/s. The target is 50,000 events/s for each core of the consumer, at most 2 s behind.

## Options

| Option | Result |
|---|---|
| A change stream from each partition's Raft log | One small cursor for each partition. But the log is truncated within seconds, so a stopped consumer would need a second retained copy of all events, or a fallback to the stores' positions anyway (by reading). |
| Events inside the feed's pages | The node would have to know each consumer's position in each store. |
| The feed, and one request for the events of many stores | Chosen. Nodes keep no state. The consumer keeps a cursor for each store, which makes it exact after any failure and with any number of workers. |

Workers divide the stores by a CRC of the ID, not by partition. That allows more workers than partitions, and a consumer can compute it for its saved cursors. The cost is that each worker polls every node.

A read that includes all acknowledged events needs a read barrier for each partition, and a request touches all partitions. At first, a replica that had the events up to the feed's `head_seq` answered without one, since confirmed events never change. But they can be deleted ([K454](k454-batch-read-serves-deleted-store.md)), so only the check of a cursor now skips it. Errors always follow a barrier, so a lagging replica cannot report a mismatch.

The response is JSON, so that any language can use it. Between nodes it travels as bytes, because `encoding/json` would reformat the payloads.

## Measurements
`bench/export`, with pushes of 1 to 4 events of 300 bytes, three nodes, and one core for the reader, on a busy machine. The reader's time includes its check of each event, about 13%.

| Version | Stores | Events/s | Events per CPU second | Lag p50; p99 |
|---|---|---|---|---|
| First, nodes saturated by the pushes | 200,000 | 18,000 | 42,700 | 0.87; 3.6 s |
| First | 50,000 | 16,600 | 49,500 | 0.57; 0.91 s |
| Without the two scans that `encoding/json` makes before it calls a decoder | 50,000 | 16,000 | 69,300 | 0.57; 0.89 s |

Single HTTP pushes to cold stores limited the rate, not the export.

With a barrier in every read, on a quiet machine with 20 cores for the nodes, 200,000 stores and 25,000 events/s, three runs had 75,200, 80,300 and 85,800 events per CPU second, at a lag p99 of 455, 441 and 414 ms.
