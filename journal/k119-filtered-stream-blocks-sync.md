# K119: a filtered pending stream blocks the page for 10 s

Status: fixed

An independent tester of the clients found it. With 4,000 pending events of two alternating types, a TypeScript stream of one type blocked the event loop for 10 to 12 s, and its last cursor had 196 KB.

**Cause.** A cursor lists the shown IDs as ranges of consecutive counters, so each event was a range, in every message. All messages for the pending events were computed in one task.

**Fix.** Streams and pages yield to the event loop after each time slice. In both SDKs, a cursor with more than 16 ranges has them as bitmaps, in version 2 of the token; the others are unchanged. A constant size is impossible, because a rollback must name IDs that the device may have forgotten. So the work is still quadratic, with a bit instead of 49 bytes for each event.

**Tests.** `TestTokenPacksInterleavedIDs`, and "a filtered stream of interleaved pending events ..." in `stream.test.ts`, failed without the fix. `spec/scenarios/stream_packed.txt` requires equal tokens from both SDKs. The original script: blocked for 97 ms, with a cursor of 2,088 bytes; the control holds.

**Cost.** An SDK of 0.2.0 rejects a version 2 cursor as invalid. Its own cursors keep working.
