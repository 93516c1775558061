# One admission control

`internal/server/admission` replaced the catch-up lane, the connection gate, the window for large pushes, the admission of uploads and the truncation of chains.

Unless a table says otherwise, three nodes shared two cores, the generator had five others, and `workloads/overload.json` ran with TLS, tokens, key scope and 2% SDK devices. The machine had a load of 40 to 250 on its other cores, and each figure is one run. Later runs kept their data in memory, because the shared disk stalled. Capacity was about 8,000 events/s in key scope and 5,000 in store scope.

## Whose collapse

At 0f65a294 and 56,000 events/s, throughput did not collapse: 15,000 to 19,000 events/s, twice the capacity, because long queues make large batches. The generator used 3.5 of its 5 cores. So the 520 events/s of an earlier run were probably its generator's. But the other stores waited for 4 to 13 s, and that was the server's queue: a commit took 2 s on average, a leader had 23 MB of unapplied entries, and a disk task took 29 ms. Nothing bounded that work but memory.

The generator's lag reached 1.2 s, from collections of the 4 GB that the backlog takes. It now runs stores with large bursts in their own process, and the other stores' lag stays below 30 ms.

## The signal

| Option | Verdict |
|---|---|
| A rate that follows the scheduler's delays | Not built. In the 100 ms that a measurement takes, eight times the capacity is 0.8 s of work. It also sees neither disks nor a remote leader |
| A window that the store's updates release, as for large pushes | Updates omit lazy events and duplicates, and carry other nodes' pushes |
| **A window for each leader, released by receipts** | It clocks itself, and covers every queue up to the commit |

A receipt does not wait for the rebase queue, whose delay is that of devices. The first version came before a push's lookup, and so let retries pass unmetered.

## Steps

| Change | Offered | Bystanders' excess p50; p99 of each window, in ms | Events/s |
|---|---|---|---|
| Before | 56,000 | 1,750 to 2,900; 4,400 to 13,000 | 15,000 to 19,000 |
| Window and fair queue | 56,000 | 330 to 430; 2,800 to 4,300 | 22,000 |
| Virtual time advances by itself only after it stood still | 28,000 | 160 to 200; 520 to 640 | 22,000 |
| With epochs | 48,000 | 430 to 470; 1,200 | 24,000 |
| The target ignores epochs beyond 32 ms; a separate generator | 48,000 | 240 to 370; 730 to 1,000 | 25,000 |
| A late receipt counts less | 48,000 | 120 to 150; 390 to 430 | 28,000 |
| An explicit window that grows by 25%, or 10%, after a late receipt | 40,000 | 85; 320 to 410, or 73; 380 to 420 | 22,000, or 21,000 |
| A target of 15 ms plus an epoch instead of 30 | 40,000 | 60; 205 to 280 | 18,500 |
| **50 ms whatever the epoch, and usual rates** | 36,000 | 70; 280 to 300 | 22,000 |
| The same in store scope (before: 2,300 to 4,100; 10,000 to 15,000) | 36,000 | 107; 310 | 21,000 |

Wrong guesses:

- **Virtual time** advanced by 2 ms each second, against starvation. A fair share was 3 ms a second, so the heavy stores soon had as much credit as the light ones.
- **The target grew with the epoch,** which grows with the queues. Both settled at 64 to 128 ms.
- **"Admit what completed within the target delay"** is Little's law, but only for smooth receipts. They come in bursts, and a late burst admitted another of its size: the mean delay was 250 ms at a target of 62.
- **A target of 20 ms plus an epoch** cut capacity. `lan.json` at 40,000 events/s on three cores had short epochs, needs about 25 ms for its batches, and had a p99 of 644 ms against 96 without a window. With 50 ms and usual rates, it had 127 ms against 129 at 36,000.
- **Equal shares are not enough.** The largest bystanders pushed 77 events/s singly, which costs more than an equal share. In simulated time, a burst of 200 small stores gave one with 2,000 events/s a p99 of 6.2 s. A store now keeps twice its usual rate. That history is local to a node and a leader, so a store loses it when its leader fails.
- **The shortest receipt** is no measure of the delay without queues, since a push that enters the rebase queue gets its receipt at once. Only commits count.

## Result

`scripts/bench-overload.sh` on a quiet machine of 32 cores, with the data on its disk: three alternating runs of 0f65a294 and 76a41cde, which also has epochs and steering. The nodes shared two cores and the generator had six, of which it used at most 4.4. The factors refer to 8,000 events/s, or 5,000 in store scope. The newer version carried 12,000 with a p99 under 100 ms in two of the three runs, so its own factors are a third lower.

| Load | Bystanders' worst excess p99 of each run, in ms: before | After | Lowest events/s in a window: before, after |
|---|---|---|---|
| Twice the capacity | 3,312; 772; 548 | 314; 185; 306 | 12,300; 14,100 |
| Eight times | 15,168; 7,776; 6,368 | 227; 290; 258 | 9,000; 15,500 |
| Four times, store scope | 5,280; 1,224; 1,368 | 298; 362; 255 | 9,000; 14,900 |
| Four times, the window of a kill | 20,096; 17,536; 17,792 | 1,208; 924; 868 | 7,500; 15,300 |
| Its other windows | 19,840; 13,504; 13,120 | 201; 195; 195 | 10,100; 17,700 |

