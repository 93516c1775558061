# One memory account

## Problem

Each component had its own first-come share of `--memory-budget`, and the shares added up to 117%. One store's waiting pushes or stalled readers took the HTTP buffers of all. Readers allocated a block or a text first and reserved it afterwards, so thousands of them exceeded the budget together. They did not count as connections.

## Options

Only the last was built. The others were rejected by arithmetic.

| Option | Verdict |
|---|---|
| Smaller fixed shares | Storage and replication need 13/32. Ten further uses would each get too little, although they are never all full. |
| A fixed cap for each store | With a quarter each, four stores still take everything. |
| Budget divided by the active stores | A lone store holds everything when the second arrives. |
| Stalled readers hold no buffer, and encode again | Replicas may compress a block differently, so a response cannot continue inside one. |
| Dynamic thresholds: a use holds a ratio of the free bytes, and a store what the use has left | Needs no count of stores, and keeps room for a newcomer. The block cache borrows the free part. |

Three rules complete it. A reader reserves before it decompresses, and drops its block while it waits. Equal blocks, texts and frames count once. A stalled response is cut after 3 s if others wait for its memory.

## Measurements

One node with `GOMAXPROCS=4` on a busy 32-core machine, with a throw-away load generator, commit 4a471a4 and the account alternately. Figures are the peak RSS (`VmHWM`) in MiB after 15 s of load, one for each run. Meanwhile a probe read 4 MB from another store. Runs marked * precede the last three corrections below.

| Input, 2 GiB budget | Before | After | The probe before | After |
|---|---|---|---|---|
| 15,000 stalled `blocks` readers at different positions | 2,562, 2,684, 2,974 | 1,054*, 937, 983; 4,790 refused | Up to 544 ms | Up to 48 ms |
| 1 MiB events to 6,000 stalled streams | 4,025, 5,910, 5,322 | 589*, 601, 593 | 15 of 24 reads short or refused | None of 88 |
| The same, to streams that read | 6,613 | 801* | Up to 2.8 s | Up to 0.35 s |
| 400 stalled streams of 1 MiB events | 1,184 | 438* | Complete | Complete |
| 40 pushes of 1 MiB that wait for turns | 288 | 345* | 1 of 15 large pushes refused | None |
| 8,000 stalled pages | 1,147 | 1,270* | 6 of 30 short or refused | None of 26, but up to 2.2 s |
| 6,000 stalled filtered streams of 200 stores with 3 MiB blocks | 1,809 | 1,763* | Up to 12.7 s | Up to 12.7 s |

With a budget of 256 MiB, the reading streams peaked at 232* and the pages at 241*. The last input peaked at 300* and then 286, so **a small budget can still be exceeded**. The cause was not traced. One candidate is that a read of the log reserves 768 KiB before it knows the block's size. The slow probe of that input was not traced either.

## Wrong guesses

- The only reservation of a use could at first grow without limit, to let the largest push pass. The pool of compression streams was one reservation, and so unbounded. Now only the first grant of an idle use is exempt.
- With a ratio of 4, one store could take two thirds of the memory for connections, and then close that use to everyone by filling other uses. A store now also holds no more than is free.
- An HTTP request was charged 64 KiB. Its stacks measured 19 KiB, so it is 48 KiB now.
- An eighth of 256 MiB seemed too little beside the Go heap. A quarter removed only 14 of the 44 MiB of excess.

## Cost

The default budget admits 49,152 devices instead of 65,536. A feed's unflushed updates are still bounded by count, not by bytes, and the small caches of decompressed blocks and stream texts by constants.

## Small imports

An import reserved twice the largest block, 4 MiB, before it read any. With a budget of 512 MiB, loading 200,000 stores of 20 events failed: one import was refused 75 times in two minutes. It now reserves by the size that precedes each block, and that load took 88 s and at most 451 MiB. With the default budget, 50,000 stores took 18 and 16 s, against 21 and 22 s before, and 24 and 25 s for commit 4a471a4 (alternating; the newer build also had other changes).
