# K622: a shutdown abandons an upload that makes progress

Status: open

**Found** by an independent tester of the archive's uploads and of credentials.

**Symptom.** The link to the bucket carries 1 MB/s. Push 10 MB, and send SIGTERM to all nodes. Expected: 1,001 archived events. Actual: 1, after all nodes exited with 0 within 9 s. 3 of 3 runs, and 0.4.0 too.

**Cause** (commit 97bde3cf). `watchProgress` counts only finished requests (`internal/server/archive/shutdown.go:54`), but a pack has up to 8 MiB, and concurrent packs share the link. Its 5 s are also less than the 8 s after which a stalled request is repeated.

**Script.** [`repro/services/shutdown-abandons-slow-upload`](../repro/services/shutdown-abandons-slow-upload/README.md)