So the bystanders' p99 is at most 250 ms in 31 of the 45 windows of overload without a kill, and their median 40 to 90 ms. Where the backlog ended within the run, the next window had a p99 of 46 to 48 ms. The fullest node had 0.7 to 1.2 GB instead of 0.8 to 1.6.

With 512 MiB for each node, a burst of `small_stores.json` at 68,000 events/s took them to 463 to 476 MiB in four runs on busy cores, against 513 to 601 MiB before.

A depot whose nodes all got 60 ms of disk delay had a p99 of 147 to 157 ms, and 143 to 153 ms without a window.

## A longer delay is no overload

This rate and the pauses of the leaders' windows were [later replaced](slow-leaders.md).

The window first throttled a steady depot whenever its commits became slow: `degraded_node.json` had a worst window of 2.0 s with a slow disk, against 0.22 s before. `baseDelay` follows only after 2 to 3 s, and never follows a delay that varies. My run with 60 ms on all disks had hidden this, because the store's usual rate covers 125 ms.

A fault does not raise the rate of pushes, and an overload does. So a node now admits 1.5 times its usual rate, plus 5% of its cores, whatever the delay. It stops after 4 s of waiters, or a leader slower than that rate would delay its other stores by 1 s for ever.

| A shortened `degraded_node.json`, one simultaneous run each on busy cores | Before | After |
|---|---|---|
| Sum of all waits for admission | 505 s | 2 s |
| Worst excess p99: slow disk; limited bandwidth; limited processors | 620; 1,012; 2,672 ms | 258; 1,592; 1,064 ms |

On quiet cores, those windows had 215, 1,176 and 282 ms, without waits for admission.

The table under "Result" precedes this change. One later run at five times the capacity gave the bystanders 374, 318 and 137 ms. A leader that cannot carry the assured rate of its gateways delays its other stores by up to 1.5 s in the first seconds.

## What remains of the tail

In a trace, nearly every receipt later than 150 ms overlapped a garbage collection. One takes 100 to 170 ms of processor time and 200 to 350 ms on two saturated cores, about every 4 s on each node. The same collections give a steady 12,000 events/s a p99 of 150 to 170 ms. The live heap grows from 60 to 250 MB under overload, half of it the storage engine's buffers.

## Deferring instead of refusing

A refusal ends the chain, and a device of 0.3.0 then uploads up to 256 KiB again. So the node holds the pushes, within its share of memory, and splits them into batches. A replay must not wait behind them, or the rebase queue evicts the device. Forwarding them with the replay would let a contended store bypass admission. So the replay passes, its versions replace the held ones, and those become speculative. The simulator does this in a third of its seeds.

## HTTP

Three nodes on three busy cores, with their data in memory. A probe pushes single events to other stores.

| Load | Before: events/s; probe p50, p99 | After |
|---|---|---|
| 300 writers, 100 events each | 54,000; 539 ms, 1,024 ms | 60,000; 67 ms, 200 ms |
| 100 writers of 1 MB | 22; **6 ms, 124 ms** | 28 to 38; **55 to 122 ms, 1.2 to 1.7 s** |

