# K92: after a restore, devices passed an event that no operator had marked

Status: fixed

**Found by** an independent tester of the tools, who paused a backup, and pushed and marked an event meanwhile.

**Cause.** As in [K43](k043-backup-splits-refusal.md), the backup held keys that were later than the store's head. Here that was the mark of an event that it lacked, and another event took that sequence number after the restore.

**Fix.** A backup holds no later keys, and a restore leaves out the marks beyond the backup's head, which backups of 0.2.0 can have. A mark that 0.2.0 has already restored stays: it cannot be told from a valid one once the head has passed it.

**Tests.** `TestBackupHoldsOneStateOfAStore` and `TestRestoreRepairsThePartialTombstonesOfVersion020` fail without the fix. The original script holds, with and without its control.

**Cost.** See K43.
