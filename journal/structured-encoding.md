# Encoding events by their structure

## Problem

A depot's log took 113 B per delivery: 1.8 of a poor link's 3 Mbit/s. Only the rest is left for a backlog, so catching up took longer than the outage. zstd pays for every hex digit of a UUID, forgets a job's ID after 700 events, and spends about 3 B on each match between two values.

All figures are from a shared 32-core machine with a load average of 30 to 47. Sizes are exact. Times are single runs unless stated, and microbenchmarks varied by a factor of two.

## Format

`spec/encoding.md` specifies it. It is a layer ahead of zstd, so free text still gets LZ and Huffman coding. I did not build an adaptive range coder: random IDs are about half of what remains, and a browser would decode it bit by bit.

The decoder is a small interpreter that knows neither JSON nor records, so every heuristic is the encoder's and can change without a new version. The TypeScript encoder uses that freedom: it has fewer rules.

Bytes per event on 60,000 depot events of 381 B (`bench/encoding`):

| | zstd | Structured | Encoding, µs | Decoding, µs |
|---|---|---|---|---|
| Stream, 4 events per frame | 115 | 59 | 4.3 → 6.7 | 2.5 → 2.5 |
| Stream, 20 per frame | 105 | 55 | 2.8 → 4.6 | 1.2 → 1.9 |
| The same, restarted every 2,000 events | 108 | 68 | 2.6 → 4.3 | 1.1 → 1.7 |
| Single frame of 1 event | 290 | 342 | 11 → 17 | 6.4 → 6.7 |
| Single frame of 20 | 155 | 137 | 2.3 → 4.1 | 0.9 → 1.9 |
| Independent blocks of 256 KiB | 109 | 76 | 1.4 → 2.0 | 0.5 → 1.1 |
| Stream of 20 blocks | 101 | 54 | 1.6 → 1.8 | 0.6 → 1.1 |

## Other shapes

Each file was split into one payload per line. The columns are the change against zstd alone, in a stream with 20 events per frame, after each step. The steps were chosen on these files, so the first column is the better estimate for unseen data.

| Data, events | First version | Text ends with 0 | Successor of a value | Label before a random value | Final, 4 per frame |
|---|---|---|---|---|---|
| WebAssembly test commands, 3,887 | −68% | −68% | −68% | −68% | −64% |
| `go test -json`, 4,704 | −35% | −40% | −39% | −39% | −44% |
| ISO 639-3, 7,910 | −38% | −40% | −40% | −40% | −33% |
| etcd's Raft trace, 4,888 | −35% | −36% | −36% | −36% | −40% |
| `citm_catalog`, 243 | −38% | −39% | −39% | −39% | −33% |
| `golang_source`, 12,806 | −21% | −29% | −29% | −29% | −31% |
| `synthea_fhir`, 926 | −15% | −16% | −15% | −15% | −11% |
| Node.js API docs, 6,711 | −4% | −6% | −6% | −6% | −5% |
| `twitter_status`, 100 | −2% | −4% | −4% | −4% | 0% |
| Random Unicode, 5,000 | −3% | −3% | −3% | −3% | −1% |
| `go list -json std`, 362 | +11% | +5% | −2% | −2% | +5% |
| `canada_geometry`, 480 | +4% | +1% | +1% | +1% | +3% |
| An npm lock file, 187 | +10% | +10% | +10% | +3% | +1% |

- A length for each new string was a mistake: zstd predicts a terminator as part of a match.
- The choice between a number's three predictors flapped, and each flap makes new templates. A slower average took a test's events from 40 to 30 B before zstd. After zstd it gained 0.2 B on the depot and cost `citm_catalog` 2 B. It stays, because uploads have no zstd.
- A section gets its own zstd block from 192 B. At 64 B, small frames lost up to 7 points; at 1,024 B, `synthea_fhir` lost 5.
- I expected single frames to gain. Those of 20 events ranged from −14% to +21%, and a lone event grows by 18%. So a frame outside a stream is structured only from 64 KiB, and small stores send what they did: 502 B per delivery on `small_stores.json` either way. State for each small store would save bytes that no link lacks, at a cost in memory for 200,000 stores.
- Where it saves nothing, it still costs CPU time: 1.5 to 4 times that of zstd alone, once per node.

## Blocks

| Option | B per event | Cost |
|---|---|---|
| Store them structured | 76 | A new format for disks, backups and peers. Every block for a released SDK or node is transcoded back: 2.5 CPU s per million events, against a limit of 0.3 |
| Transcode each block and cache it | 76 | 2.5 s per million, shared by its readers; a second cache |
| **A stream for each connection** | 54 | 2.3 s per million for each reader |

The first two are computed from the table above, not built. On a 3 Mbit/s link beside 2,000 events/s, a backlog shrinks by 1,400 events/s at 109 B, 2,900 at 76 B and 4,900 at 54 B. Outages are rare and such a link takes only 7,000 events/s, so the third option is cheap where it matters. A node gives it a tenth of a core, and only for links below 1 MiB/s. Everything else gets stored blocks as before, so a first sync or a large storm gains nothing.

## Each path's gain

The same binary with and without `--gateway-disable-structure`. Every run passed the checker.

| Path | Measure | Without | With |
|---|---|---|---|
| Frames | `lan.json`: B per delivery | 122 | 67 |
| Blocks | A backlog of 10,000 events and 5 s more, on 3 Mbit/s and 200 ms: time to the head | 6.8 s, also with structured frames | 3.8 s |
| Uploads | 2,000 pending events on 0.5 Mbit/s: wait of the next commit | 14.9 s | 5.0 s |
| All | `depot.json`, key scope, 60 s: B per delivery | 113 | 63 |
| | p99 of all devices, which varies widely in so short a run | 4.4 s | 1.2 s |
| | Server cores | 0.96 | 1.00 |
| | Store scope: B per delivery | not run | 71 |

## Cost elsewhere

| Measure | Without | With |
|---|---|---|
| `lan.json`, two runs: server cores; p99 | 1.88, 1.75; 45, 19 ms | 1.82, 1.78; 21, 19 ms |
| `lan.json` at 50,000 events/s: cores; p99 | Invalid: the generator lagged by 0.3 s | 4.2; 99.5 ms |
| `catch_up.json`, two runs: cores; largest node | 1.91, 1.92; 155, 189 MiB | 1.97, 2.02; 231, 247 MiB |
| `storm.json` at scale 0.02, shortened: cores; 99% caught up | 2.40; 44 s | 2.36; 37 s |
| Its depot, LTE to LTE: excess p99 | 116 ms | 145 ms |
| `small_stores.json`: server cores | 4.66 | 4.70 |
| Chromium, 120,000 events, three runs: events/s | 97,000, 101,000, 84,000 | 69,000, 90,000, 89,000 |
| Chromium, live on a depot: cores of the main thread | 0.20 | 0.20 |
| Go SDK, 120,000 events: events/s | not run | 173,000 |

## Uploads on a fast link

On loopback, the TypeScript encoder and not the link limited an upload. It now takes at most a fifth of a connection's time, after a first 100 ms. A backlog of 20,000 events in Chromium then reached a second device in 2.6 to 2.7 s instead of 2.8 to 3.4 s (`bench/interfaces`, three alternating runs on a busy machine). Its effect on a slow link was not measured; such a link paces the pushes, which leaves the encoder mostly idle. Deciding by the rate of resolved bytes was not built, because compression makes an LTE link look fast.
