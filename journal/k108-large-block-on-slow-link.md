# K108: a push of 4 MB never reached a device at 200 kbit/s

Status: fixed. Nodes now [refuse the SDKs](refusing-old-sdks.md) for which it was still open.

**Found** by an independent tester of overload. After 165 s and two connections, the device's cursor was 0.

**Cause.** The push was one message. A ping waited behind it, the node closed the connection after 90 s, and the next one started the message again.

**Fix.** Catch-up sends a block of over 512 KiB in parts, until the link has shown that it carries it within 2 s. The first version cut at any event, which was [K160](k160-catch-up-splits-atomic-commit.md). The idle timeout also grows by the time that a large message takes at 64 kbit/s. A device that loses a large live frame gets its events through catch-up.

**Still open** for the SDKs of 0.2.0 and earlier. They would show each part, so they get one client's consecutive events in one message, and wait only 2 minutes for it. The script fails with the Go SDK of 0.2.0, as it did with that release's node. The present SDKs have no such limit. `TestKnownBugOldDevicePassesALargeBlockOfOneClient` shows it.

**Limit.** One event is never split. An SDK waits 2 minutes for a block, so an event of 1 MiB that does not compress needs about 70 kbit/s.

**Tests.** `TestDeviceThatKeepsDisconnectingPassesALargeBlock` and `TestSweepAllowsForTheTransferOfALargeMessage` failed before the fix.

**Rerun.** The script held: in sync after 123 s on one connection, as in its control.

**Cost.** The node decompresses a large block again for each part, and compresses the part.