The second row was a loss, until the window for [large events](#large-events). Each node has a window for each leader, so three times as many large pushes run at once, and the pauses aim at 50 ms instead of an idle disk. Its p99 is from the first two seconds; later receipts took at most 280 ms. Without the pauses, the p50 was 300 ms. At first it was 880 ms, because one large push put its tenant so far ahead that the tenant's small pushes could not pass.

On a shared disk with stalls, the first row gave 46,000 to 51,000 events/s against 87,000: the window takes a disk's variance for a queue.

## Large events

The windows aim at 50 ms, so they admit large events until every push takes that long. They also cannot admit less than one push each, and three nodes with three leaders have nine. The nodes share their links and logs among all leaders, so small pushes pass the queue and then wait there.

| Option | Verdict |
|---|---|
| A lower target | Not tried again: 20 ms cut the capacity of small events |
| Longer pauses in each leader's window | Not built. The number of large pushes in flight would still grow with the leaders |
| **One window of 512 KiB for the node, before the leader's** | The limits and pauses of 0.3.0, on the fair queue |

It applies only if a push's events average 32 KiB, since those cannot be split. A push of many small events stays under the target of 50 ms. Replays and pushes with a turn bypass it. A push leaves it after at most 250 ms, so that a slow leader does not block the others.

100 HTTP writers of 1 MB events, and a probe that pushes 50 small events a second to other stores. Three nodes on four quiet cores, with their data in memory; three alternating runs of 9 s:

| Version | Probe p50, ms | Probe p99, ms | Large events/s |
|---|---|---|---|
| 0.3.0 | 4; 4; 3 | 30; 29; 23 | 44; 42; 46 |
| Leaders' windows only | 444; 987; 38 | 2,029; 2,637; 207 | 65; 62; 70 |
| With the node's window | 4; 3; 4 | 42; 64; 38 | 50; 52; 49 |

The cost is a quarter of the large events' throughput. One run of a shortened `degraded_node.json` had a worst window of 217 ms with a slow disk (215 before), and no waits for admission.

## Pages near the head

In an audit on a busy machine, HTTP writers waited 4 to 12 s as `catch_up` for the page that must follow a turn, and the turn expired. Devices bypass that queue within 8,192 events of the head, at 1 MiB/s for each catch-up. Pages then got the same rule.

- An allowance for each request would bound nothing, so each store has one on each node.
- The whole log of a small store is near its head, so the node has a second one for all stores.
- A read is charged 32 KiB while it runs. Otherwise any number of concurrent reads would pass the same check.
- Only a read that finds the queue full uses the allowances.

Those allowances were later replaced by the class `recent_page`, since the fair queue already gives a class and each of its stores a share. A page now waits for the budget's next credit, but not behind other reads.

With the allowances, other readers of the same store could still exhaust them. Streams and block downloads use neither.

`go run ./audit -seed 302 -secure -faults overload` then ran twice at the lowest priority, at a load of 120 to 200. The first run still failed its probe of 30 s, and its TypeScript devices lacked their SQLite binding. That writer's pages took at most 0.6 s each, but it waited 23 s for its turn, and then read small pages for 2.7 s. The second run had no violation, with a longest probe of 25 s. The wait for the turn was not traced.

## The final code

Quiet machine, TLS and tokens, five clusters side by side, each with two cores for its nodes and four for its generator, on one disk.

Capacity is 8,000 events/s: windows had a p99 of 43 to 103 ms after the first, against 110 to 262 at 10,000. A store's events come singly then, and the cores are 70% busy. The excess comes in batches, so the saturated cluster commits 20,000 to 30,000 events/s. Generators used at most 2.8 of their cores, and the bystanders' lagged by at most 60 ms, except once by 123 ms and by 330 ms at a kill.

| 40,000 events/s offered; two runs | Bystanders' p50, ms | Worst window's p99, ms | Events/s |
|---|---|---|---|
| A growth of 1 and a reduction of 0.5 | 78 to 88 | 282, 346 | 20,000 to 25,000 |
| And epochs of at most 32 ms | 77 to 86 | 306, 350 | The same |
| And a target of 35 ms | 60 to 71 | 270, 278 | The same |
| **A growth of 0.3 and a reduction of 0.8,** with those epochs and 50 ms | 61 to 85 | 290, 215 | The same |

The target of 35 ms closes the window when an epoch and a sync exceed it, so the gains were chosen. In a third run, the first on a fresh virtual machine whose host was short, every variant had windows of 1.3 to 2.4 s, also one with a fixed target.

The result **misses 250 ms**; [a later entry](window-target.md) has the current figures. The other stores' own load takes about half of the two cores, and admission gives the rest to the backlog, so nothing is idle when a node collects garbage for 90 to 240 ms or touches new memory (7% of a profile). A steady 10,000 events/s has much the same tail without any backlog. Leaving that time idle would cost about half of the throughput. On a host that took 1 to 2% of the time, the worst windows were 197 to 1,640 ms in key scope and 434 to 2,096 in store scope. Those above 1 s were not traced.

That was before a risen load was kept from [raising its target](slow-leaders.md). Alternating on a quiet host, that change took store scope from 286, 532 and 330 ms to 239, 278 and 350, and left key scope within the noise.

Small pushes beside large ones keep a longer tail than with 0.3.0. A tenth more large events pass, probably because their pauses follow from the receipt instead of the result. Pauses of six times instead of five did not shorten the tail: 22 to 122 ms against 27 to 86, beside other clusters. The first three runs on that fresh machine had 2 s, for an unknown reason.

A burst took nodes with 512 MiB to 472 to 511 MiB. With 80 MiB outside the Go heap instead of 64, they reached 457 to 463.

## Size

**The code is not smaller than that of 0.3.0.** The count is of whole files without tests: `core/pacing`, `server/scheduler`, both packages `admission`, `logread/allowance.go`, `wire/pushqueue.go`, `push.go` and `memory.go` of `httpapi`, and the gateway's `attempts.go`, `connection.go`, `largepush.go`, `push.go`, `ratelimit.go` and `upload.go`.

| | Lines | Without comments and blank lines |
|---|---|---|
| 0.3.0 | 2,038 | 1,528 |
| Before the last deletions | 3,078 | 2,317 |
| Now | 3,013 | 2,260 |

Deleted since 0.3.0 are the lane, the connection gate, the queue of large pushes, the admission of uploads, the assured rate, the windows' pauses and the pages' allowances. New are the window with its usual rates (255 lines), deferral (about 250), four levels of fairness instead of one, and TLS handshakes. I found nothing else that the queue makes redundant:

| Kept | Why a queue does not replace it |
|---|---|
| The configured rates, their waivers and credit | They are documented limits that hold on an idle cluster too. Only the leader can verify a turn |
| `turn_waiters`, `independent_pushes` | Those requests wait for another client's turn, after admission |
| The wait for compactions, `large_block_reads` | They bound memory, which no delay shows |
| The window of large events | [Measured above](#large-events) |
