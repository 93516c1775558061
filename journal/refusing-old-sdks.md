# Refusing the SDKs of 0.1.0 and 0.2.0

## Problem

The gateway and both SDKs negotiated five capabilities that every program of 0.3.0 has. Those paths kept [K108](k108-large-block-on-slow-link.md) and [K15](k015-infinite-numbers-and-gateway-errors.md) open.

## Decision

A `Hello` without `accepts_partial_blocks` gets the error `upgrade_required`, with the remedy and a delay of a minute. A new subprotocol name would have refused 0.3.0 too, and a browser does not show why a handshake failed. An old SDK treats the unknown code as temporary and keeps its storage. `history_mismatch` or `store_deleted` would have stopped its retries, but would start a recovery or block commits.

| Field | What became of it |
|---|---|
| `Hello.accepts_move` | Every device gets `Move`. The field had a second job, which stays as `accepts_repeated_redirect`: a device that reaches no replica clears it. |
| `Welcome.accepts_reports`, `accepts_ping` | The SDKs ignore them. Nodes still set them, because 0.3.0 would stop reporting and pinging. |
| `Version.is_failure` | A plain boolean |
| `Dropped.is_failure` | Still sent if false, because 0.3.0 reads its absence as "unknown" |
| Bit 62 of `Version.index`; the restart of a chain for a leader without atomic groups | Deleted |

## Cost

An app with an older SDK does not sync until it is upgraded.

## Checked on a running cluster

The Go SDKs of 0.1.0 and 0.2.0 showed the remedy and kept three pending events, which the file of 0.2.0 uploaded after an upgrade. Both SDKs of 0.3.0 got a confirmed, a dropped and a refused outcome with their reasons.
