# Timing every interface

## The problem

Only the harness's devices had been measured systematically, and only on the depot's payloads. The other figures came from five different commands. `bench/interfaces` now times all of them on inputs with another schema and a new seed, beside a roofline that it measures in the same run; see `bench/interfaces/doc.go`.

Unless a section says otherwise, the nodes and the client shared 8 virtual cores of a 32-core AMD EPYC machine. Other jobs used the other cores and the same disk. The same JSON parser varied by a factor of 1.9 between runs, so single runs rank the gaps and prove no gain.

## The first run

Time as a multiple of the roofline, one run:

| Operation | `orders` | `random` | `large` |
|---|---|---|---|
| Chromium: a backlog until a second device has it | 80 | 76 | 49 |
| `lineal tail` | 36 | 17 | 9 |
| HTTP pages of 1,000 | 19 | 10 | 7 |
| Chromium: catch-up | 9 | 45 | 26 |
| Go: a backlog | 15 | 17 | 12 |
| `restore` | 3.5 | 10 | 8 |
| HTTP stream | 7 | 5 | 5 |
| Go: catch-up | 1.9 | 2.0 | 1.7 |
| `export` to a file | 0.3 | 1.6 | 1.2 |

- **Export to a file has no gap of its own.** The earlier 0.43 to 0.88 million events/s were 2.3 GB at the disk's sustained 200 MB/s. When the disk allows a burst, 5 million events take 1.7 s, less than into a pipe. The disk probe saw 204 to 1,939 MB/s, so ratios against the disk mean little here.
- **The first read after an idle second is slow.** `export` to a pipe took 560 ms and the same export to a file 280 ms, only because it came second: the catch-up lane starts at its lowest rate.
- The benchmark's own first bug: it cut pages at `"]}`, which a random payload soon contained.

## Pages

A read of the head alone took 1.6 ms of a page's 4.2 ms (Node.js client). The profile showed two decompressions of the same block, one for the cursor and one for the events, and a third by the next page. A cache of 16 decompressed blocks removes both repeats. Pages also hash their records once per block instead of once per event, and size their buffer in advance. The three changes were not measured apart. What remains is serial: the read of the head, one decompression and the encoding.

An unknown query parameter was ignored, so `?afterseq=500` returned the whole log and `stream?limit=10` never ended. Each endpoint now lists its parameters.

## Tail

It parsed SSE and wrote each event with its own system call. Without a filter it now reads history as `export` does. With a filter it stays on the stream, which filters on the node.

## Import and restore

The client of an import needs 14 to 16 µs of CPU for each event: 62% parses the file twice and 23% compresses. Keeping the blocks of the first pass in a temporary file would save 30% of that, but needs a quarter of the input in disk space and ends the overlap of parsing and upload. Not built.

A restore of one store keeps only 3 of 8 cores busy. The leader's loop is busy for about 60% of the time, mostly to decode each block and to look up and record its event IDs. Each replica then decompresses it again.

The guess was that the pause between two requests of 2 MiB costs a third. It was wrong. Alternating runs with the data in memory, 350,000 orders and 70,000 random payloads, in seconds:

| Variant | `orders` | `random` | Kept |
|---|---|---|---|
| Requests of 2 MiB | 1.68, 1.87, 1.76 | 2.15, 2.20, 2.20 | Yes |
| Requests that grow to 7 MiB while they are fast | 1.75, 1.95, 1.75 | 2.32, 2.01, 1.70 | No |
| Requests of 2 MiB, on a later commit | 1.45, 1.52, 1.24 | 1.50, 1.93, 1.75 | Yes |
| Growing requests, and a window of 24 blocks instead of 8 | 1.63, 1.89, 1.52 | 1.70, 1.53, 2.14 | No |

So a restore is as slow as before. It should not be compared with a backup, which writes one copy and builds no index: three copies on one disk of 200 MB/s need 7.5 s for 5 million events, against 18.7 s measured. Sending the event IDs beside the block would take about a third off the leader's loop. It is not built. With random IDs no stage is saturated, and the limit was not found.

