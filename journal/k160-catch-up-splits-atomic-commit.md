# K160: catch-up cut a large atomic commit, and views showed a part of it

Status: fixed

**Found** by an independent tester of the queue's fixes; no release had it. A new device showed 57 and 114 events of a commit of 200, without any fault. It took over 512 KiB after compression, so the script of [K50](k050-atomic-commit-split.md) still held.

**Cause.** The fix of [K108](k108-large-block-on-slow-link.md) cut a large block at any event.

**Fix.** The log does not mark atomic commits, so a part ends between the events of two clients. If one client's events are too long, the parts have the new flag `is_partial`, and both SDKs apply them with the block that completes them. A device that has not announced support gets those events in one message.

**Tests.** `TestOnlyPartialBlocksEndInsideTheEventsOfAClient`, `TestDecompressedBlockStaysPartial` and the scenario `partial_blocks.txt` in both SDKs. `TestDeviceThatKeepsDisconnectingPassesALargeBlock` required a cut inside one client's events, which is this bug. Its events now come from different clients. An independent tester restored the case of one client, for a device that accepts partial blocks.

**Rerun.** The script held, with and without its control, and with the Go SDK of 0.2.0. That of K108 held with the present SDK, after 122 s.

**Cost.** A disconnect loses the parts that were not applied. K108 is back for the SDKs of 0.2.0.
