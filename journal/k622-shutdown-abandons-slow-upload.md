# K622: a shutdown abandons an upload that makes progress

Status: fixed

**Found** by an independent tester of the archive's uploads and of credentials.

**Symptom.** The link to the bucket carries 1 MB/s. Push 10 MB, and send SIGTERM to all nodes. Expected: 1,001 archived events. Actual: 1, after all nodes exited with 0 within 9 s. 3 of 3 runs, and 0.4.0 too.

**Cause** (commit 97bde3cf). `watchProgress` counts only finished requests (`internal/server/archive/shutdown.go:54`), but a pack has up to 8 MiB, and concurrent packs share the link. Its 5 s are also less than the 8 s after which a stalled request is repeated.

**Script.** `services/shutdown-abandons-slow-upload`

**Fix.** The 5 s grow by 1 s for each 128 KiB of the running writes, as the timeout of a repeated request does. A count of sent bytes was not built, because socket buffers hide megabytes.

**Cost.** A bucket that falls silent during a large upload delays a shutdown by up to 55 s. A small request that is lost still ends the wait after 5 s, as the manual says.

**Test.** `TestShutdownWaitsForALargeUploadOnASlowLink`.