## Scans

`Scan(prefix)` read every key of the view, in both SDKs. That is invisible in a small test, and makes a catch-up quadratic if the reducer scans. Keeping the view in a tree would slow every `Get` and `Set`, so the first scan builds an index beside the map: a B-tree in Go, and in TypeScript, which has no room for a library, a sorted array and a short list of changed keys.

One new key and one scan that finds ten, in µs, one run each:

| Keys | Go, before | After | Node.js, before | After |
|---|---|---|---|---|
| 100,000 | 5,600 | 14 | 3,100 | 33 |
| 1,000,000 | 131,000 | 20 | 30,000 | 95 |

## Before and after

`orders`, three alternating runs each, in ms. The old nodes also lack the other changes of that day.

| Operation | Before | After |
|---|---|---|
| `tail` | 4,681, 4,687, 4,103 | 267, 232, 194 |
| Pages of 1,000, in order | 2,417, 2,654, 2,462 | 1,702, 1,479, 1,306 |
| A page of 100, median | 3.03, 3.20, 3.17 | 1.98, 1.84, 1.76 |
| Go: catch-up | 3,629, 4,027, 3,256 | 3,222, 3,492, 2,563 |
| Go: the next start (worse: the log holds obsolete values) | 105, 107, 89 | 117, 167, 128 |
| Node.js: catch-up | 8,827, 11,437, 10,344 | 7,885, 8,848, 5,670 |
| Node.js: a commit, median (worse; cause unknown) | 1.43, 2.10, 1.60 | 1.80, 2.19, 2.21 |
| Node.js: a backlog of 20,000 (no gain) | 2,076, 2,074, 2,282 | 1,901, 2,449, 2,678 |
| Chromium: catch-up (within the noise) | 10,274, 11,054, 8,981 | 6,037, 9,986, 9,735 |
| Chromium: a backlog of 20,000 | 4,697, 6,986, 5,130 | 2,578, 2,549, 3,282 |
| `restore` (unchanged) | 2,217, 2,559, 2,170 | 2,592, 1,947, 2,357 |

`BenchmarkCatchUp` on the depot's events, in thousands of events/s. The reducer alone allows 185 to 240.

| Reducer | Before | After |
|---|---|---|
| JSON, a key for each job and type | 120, 110, 116 | 156, 132, 120 |
| JSON, a key for each event | 89, 108, 97 | 122, 111, 126 |

## Ten times the size

One run each. Most times grew by a factor of 10 or less, and the commands stayed under 250 MiB. Restoring `random` took 12 to 13 times as long, and the SDKs' next start up to 20 times (Go 1.8 s and Chromium 4.6 s for `orders`); neither was examined. Other runs used the disk at the same time.

| Operation, in s | `orders` | `random` | `large` | `stores` |
|---|---|---|---|---|
| `import` | 23.4 | 24.6 | 23.7 | |
| `export` to a pipe | 2.9 | 2.2 | 3.4 | |
| Pages | 13.7 | 6.2 | 7.2 | |
| SSE | 7.9 | 5.0 | 5.2 | |
| Go: catch-up | 32.5 | 12.4 | 12.2 | |
| Chromium: catch-up, a backlog of 200,000 | 104, 27 | | | |
| `backup` | 3.6 | 9.3 | 4.1 | 3.1 |
| `restore` | 18.7 | 41.2 | 19.7 | 33.1 |
| Restart after killing all nodes | 0.3 | | | 6.7 |

The many stores are the exception. Their restart, directly after the load, misses the target of 5 s. Their restore took a node to 1,660 and 1,780 MiB, against 450 at scale 1; a third of the live heap was the index's entry for each device and store. Its CPU time was flat: 20% compaction, 16% garbage collection, 11% looking up heads that do not exist, 10% decompression.

Applying does not wait for the release of stores, so that restore had grown the active stores to four times their share of the memory budget. A node now delays restore requests while the release is behind. One run on 4 cores then peaked at 1,254 MiB.
