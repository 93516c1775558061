# K83: list requests with a malformed cursor exhausted a node's memory

Status: fixed

**Found** by an independent tester of readers and tokens. 300 requests with a cursor of 5.5 KB took a node to 4 GiB.

**Cause.** The cursor was decompressed to 4 MiB and decoded into 1.4 million elements, without a reservation.

**Fix.** A first pass counts the bytes and elements without keeping them (`apiwire.JSONMeter`), and refuses more than any cluster has. The decoding, each poll and the response then reserve their memory in the new use `store_lists`, for the token's prefix.

**Test.** `TestMalformedCursorIsRefusedBeforeItIsDecoded`. It uses the new reservation, so it was not run before the fix.

**Rerun.** The script held with and without its control: 81 MiB.

**Cost.** A cursor is decompressed twice. Polls beyond the share wait for up to 5 s, and then get 503.
